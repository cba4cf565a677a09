package dispatch

import (
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// A call over several partitions may wait for a guest that is down, while its home answers all others. So a lane sets
// such a call aside once it is late. It then takes none of the flow's room, and pauses by itself between its attempts.

// asideAfter is twice the time after which a home takes a guest to be silent.
const asideAfter = 200 * time.Millisecond

var errGuestsFull = &Failure{Reason: wire.ReasonOverloaded, Detail: "the client's queue is full of calls that wait for the other partitions of this one"}

// aside has those calls of a lane. Their attempts are among the lane's own.
type aside struct {
	// cost is that of all, and costBy divides it by their guests.
	cost   int
	costBy map[cluster.ShardSet]int
	// paused become ready at their resumeAt.
	paused, ready []*Call
}

func (k *Call) spans() bool { return len(k.Request) > 0 && wire.Spans(k.Request) }

func (l *lane) shardsOf(k *Call) cluster.ShardSet {
	owners := l.owner.routes.Load().owners
	var shards []cluster.ShardID
	for partition := range wire.PartitionsOf(k.Request) {
		shards = append(shards, owners.Locate(cluster.HashOfBytes(partition)))
	}
	return cluster.SetOf(shards)
}

// mayGoAside allows twice the flow's room: what makes isFullFor refuse calls, and what the flow had taken by then.
func (l *lane) mayGoAside(k *Call) bool {
	return !k.aside && k.spans() && (k.Blocking || l.aside.cost < 2*l.flow.room)
}

// isFullFor reports whether a new call would probably join those that are aside, and find no room there.
func (l *lane) isFullFor(k *Call) bool {
	return l.aside.cost >= l.flow.room && !k.Blocking && k.spans() && l.aside.costBy[l.shardsOf(k)] >= quietCalls
}

// setAside takes a call that is not counted as in flight.
func (l *lane) setAside(k *Call) {
	if l.aside.costBy == nil {
		l.aside.costBy = map[cluster.ShardSet]int{}
	}
	k.aside, k.shards = true, l.shardsOf(k)
	l.countAside(k, k.cost())
}

// takeBack comes before a call leaves the lane.
func (l *lane) takeBack(k *Call) {
	if k.aside {
		k.aside = false
		l.countAside(k, -k.cost())
	}
}

func (l *lane) countAside(k *Call, cost int) {
	a := &l.aside
	l.flow.held, a.cost = l.flow.held-cost, a.cost+cost
	if a.costBy[k.shards] += cost; a.costBy[k.shards] == 0 {
		delete(a.costBy, k.shards)
	}
}

// pause takes a call that is aside, and whose attempt has ended. One that keeps waiting in vain must leave its home's room to others.
func (l *lane) pause(k *Call, why wire.Reason, now instant) {
	waited := k.sentAt - k.startedAt
	if k.resumeAt = now + pauseAfter(waited); why == wire.ReasonHeld || why == wire.ReasonOverloaded {
		k.resumeAt = now + min(waited/4, longestBackOff)
	}
	l.aside.paused = append(l.aside.paused, k)
	l.tickBy(k.resumeAt, now)
}

func (a *aside) unsent() int { return len(a.paused) + len(a.ready) }

func (a *aside) takeReady() *Call {
	k := a.ready[0]
	a.ready[0], a.ready = nil, a.ready[1:]
	return k
}

func (a *aside) deleteFunc(unwanted func(*Call) bool) {
	a.paused, a.ready = slices.DeleteFunc(a.paused, unwanted), slices.DeleteFunc(a.ready, unwanted)
}

// resume ends the pauses that are over, and returns when the next is.
func (a *aside) resume(now instant) (due instant) {
	due = never
	a.paused = slices.DeleteFunc(a.paused, func(k *Call) bool {
		if now < k.resumeAt {
			due = min(due, k.resumeAt)
			return false
		}
		a.ready = append(a.ready, k)
		return true
	})
	return due
}

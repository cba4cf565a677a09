package dispatch

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/wire"
)

// In a large cluster a link has a call only now and then. Each then costs four packets, with
// TCP's acknowledgements, and those fill the machines long before the calls' own work does.
// Time that calls would spend in such a queue is better spent in the client, where others join them.
//
// So a link on which even the quickest calls are late has slack. It then keeps new calls until the earlier
// ones have their answers, and lets the node send those together (journal/sparse-streams.md).
const (
	// usualDelay is what a sound node's rounds and syncs may add to its quickest answer.
	usualDelay = 8 * time.Millisecond
	// The slack is a part of the delay beyond that. The node's use of it is a delay too, which must not keep itself up.
	delaysPerSlack = 2
	// New calls wait for so many times the slack at most.
	slacksPerPause = 4
	// And so many times the slack are no reason to doubt the map.
	slacksPerCall = slacksPerPause + delaysPerSlack
	longestDelay  = usualDelay + delaysPerSlack*wire.MostSlack
	// A client with fewer calls in progress has few to join, and its callers may each wait for their last.
	manyCalls = 128
	// A call with less time left needs it all.
	leastPatience = 4 * slacksPerPause * wire.MostSlack
)

// delay is how much longer a link's quickest calls take than they once did. An update that is lost in a race does no harm.
type delay struct {
	atomic.Int64
	quickestRead, quickestWrite atomic.Int64
}

// note takes calls that have their answers. One that was quick shows that no queue stands.
func (d *delay) note(done []*Call, now instant) {
	least := longestDelay
	for _, k := range done {
		took, quickest := now-k.sentAt, &d.quickestWrite
		if k.Kind == wire.KindRead {
			quickest = &d.quickestRead
		}
		best := time.Duration(quickest.Load())
		if best == 0 || took < best {
			best = took
			quickest.Store(int64(took))
		}
		least = min(least, took-best)
	}
	was := time.Duration(d.Load())
	d.Store(int64(min(least, was+(least-was)/4)))
}

func (n *link) slack() time.Duration {
	late := time.Duration(n.delay.Load()) - usualDelay
	if late <= 0 || n.class != smallWrites || n.owner.watcher.calls.Load() < manyCalls {
		return 0
	}
	return (late / delaysPerSlack).Truncate(time.Millisecond)
}

// toldSlack is what the node was last told. n may be nil.
func (n *link) toldSlack() time.Duration {
	if n == nil {
		return 0
	}
	return time.Duration(n.writer.slack.Load())
}

// tellSlack adds a frame to the write in the making, if the slack has changed.
func (n *link) tellSlack() {
	w, slack := &n.writer, n.slack()
	told := n.toldSlack()
	if slack == told {
		return
	}
	if slack == 0 || told == 0 {
		transport.SetPatient(w.conn, slack > 0)
	}
	w.slack.Store(int64(slack))
	n.addFrame(wire.SlackShard, binary.AppendUvarint(nil, uint64(slack.Milliseconds())))
}

// longPause is what the slack adds to the present pause.
func (n *link) longPause() time.Duration {
	told := n.toldSlack()
	if told == 0 || n.hurried.Load() {
		return 0
	}
	return slacksPerPause * min(told, n.slack())
}

// resume follows answers, which may have ended a long pause.
func (n *link) resume() {
	if n.toldSlack() == 0 || n.unanswered.Load() > 0 && n.slack() > 0 {
		return
	}
	n.mu.Lock()
	waiting := len(n.ready) > 0
	n.mu.Unlock()
	if waiting {
		n.send()
	}
}

// hurry ends a long pause, for what cannot wait or has company enough.
func (n *link) hurry() {
	if n.toldSlack() > 0 && !n.hurried.Swap(true) {
		n.wake.Raise()
	}
}

package gateway

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/ledger"
	"example.com/catena/internal/base/transport"
)

// A call holds its memory until its shard answers, so a shard that does not would take all that there is.
// The gateway therefore counts what each shard's calls hold, and refuses those that would keep other shards' out.
const (
	// A shard is stalled once its calls have had no answer for stalledAfter, which is longer than a failover.
	stalledAfter = 500 * time.Millisecond
	// A shard may have fewCalls, however slow they are, unless one overdraws.
	fewCalls = 4
)

var errShardFull = errors.New("the node has no room for more calls that wait for this shard; nothing happened, so try again")

// lines has two for each shard, since its reads may go on while its writes wait.
type lines struct {
	memory *ledger.Ledger
	// shards is zero while the number is not known. All calls are in unrouted then.
	shards   func() int
	all      atomic.Pointer[[]line]
	unrouted line
}

// line counts calls in progress.
type line struct {
	calls atomic.Int64
	// small and large are the bytes that they hold on each of the gateway's accounts.
	small, large atomic.Int64
	// port is what their requests hold of the memory for connections.
	port atomic.Int64
	// movedAt is when one was last answered, or the first came, since started.
	movedAt atomic.Int64
}

var started = time.Now()

func (all *lines) of(partition string, isRead bool) *line {
	if all.all.Load() == nil {
		shards := all.shards()
		if shards == 0 {
			return &all.unrouted
		}
		all.all.CompareAndSwap(nil, new(make([]line, 2*shards)))
	}
	list := *all.all.Load()
	i := 2 * int(cluster.ShardOf(partition, len(list)/2))
	if isRead {
		i++
	}
	return &list[i]
}

func (l *line) stalled() bool { return l.stillFor(stalledAfter) }

func (l *line) stillFor(d time.Duration) bool {
	return l.calls.Load() > 0 && time.Since(started)-time.Duration(l.movedAt.Load()) >= d
}

// awaitAnswer holds a commit back until one of the calls before it is answered, and reports whether to make it. It is for the
// holder of the overdraft, which all large calls may need: once a commit is made, its memory stays until its shard answers.
// There is only one such holder, so it polls, and answers need wake nobody.
func (l *line) awaitAnswer(ctx context.Context) bool {
	deadline, _ := within(ctx, time.Now().Add(stallTimeout)).Deadline()
	for before := l.movedAt.Load(); l.calls.Load() > 0 && l.movedAt.Load() == before; time.Sleep(time.Millisecond) {
		if l.stillFor(stallTimeout) || ctx.Err() != nil || time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// place is one call's part of a line. The zero value is in none.
type place struct {
	line  *line
	tally *atomic.Int64
	// bytes is its part of tally, and port that of the line's.
	bytes, port int
}

// join adds a call that keeps so many bytes of c and of the port, unless its line holds more than it leaves free. Large calls can
// wait for memory, so those of a shard that answers are never refused. Small ones cannot, and come faster than a stall shows.
func (all *lines) join(l *line, c *claim, bytes, port int) (_ place, ok bool) {
	p, account := place{l, &l.small, bytes, port}, &all.memory.Gateway
	large := c.paced || c.large.Held() > 0
	if large {
		p.tally, account = &l.large, &all.memory.GatewayLarge
	}
	if l.calls.Load() >= fewCalls && int(p.tally.Load()) > account.Free() && (l.stalled() || !large && all.shards() > 1) {
		return place{}, false
	}
	if port > 0 && l.calls.Load() >= fewCalls && l.stalled() && int(l.port.Load()) > transport.FreeMemory(c.request) {
		return place{}, false
	}
	if l.calls.Load() == 0 {
		l.movedAt.Store(int64(time.Since(started)))
	}
	l.calls.Add(1)
	p.tally.Add(int64(bytes))
	l.port.Add(int64(port))
	return p, true
}

// leave takes the call's outcome.
func (p place) leave(outcome catena.Outcome) {
	if p.line == nil {
		return
	}
	if outcome == catena.Applied || outcome == catena.Refused || outcome == catena.Conflict {
		p.line.movedAt.Store(int64(time.Since(started)))
	}
	p.line.calls.Add(-1)
	p.tally.Add(-int64(p.bytes))
	p.line.port.Add(-int64(p.port))
}

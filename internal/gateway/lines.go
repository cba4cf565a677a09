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

// A call holds its memory until its shard answers, so a shard that does not would take all that there is. The gateway
// therefore treats each shard's calls as one holder, which may have no more than it leaves free, and takes no more beyond that.
//
// That cannot be the whole rule, since nothing tells a stalled shard from a sound one before calls have reached it.
// So calls that are beyond the bound give way, if their shard has stood still for stallTimeout and the memory has run out.
// The client ends them, and so they are retryable only if no attempt can have arrived.
const (
	// A shard is stalled once its calls have had no answer for stalledAfter, which is longer than a failover.
	stalledAfter = 500 * time.Millisecond
	// The first fewCalls of a line are within its bound unless they overdraw, so a shard that is only slow gets work done.
	fewCalls = 4
	// Memory has run out once less than scarce is free, which is what one more request may need.
	scarce = 2 * smallClaim
)

var (
	errShardFull = errors.New("the node has no room for more calls that wait for this shard; nothing happened, so try again")
	errGaveWay   = errors.New("the shard does not answer, and other calls lack the memory that this one held")
)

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
	// movedAt is when one was last answered, or the first came. gaveWayAt is when one last did, and zero after an answer.
	movedAt, gaveWayAt moment
}

// moment is a time on the monotonic clock.
type moment struct{ atomic.Int64 }

var started = time.Now()

func (m *moment) note()              { m.Store(int64(time.Since(started))) }
func (m *moment) age() time.Duration { return time.Since(started) - time.Duration(m.Load()) }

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

func (l *line) stillFor(d time.Duration) bool { return l.calls.Load() > 0 && l.movedAt.age() >= d }

// gaveWayLately outlasts the line's calls. Otherwise each large one in a queue would have stallTimeout to itself.
func (l *line) gaveWayLately() bool {
	return l.gaveWayAt.Load() != 0 && l.gaveWayAt.age() < stallTimeout
}

// place is one call's part of a line, and the context in which it is made. The zero value is in none.
type place struct {
	context.Context
	line    *line
	claim   *claim
	account *ledger.Account
	tally   *atomic.Int64
	// bytes is its part of tally, and port that of the line's.
	bytes, port int
	amongFirst  bool
	gaveWay     atomic.Bool
}

// join gives p to a call that keeps so many bytes of c and of the port, and reports whether to make it.
func (all *lines) join(ctx context.Context, p *place, l *line, c *claim, bytes, port int) bool {
	*p = place{Context: ctx, line: l, claim: c, account: &all.memory.Gateway, tally: &l.small, bytes: bytes, port: port}
	large := c.paced || c.large.Held() > 0
	if p.amongFirst = l.calls.Load() < fewCalls; large {
		p.account, p.tally = &all.memory.GatewayLarge, &l.large
	}
	full := false
	if l.stalled() {
		full = p.crowdsAccount() || p.crowdsPort(transport.FreeMemory)
	} else if all.shards() > 1 {
		// Large calls can wait for memory. Small ones and connections cannot, and come faster than a stall shows.
		// Idle connections may have all that is free, so a shard that answers may have half of the whole.
		full = !large && p.crowdsAccount() || p.crowdsPort(halfOfThePort)
	}
	if full || (l.stillFor(stallTimeout) || l.gaveWayLately()) && p.isInTheWay() {
		p.line = nil
		return false
	}
	if l.calls.Load() == 0 {
		l.movedAt.note()
	}
	l.calls.Add(1)
	p.tally.Add(int64(bytes))
	l.port.Add(int64(port))
	return true
}

func halfOfThePort(request context.Context) int { return transport.ClientsMemory(request) / 2 }

func (p *place) crowdsAccount() bool { return !p.amongFirst && int(p.tally.Load()) > p.account.Free() }

func (p *place) crowdsPort(bound func(request context.Context) int) bool {
	return !p.amongFirst && p.claim.port > 0 && int(p.line.port.Load()) > bound(p.claim.request)
}

// isInTheWay reports whether the call is beyond its line's bound, in memory that has run out.
func (p *place) isInTheWay() bool {
	if (p.crowdsAccount() || p.claim.overdraws.Load()) && (p.account.Awaited() || p.account.Free() < scarce) {
		return true
	}
	return p.crowdsPort(transport.FreeMemory) && transport.FreeMemory(p.claim.request) < scarce
}

// Err has the call give way. The client asks it of each waiting call again and again, so that needs no timer.
func (p *place) Err() error {
	if !p.gaveWay.Load() && p.line.stillFor(stallTimeout) && p.isInTheWay() {
		p.gaveWay.Store(true)
		p.line.gaveWayAt.note()
	}
	if p.gaveWay.Load() {
		return errGaveWay
	}
	return p.Context.Err()
}

// leave takes the call's outcome.
func (p *place) leave(outcome catena.Outcome) {
	if p.line == nil {
		return
	}
	if outcome == catena.Applied || outcome == catena.Refused || outcome == catena.Conflict {
		p.line.movedAt.note()
		p.line.gaveWayAt.Store(0)
	}
	p.line.calls.Add(-1)
	p.tally.Add(-int64(p.bytes))
	p.line.port.Add(-int64(p.port))
}

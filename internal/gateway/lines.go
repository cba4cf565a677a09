package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/fair"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// A call holds its memory until its shard answers, so a shard that does not would take all that there is. The gateway
// therefore treats each shard's calls as one holder, which may have no more than it leaves free, and takes no more beyond that.
// giveway.go has the rule for the calls that it has taken.
const (
	// A shard is stalled once its calls have had no answer for stalledAfter, which is longer than a failover.
	stalledAfter = 500 * time.Millisecond
	// The first fewCalls of a line are within its bound unless they overdraw, so a shard that is only slow gets work done.
	fewCalls = 4
	// The calls of fewer than fewPartitions may each wait for a long call, and say nothing of their shard's other partitions.
	fewPartitions = 8
)

var errShardFull = errors.New("the node has no room for more calls that wait for this shard; nothing happened, so try again")

// lines has two for each shard, since its reads may go on while its writes wait.
type lines struct {
	memory *ledger.Ledger
	// newest returns the node's map. While that is nil, all calls are in unrouted.
	newest     func() *cluster.Map
	all        atomic.Pointer[[]*line]
	unrouted   line
	standstill standstill
}

// line counts calls in progress.
type line struct {
	calls atomic.Int64
	// small and large are the bytes that they hold on each of the gateway's accounts.
	small, large atomic.Int64
	// port is what their requests hold of the memory for connections.
	port atomic.Int64
	// None has been answered, or has travelled, since movedAt. gaveWayAt is when one last gave way, and zero after either.
	movedAt, gaveWayAt moment
	// emptiedAt is when the last one left.
	emptiedAt moment

	mu sync.Mutex
	// tried has the first fewPartitions that have had a call since the last answer.
	tried    []fair.Key
	hindered map[fair.Key]hindrance
}

// target is what a call waits for.
type target struct {
	line *line
	// partition stands for all the shards of a call that spans, since it may wait for any of them.
	partition fair.Key
	spans     bool
}

// moment is a time on the monotonic clock.
type moment struct{ atomic.Int64 }

var started = time.Now()

func (m *moment) note()              { m.Store(int64(time.Since(started))) }
func (m *moment) age() time.Duration { return time.Since(started) - time.Duration(m.Load()) }

func (all *lines) targetOf(partition string, isRead bool) target {
	return target{all.of(partition, isRead), fair.KeyOf([]byte(partition)), false}
}

func (all *lines) targetFor(req request) target {
	var few [wire.MaxPartitions]cluster.ShardID
	m, home, shards := all.newest(), req.GetPartition(), few[:0]
	for partition := range partitionsOf(req) {
		if partition != home && m != nil {
			shards = append(shards, m.Locate(partition))
		}
	}
	if len(shards) == 0 {
		_, isRead := req.(*api.ReadRequest)
		return all.targetOf(home, isRead)
	}
	// A read that spans goes to the head, as writes do.
	return target{all.of(home, false), fair.Key(cluster.SetOf(append(shards, m.Locate(home)))), true}
}

// of goes by the map. A call that the client takes on to another shard stays in its line, since the map soon follows.
func (all *lines) of(partition string, isRead bool) *line {
	m := all.newest()
	if m == nil {
		return &all.unrouted
	}
	i := 2 * int(m.Locate(partition))
	if isRead {
		i++
	}
	return all.atLeast(2 * len(m.Shards))[i]
}

// atLeast returns the lines, after adding any that are missing.
func (all *lines) atLeast(count int) (list []*line) {
	for {
		had := all.all.Load()
		if had != nil {
			list = *had
		}
		if len(list) >= count {
			return list
		}
		longer := slices.Clone(list)
		for len(longer) < count {
			longer = append(longer, new(line))
		}
		all.all.CompareAndSwap(had, &longer)
	}
}

func (l *line) stalled() bool { return l.stillFor(stalledAfter) }

func (l *line) stillFor(d time.Duration) bool { return l.calls.Load() > 0 && l.movedAt.age() >= d }

// stalled is false for a partition whose call could still show that only others are held.
func (to target) stalled() bool {
	l := to.line
	if !l.stalled() {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.tried) == fewPartitions || slices.Contains(l.tried, to.partition)
}

func (to target) noteTry() {
	l := to.line
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.tried) < fewPartitions && !slices.Contains(l.tried, to.partition) {
		l.tried = append(l.tried, to.partition)
	}
}

func (l *line) noteMove() {
	l.movedAt.note()
	l.gaveWayAt.Store(0)
}

func (p *place) noteAnswer() {
	l := p.line
	l.noteMove()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.tried = l.tried[:0]; p.isLarge {
		delete(l.hindered, p.partition)
	}
}

// resume is for the first call of an empty line. If the last ones lately ended unanswered, their wait counts, or short
// time-outs would hide a stall. No more than stalledAfter does, so a shard that is back has time to answer.
func (l *line) resume() {
	var waited time.Duration
	if l.emptiedAt.age() < stallTimeout {
		waited = min(max(time.Duration(l.emptiedAt.Load()-l.movedAt.Load()), 0), stalledAfter)
	}
	l.movedAt.Store(int64(time.Since(started) - waited))
}

// gaveWayLately outlasts the line's calls. Otherwise each large one in a queue would have stallTimeout to itself.
func (l *line) gaveWayLately() bool {
	return l.gaveWayAt.Load() != 0 && l.gaveWayAt.age() < stallTimeout
}

// place is one call's part of a line, and the context in which it is made. The zero value is in none.
type place struct {
	context.Context
	target
	claim   *claim
	account *ledger.Account
	tally   *atomic.Int64
	// bytes is its part of tally, and port that of the line's.
	bytes, port int
	amongFirst  bool

	standstill *standstill
	ownPart    part
	// isLarge is about the call itself, not its claim.
	isLarge bool
	// mayRun says that the shard has not turned the latest attempt away, or put it aside. counted says that the call is in the standstill.
	mayRun, counted, gaveWay atomic.Bool
}

// join gives p to a call of that cost, which keeps so many bytes of c and of the port, and reports whether to make it.
func (all *lines) join(ctx context.Context, p *place, to target, c *claim, cost, bytes, port int) bool {
	l := to.line
	*p = place{Context: ctx, target: to, claim: c, account: &all.memory.Gateway, tally: &l.small, bytes: bytes, port: port}
	p.standstill, p.isLarge = &all.standstill, cost >= smallClaim
	large := c.paced || c.large.Held() > 0
	if p.amongFirst = l.calls.Load() < fewCalls; large {
		p.account, p.tally = &all.memory.GatewayLarge, &l.large
	}
	full := false
	if to.stalled() {
		full = p.crowdsAccount() || p.crowdsPort(transport.FreeMemory)
	} else if m := all.newest(); m != nil && len(m.Shards) > 1 {
		// Large calls can wait for memory. Small ones and connections cannot, and come faster than a stall shows.
		// Idle connections may have all that is free, so a shard that answers may have half of the whole.
		full = !large && p.crowdsAccount() || p.crowdsPort(halfOfThePort)
	}
	if full || (l.stillFor(stallTimeout) || l.gaveWayLately() || p.isHindered()) && all.standstill.inTheWay(p) {
		p.line = nil
		return false
	}
	if l.calls.Load() == 0 {
		l.resume()
	}
	to.noteTry()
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

// isAnswer reports whether only a shard that works can give the outcome.
func isAnswer(outcome catena.Outcome) bool {
	return outcome == catena.Applied || outcome == catena.Refused || outcome == catena.Conflict
}

// leave takes the call's outcome.
func (p *place) leave(outcome catena.Outcome) {
	if p.line == nil {
		return
	}
	if p.standstill.forget(p); isAnswer(outcome) {
		p.noteAnswer()
	}
	if p.line.calls.Add(-1) == 0 {
		p.line.emptiedAt.note()
	}
	p.tally.Add(-int64(p.bytes))
	p.line.port.Add(-int64(p.port))
}

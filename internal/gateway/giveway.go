package gateway

import (
	"errors"
	"maps"
	"sync"
	"time"

	"example.com/catena/internal/base/fair"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/dispatch"
)

// The bound of a line cannot be the whole rule, since nothing tells a stalled shard from a sound one before calls have reached it.
//
// A call stands still once its line has not moved for stallTimeout, or it is a large write whose partition has been hindered
// for that long. A line moves with each answer, and while its calls travel. All calls that stand still are one holder,
// whichever shards they wait for. Those beyond its bound give way if the memory has run out.
// The client ends them, and so they are retryable only if no attempt can have arrived.

// Memory has run out once less than scarce is free, which is what one more request may need.
const scarce = 2 * smallClaim

var errGaveWay = errors.New("the shard does not answer, and other calls lack the memory that this one held")

// amount is bytes on each of the gateway's accounts, and of the memory for connections.
type amount struct{ small, large, port int }

func (a amount) plus(b amount, times int) amount {
	return amount{a.small + times*b.small, a.large + times*b.large, a.port + times*b.port}
}

// standstill counts the calls that stand still.
type standstill struct {
	mu    sync.Mutex
	parts int
	amount
}

// part is what one request has in the standstill, or one call of a stream. The standstill's mutex guards it.
type part struct {
	calls      int
	amongFirst bool
	amount
}

// count has p in the standstill with what it holds now, which for a batch grows with its answers.
func (s *standstill) count(p *place) {
	s.mu.Lock()
	defer s.mu.Unlock()
	part, now := p.part(), p.holds()
	if !p.counted.Swap(true) {
		if part.calls++; part.calls == 1 {
			part.amongFirst, s.parts = s.parts < fewCalls, s.parts+1
		}
	}
	s.amount, part.amount = s.plus(part.amount, -1).plus(now, 1), now
}

func (s *standstill) forget(p *place) {
	if !p.counted.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if part := p.part(); p.counted.Swap(false) {
		if part.calls--; part.calls == 0 {
			s.amount, part.amount, s.parts = s.plus(part.amount, -1), amount{}, s.parts-1
		}
	}
}

// inTheWay reports whether p is beyond the bound, in memory that has run out. One that is not counted is judged as the next to be.
func (s *standstill) inTheWay(p *place) bool {
	c := p.claim
	if c.overdraws.Load() && hasRunOut(&c.memory.GatewayLarge) {
		return true
	}
	s.mu.Lock()
	all, amongFirst := s.amount, s.parts < fewCalls
	if part := p.part(); part.calls > 0 {
		amongFirst = part.amongFirst
	}
	s.mu.Unlock()
	if amongFirst {
		return false
	}
	own := p.holds()
	if own.small > 0 && crowds(all.small, &c.memory.Gateway) || own.large > 0 && crowds(all.large, &c.memory.GatewayLarge) {
		return true
	}
	return c.port > 0 && transport.FreeMemory(c.request) < min(all.port, scarce)
}

func crowds(bytes int, a *ledger.Account) bool { return bytes > a.Free() && hasRunOut(a) }

func hasRunOut(a *ledger.Account) bool { return a.Awaited() || a.Free() < scarce }

// A request keeps all its memory until its last call has ended, but a stream only each call's.
func (p *place) part() *part {
	if p.claim.paced {
		return &p.ownPart
	}
	return &p.claim.part
}

func (p *place) holds() amount {
	c := p.claim
	if c.paced {
		return amount{large: p.bytes}
	}
	return amount{int(c.smallHeld.Load()), int(c.largeHeld.Load()), c.port}
}

// hindrance is a time in which a shard kept saying that it does not run a partition's large writes, and answered none.
type hindrance struct{ first, last time.Time }

func (h hindrance) isOver() bool { return time.Since(h.last) >= stallTimeout }

func (to target) noteHindrance() {
	l := to.line
	l.mu.Lock()
	defer l.mu.Unlock()
	h := l.hindered[to.partition]
	if h.isOver() {
		maps.DeleteFunc(l.hindered, func(_ fair.Key, old hindrance) bool { return old.isOver() })
		h.first = time.Now()
	}
	if h.last = time.Now(); l.hindered == nil {
		l.hindered = map[fair.Key]hindrance{}
	}
	l.hindered[to.partition] = h
}

func (p *place) isHindered() bool {
	if !p.isLarge {
		return false
	}
	l := p.line
	l.mu.Lock()
	defer l.mu.Unlock()
	h := l.hindered[p.partition]
	return h.last.Sub(h.first) >= stallTimeout && !h.isOver()
}

// Note implements dispatch.Observer.
func (p *place) Note(w dispatch.Wait) {
	switch w {
	case dispatch.Travels:
		p.line.noteMove()
	case dispatch.Sent:
		p.mayRun.Store(true)
	case dispatch.Hindered:
		p.mayRun.Store(false)
		p.noteHindrance()
	}
}

// Err has the call give way. The client asks it of each waiting call again and again, so that needs no timer.
func (p *place) Err() error {
	if p.gaveWay.Load() {
		return errGaveWay
	}
	if err := p.Context.Err(); err != nil {
		return err
	}
	// A write that is turned away again and again goes between two attempts, and so is retryable.
	stalled := p.line.stillFor(stallTimeout)
	if !stalled && (p.mayRun.Load() || !p.isHindered()) {
		p.standstill.forget(p)
		return nil
	}
	if p.standstill.count(p); !p.standstill.inTheWay(p) {
		return nil
	}
	if p.gaveWay.Store(true); stalled {
		p.line.gaveWayAt.note()
	}
	return errGaveWay
}

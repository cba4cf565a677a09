package packs

import (
	"sync/atomic"
	"time"

	"example.com/catena/internal/storage/background"
)

// collectWithin spreads the collection that a flush causes over about the time until the next.
const collectWithin = 4 * time.Second

// Ledger is what the collectors of one node share.
type Ledger struct {
	class *background.Class
	// live is the bytes of live values, and debt the waste beyond what is allowed.
	live, debt atomic.Int64
}

// NewLedger makes collection a class of the scheduler.
func NewLedger(s *background.Scheduler) *Ledger {
	l := new(Ledger)
	l.class = s.NewClass(l.need)
	return l
}

// Debt returns about how many bytes are due for collection.
func (l *Ledger) Debt() int64 { return l.debt.Load() }

// need takes a byte's copying to free about one. The pressure is full when the waste is twice what is allowed.
func (l *Ledger) need() background.Need {
	debt := float64(l.Debt())
	return background.Need{PerSecond: debt / collectWithin.Seconds(), Pressure: debt / float64(l.live.Load()/wasteInLive+1)}
}

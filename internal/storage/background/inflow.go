package background

import (
	"math"
	"sync"
	"time"
)

const (
	// usualOver is about the time over which an inflow's usual rate is taken.
	usualOver = 20 * time.Second
	// headroom is how far above that rate its need lies.
	headroom = 1.25
)

// Inflow is a class for work that callers bring, but that may wait for other calls. Its need is its
// usual rate. So steady traffic passes, and a wave gets only the allowance on top until its callers have waited long.
type Inflow struct {
	class *Class

	mu sync.Mutex
	// bytes came in seconds of traffic, up to last. Both count less with their age.
	bytes, seconds float64
	last           time.Time
}

// NewInflow adds such a class.
func (s *Scheduler) NewInflow() *Inflow { return &Inflow{class: s.NewClass(nil)} }

// Admit pays for bytes that were let in, and returns how long their source must wait before it brings more.
// pressure is how long they had waited, as a part of the time after which they would be refused.
func (f *Inflow) Admit(now time.Time, bytes int, pressure float64) time.Duration {
	return f.class.pay(now, bytes, Need{PerSecond: headroom * f.usualRate(now, bytes), Pressure: pressure}, tally{}, 0)
}

func (f *Inflow) usualRate(now time.Time, bytes int) float64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	gap := max(now.Sub(f.last), 0)
	kept := math.Exp(-gap.Seconds() / usualOver.Seconds())
	// An idle time says nothing of the rate, so it only ages what came before.
	f.bytes, f.seconds = kept*f.bytes+float64(bytes), kept*f.seconds+min(gap, period).Seconds()
	if gap > 0 {
		f.last = now
	}
	return f.bytes / f.seconds
}

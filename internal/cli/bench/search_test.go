package bench

import (
	"testing"
	"time"

	"example.com/catena"
)

func TestTheSearchEndsOnARateThatHeldForTheFullDuration(t *testing.T) {
	const peak = 100_000
	full := Phase{WarmUp: time.Second, Duration: 5 * time.Second}
	for _, c := range []struct {
		name string
		// The slowest 2% take too long if slow says so.
		slow        func(p Phase, step int) bool
		least, most float64
	}{
		{"a knee", func(p Phase, _ int) bool { return p.Rate > 61_000 }, 58_000, 61_000},
		{"no knee", func(Phase, int) bool { return false }, 95_000, 105_000},
		{"a knee far below the peak", func(p Phase, _ int) bool { return p.Rate > 900 }, 850, 900},
		{"one hiccup", func(p Phase, step int) bool { return p.Rate > 61_000 || step == 1 }, 58_000, 61_000},
		{"worse in the long run", func(p Phase, _ int) bool { return p.Rate > 61_000 || p.Duration == full.Duration && p.Rate > 53_000 }, 47_000, 53_000},
		{"far worse in the long run", func(p Phase, _ int) bool { return p.Rate > 61_000 || p.Duration == full.Duration && p.Rate > 23_000 }, 20_500, 23_000},
		{"never", func(Phase, int) bool { return true }, 0, 0},
	} {
		s := searcher{say: func(string, ...any) {}, goal: goal{Limit: 10 * time.Millisecond}, callsPerUnit: 1}
		s.run = func(p Phase) *Measurement {
			quick, tail := calls{98, p.WarmUp, time.Millisecond, catena.Applied}, calls{2, p.WarmUp, time.Millisecond, catena.Applied}
			if p.Rate == 0 {
				quick.count = int(peak * p.Duration.Seconds())
			} else if c.slow(p, len(s.Steps)) {
				tail.wait = 50 * time.Millisecond
			}
			return measured("a-", p, quick, tail)
		}
		m := s.find(t.Context(), full)
		if s.Held != (c.most > 0) || s.Held && (m.Rate < c.least || m.Rate > c.most) || m.Duration != full.Duration || len(s.Steps) > 20 {
			t.Errorf("%s: ended at %v/s for %v after %d steps, held: %t", c.name, m.Rate, m.Duration, len(s.Steps), s.Held)
		}
	}
}

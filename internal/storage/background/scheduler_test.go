package background

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"
)

const mib = 1 << 20

// rates has each class work flat out for a simulated second, and returns the MiB that each got.
// each is called in every millisecond.
func rates(s *Scheduler, each func(), classes ...*Class) []float64 {
	got, start := make([]float64, len(classes)), s.began
	for now := start; now.Sub(start) < time.Second; now = now.Add(time.Millisecond) {
		each()
		for i, c := range classes {
			for j := c.NewJob(context.Background()); !c.due.After(now); got[i] += float64(step) / mib {
				j.unpaid = step
				j.pay(now)
			}
		}
	}
	return got
}

func newScheduler() *Scheduler {
	s := NewScheduler()
	s.began = time.Now()
	return s
}

func wantAbout(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > want/8 {
		t.Errorf("%s: %.0f MiB/s, want about %.0f", what, got, want)
	}
}

func TestClassesGetTheirNeedsAndShareWhatTheLogLeaves(t *testing.T) {
	for name, trouble := range map[string]func(*Scheduler){
		"slow syncs":    func(s *Scheduler) { s.noteSyncLocked(time.Millisecond); s.noteSyncLocked(10 * time.Millisecond) },
		"waiting calls": func(s *Scheduler) { s.looks.add(true) },
	} {
		s := newScheduler()
		a, b := s.NewClass(Steady(100*mib)), s.NewClass(Steady(10*mib))
		s.NewClass(Steady(mib))
		steady := func(each func()) []float64 {
			for range 4 {
				rates(s, each, a, b)
			}
			return rates(s, each, a, b)
		}
		got := steady(func() { trouble(s) })
		wantAbout(t, name, got[0], 100+leastAllowance/mib/2)
		wantAbout(t, name, got[1], 10+leastAllowance/mib/2)
		// A disk that is always slow is not slowed by the background work.
		got = steady(func() { s.noteSyncLocked(2500 * time.Microsecond) })
		wantAbout(t, "after "+name, got[0], 100+mostAllowance/mib/2)
		wantAbout(t, "after "+name, got[1], 10+mostAllowance/mib/2)
	}
}

func TestDebtRaisesARateSmoothlyAndNeverLiftsItsLimit(t *testing.T) {
	last := 1.0
	for pressure := -0.5; pressure < 3; pressure += 0.01 {
		boost := Need{Pressure: pressure}.boost()
		if boost < last || boost > 1.12*last || boost > fullBoost {
			t.Fatalf("at a pressure of %.2f the boost goes from %.1f to %.1f", pressure, last, boost)
		}
		last = boost
	}
	s := newScheduler()
	c := s.NewClass(func() Need { return Need{PerSecond: 10 * mib, Pressure: 0.5} })
	wantAbout(t, "half the pressure", rates(s, func() {}, c)[0], 4*(10+mostAllowance/mib))
}

func TestAJobGivesUpWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	cause := errors.New("closing")
	cancel(cause)
	if err := NewScheduler().NewClass(Steady(0)).NewJob(ctx).Spend(1 << 40); !errors.Is(err, cause) {
		t.Errorf("got %v", err)
	}
}

package background

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// entries returns when each writer enters a turnstile that another has just entered. All stay for so long.
func entries(stay time.Duration, patiences ...time.Duration) []time.Duration {
	var turnstile Turnstile
	var writers sync.WaitGroup
	began, entered := time.Now(), make([]time.Duration, len(patiences)+1)
	for i, patience := range append([]time.Duration{0}, patiences...) {
		writers.Go(func() {
			leave := turnstile.Enter(began, patience, nil)
			entered[i] = time.Since(began)
			time.Sleep(stay)
			leave()
		})
		synctest.Wait()
	}
	writers.Wait()
	return entered[1:]
}

func TestAQuickDiskHasOneWriterAtATimeAndTheLeastPatientFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		got := entries(time.Millisecond, time.Hour, time.Minute, 2*time.Minute)
		if want := []time.Duration{3 * time.Millisecond, time.Millisecond, 2 * time.Millisecond}; !slices.Equal(got, want) {
			t.Errorf("the writers entered after %v, want %v", got, want)
		}
	})
}

func TestWritersPassThoseThatHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		got := entries(time.Hour, slices.Repeat([]time.Duration{time.Millisecond}, 9)...)
		if slices.Sort(got); got[0] != time.Millisecond || got[3] != 2*time.Millisecond || got[8] != 3*time.Millisecond {
			t.Errorf("the writers entered after %v", got)
		}
	})
}

func TestAHurriedWriterEntersAtOnceAndCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turnstile Turnstile
		began, hurry := time.Now(), make(chan struct{})
		close(hurry)
		turnstile.Enter(began, time.Hour, hurry)
		turnstile.Enter(began, time.Hour, hurry)()
		if turnstile.Enter(began, time.Millisecond, nil); time.Since(began) != time.Millisecond {
			t.Errorf("the third writer entered after %v", time.Since(began))
		}
	})
}

func TestAWriterThatHangsStopsCounting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if got := entries(time.Hour, time.Minute); got[0] != longestTurn {
			t.Errorf("the next writer entered after %v", got)
		}
	})
}

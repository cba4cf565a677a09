package parallel

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestFirstPassesASilentAttemptAndDiscardsItsLateResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		discarded := make(chan int)
		won, err := First(t.Context(), 3, time.Second, func(ctx context.Context, i int) (int, error) {
			switch i {
			case 0:
				<-ctx.Done()
			case 1:
				return i, errors.ErrUnsupported
			}
			return i, nil
		}, func(i int) { discarded <- i })
		if late := <-discarded; won != 2 || err != nil || late != 0 {
			t.Fatalf("attempt %d won with %v, and %d was discarded", won, err, late)
		}
	})
}

func TestSharedRoundsAreFewAndNeverOlderThanTheCall(t *testing.T) {
	var state, running atomic.Int64
	ask := Shared(func(context.Context) int64 {
		seen := state.Load()
		if n := running.Add(1); n > roundsAtOnce {
			t.Errorf("%d rounds run at once", n)
		}
		defer running.Add(-1)
		time.Sleep(5 * time.Millisecond)
		return seen
	})
	var callers sync.WaitGroup
	for range 100 {
		callers.Go(func() {
			for range 10 {
				wrote := state.Add(1)
				if seen := ask(); seen < wrote {
					t.Errorf("a call after change %d saw only change %d", wrote, seen)
				}
			}
		})
	}
	callers.Wait()
}

package load

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/backup/retry"
)

func TestStepsThatShareASlowLinkAllArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Alone on the link a step takes 250 ms, and among all streams 16 s.
		const streams, steps, pieces, perPiece = 64, 5, 25, 10 * time.Millisecond
		var sharing, timeOuts atomic.Int64
		send := func() error {
			sharing.Add(1)
			defer sharing.Add(-1)
			deadline := time.Now().Add(retry.CallTimeout)
			for range pieces {
				if time.Sleep(perPiece * time.Duration(sharing.Load())); time.Now().After(deadline) {
					timeOuts.Add(1)
					return context.DeadlineExceeded
				}
			}
			return nil
		}
		f := NewFlight()
		var all sync.WaitGroup
		for range streams {
			all.Go(func() {
				for sent := 0; sent < steps && timeOuts.Load() <= 2*streams; {
					if f.Run(MaxBatch, send) == nil {
						sent++
					}
				}
			})
		}
		if all.Wait(); timeOuts.Load() > 0 || f.most < 2*MaxBatch {
			t.Errorf("%d steps ran out of time, and %d bytes may be under way", timeOuts.Load(), f.most)
		}
	})
}

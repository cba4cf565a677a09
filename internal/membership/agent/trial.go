package agent

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/base/wake"
)

// A slow disk looks healthy once its node has lost its chains. So after a stall
// it must take trialWrites synced writes in a row, each within trialLimit.
// They are enough to use up the burst that a throttled disk saves while idle.
const (
	trialWrites = 16
	trialGap    = 50 * time.Millisecond
	trialLimit  = cluster.Stall * 4 / 5
)

type trial struct {
	// stalls counts the times that a stall was seen, and cleared those that a trial has followed.
	stalls, cleared atomic.Uint64
	due             wake.Flag
}

// judge takes the disk's present wait, and reports whether the disk is unproven.
func (t *trial) judge(wait time.Duration) bool {
	if wait >= cluster.Stall {
		t.stalls.Add(1)
		t.due.Raise()
	}
	return t.stalls.Load() != t.cleared.Load()
}

// run holds a trial after each stall, and calls passed at its end.
func (t *trial) run(ctx context.Context, write func() error, passed func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.due:
		}
		stalls := t.stalls.Load()
		for good := 0; good < trialWrites && stalls != t.cleared.Load(); good++ {
			began := time.Now()
			if err := write(); err != nil || time.Since(began) > trialLimit || t.stalls.Load() != stalls {
				good, stalls = -1, t.stalls.Load()
			}
			if !sleep.For(ctx, trialGap) {
				return
			}
		}
		t.cleared.Store(stalls)
		passed()
	}
}

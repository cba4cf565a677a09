package engine

import (
	"testing"
	"time"
)

func TestARoundOfFlushesEndsBeforeTheLogIsFull(t *testing.T) {
	now := time.Now()
	in := intake{flushAfter: 800 << 20, began: now}
	for _, step := range []struct {
		mibInSecond int64
		want        time.Duration
	}{{0, longestRound}, {40, longestRound}, {400, 2 * time.Second}, {160, 5 * time.Second}} {
		in.bytes.Add(step.mibInSecond << 20)
		now = now.Add(time.Second)
		if got := in.round(now); got != step.want {
			t.Errorf("at %d MiB/s a round takes %v, want %v", step.mibInSecond, got, step.want)
		}
	}
}

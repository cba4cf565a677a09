package engine

import (
	"testing"
	"time"
)

func TestThePeakOfTheChangesOutlastsAFlushAndThenFades(t *testing.T) {
	var p peak
	now := time.Now()
	for i := range 100 {
		now = now.Add(25 * time.Millisecond)
		if got := p.note([]int64{1000, 300, 600, 800}[i%4], now); got < 950 || got > 1000 {
			t.Fatalf("the peak of changes between 300 and 1000 is %d", got)
		}
	}
	if got := p.note(10, now.Add(peakFades)); got != 10 {
		t.Errorf("long after, it is %d", got)
	}
}

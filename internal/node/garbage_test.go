package node

import (
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/text/bytesize"
)

func TestASmallHeapHasGarbageByItsBudget(t *testing.T) {
	for _, c := range []struct{ memory, live, want bytesize.Size }{
		{4 * bytesize.GiB, 35 * bytesize.MiB, 682 * bytesize.MiB},
		{4 * bytesize.GiB, 300 * bytesize.MiB, 1200 * bytesize.MiB},
		{64 * bytesize.GiB, 32 * bytesize.MiB, bytesize.GiB},
		{128 * bytesize.MiB, 8 * bytesize.MiB, 32 * bytesize.MiB},
		{4 * bytesize.GiB, 0, 0},
	} {
		if got := c.live * bytesize.Size(divide(c.memory).garbagePercent(int64(c.live))) / 100; got > c.want || got < c.want*4/5 {
			t.Errorf("a heap of %v in a budget of %v may have %v of garbage, want nearly %v", c.live, c.memory, got, c.want)
		}
	}
}

// collections lists the moments at which a node collects that has last done so at first.
func collections(t *testing.T, first uint64, whole time.Duration) (moments []uint64) {
	t.Helper()
	for last, moment := first, first+1; moment <= 256; moment++ {
		left := whole - time.Duration(moment-last)*momentEvery
		if left < 0 {
			t.Fatalf("a heap that lasts for %v is full before moment %d", whole, moment)
		}
		if collectsAt(moment, left, whole) {
			moments, last = append(moments, moment), moment
		}
	}
	return slices.DeleteFunc(moments, func(moment uint64) bool { return moment < 64 })
}

func TestNodesCollectTogetherWhateverTheirGarbage(t *testing.T) {
	var more []uint64
	for whole := momentEvery; whole < 10*time.Minute; whole += whole / 7 {
		moments := collections(t, uint64(whole/time.Millisecond%32), whole)
		for i, moment := range moments {
			if more != nil && !slices.Contains(more, moment) {
				t.Fatalf("a heap that lasts for %v is collected at moment %d, and one with more garbage is not", whole, moment)
			}
			if gap := time.Duration(moment-moments[max(i-1, 0)]) * momentEvery; i > 0 && (gap <= min(whole, 2*time.Minute)/2 || gap >= 2*time.Minute) {
				t.Fatalf("a heap that lasts for %v is collected after %v", whole, gap)
			}
		}
		more = moments
	}
}

func TestAHeapThatFillsQuicklyIsLeftToTheRuntime(t *testing.T) {
	if collectsAt(1, 0, momentEvery/2) {
		t.Error("it is collected at a common moment too")
	}
}

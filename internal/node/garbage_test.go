package node

import (
	"testing"

	"example.com/catena/internal/base/text/bytesize"
)

func TestASmallHeapHasGarbageByItsBudget(t *testing.T) {
	for _, c := range []struct{ memory, live, want bytesize.Size }{
		{2 * bytesize.GiB, 35 * bytesize.MiB, 682 * bytesize.MiB},
		{4 * bytesize.GiB, 300 * bytesize.MiB, 1200 * bytesize.MiB},
		{64 * bytesize.GiB, 32 * bytesize.MiB, bytesize.GiB},
		{128 * bytesize.MiB, 8 * bytesize.MiB, 43 * bytesize.MiB},
		{4 * bytesize.GiB, 0, 0},
	} {
		if got := c.live * bytesize.Size(divide(c.memory).garbagePercent(int64(c.live))) / 100; got > c.want || got < c.want*4/5 {
			t.Errorf("a heap of %v in a budget of %v may have %v of garbage, want nearly %v", c.live, c.memory, got, c.want)
		}
	}
}

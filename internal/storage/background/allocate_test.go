package background

import (
	"errors"
	"syscall"
	"testing"
	"time"
)

func TestAnAllocationCoversEachByteOnceAndSaysHowFarItGot(t *testing.T) {
	const start, end = 5000, 16<<20 + 3
	for _, room := range []int64{start, 1 << 20, end} {
		var a Allocator
		next, calls := int64(start), 0
		reached, err := a.Allocate(func(offset, length int64) error {
			if offset != next || length <= 0 || offset+length > end {
				t.Fatalf("%d bytes at %d follow those up to %d", length, offset, next)
			}
			if calls++; calls%3 == 0 {
				return syscall.EINTR
			}
			if offset+length > room {
				return syscall.ENOSPC
			}
			next += length
			return nil
		}, start, end)
		if reached != next || errors.Is(err, syscall.ENOSPC) != (room < end) || (reached == end) != (room == end) {
			t.Errorf("with room up to %d it reports %d and %v, having allocated up to %d", room, reached, err, next)
		}
	}
}

func TestTheStepsOfAnAllocationFollowTheirCost(t *testing.T) {
	const file = 16 << 20
	for name, c := range map[string]struct {
		perCall, perPage time.Duration
		least, most      int64
	}{
		"extents":    {perCall: 30 * time.Microsecond, least: file, most: 2 * file},
		"pages":      {perPage: time.Microsecond, least: 400 << 10, most: 800 << 10},
		"slow pages": {perPage: 20 * time.Microsecond, least: leastAllocation, most: 2 * leastAllocation},
		"slow calls": {perCall: time.Millisecond, least: file, most: 2 * file},
	} {
		var a Allocator
		for range 12 {
			length := min(a.nextStep(), file)
			a.learn(length, c.perCall+c.perPage*time.Duration(length/4096))
		}
		if step := a.nextStep(); step < c.least || step > c.most {
			t.Errorf("%s: the steps settle at %d bytes", name, step)
		}
	}
}

func TestWaitingForTheDiskIsNoTimeOnACore(t *testing.T) {
	const wait = 200 * time.Millisecond
	if took, _ := timeOnCore(func() error { time.Sleep(wait); return nil }); took >= wait {
		t.Errorf("a wait of %v counts as %v", wait, took)
	}
}

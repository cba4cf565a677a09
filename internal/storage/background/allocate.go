package background

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// leastAllocation is the first and the smallest step, in bytes.
	leastAllocation = 64 << 10
	// briefAllocation is about how long a step may keep its core.
	briefAllocation = 200 * time.Microsecond
	// An allocation gives way for up to this many times as long as it works.
	patienceInAllocation = 2
)

// Allocator gives files blocks in steps, and lets calls have the core in between. Its zero value is ready for use.
//
// The kernel does not interrupt an allocation for a node's loops. Some file systems only note an extent, and others
// find each page, which takes milliseconds for one draft. So the steps follow the CPU that they take (journal/bytes-to-files.md).
type Allocator struct {
	// step is what the last allocation has found to be brief.
	step atomic.Int64
}

// Allocate calls preallocate for the bytes from start up to end, in order. It returns how far that has succeeded.
func (a *Allocator) Allocate(preallocate func(offset, length int64) error, start, end int64) (int64, error) {
	// Somebody waits for the blocks, so it has no time in hand, as a job has.
	c := courtesy{yield: yield, overdrawn: period}
	for start < end {
		step := max(a.step.Load(), leastAllocation)
		length := min(step, end-start)
		took, err := timeOnCore(func() error { return preallocate(start, length) })
		if err != nil {
			return start, err
		}
		a.step.Store(nextAllocation(step, length, took))
		if start += length; start < end {
			c.giveWay(patienceInAllocation * took)
		}
	}
	return start, nil
}

// nextAllocation returns the step that follows one of which length was used.
func nextAllocation(step, length int64, took time.Duration) int64 {
	switch {
	case took > briefAllocation:
		return length * int64(briefAllocation) / int64(took) / leastAllocation * leastAllocation
	case took < briefAllocation/2 && length == step:
		return step * 2
	}
	return step
}

// timeOnCore leaves out the time for which f waits. Smaller steps would only wait for a slow disk more often.
func timeOnCore(f func() error) (time.Duration, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Timespec
	// Every system that a node runs on has this clock.
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before)
	err := f()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
	return time.Duration(after.Nano() - before.Nano()), err
}

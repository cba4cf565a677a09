package background

import (
	"errors"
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
	// perCall is the least that any step has taken. No smaller step would save that part.
	perCall atomic.Int64
}

// Allocate calls preallocate for the bytes from start up to end, in order. It returns how far that has succeeded.
func (a *Allocator) Allocate(preallocate func(offset, length int64) error, start, end int64) (int64, error) {
	// Somebody waits for the blocks, so it has no time in hand, as a job has.
	c := courtesy{yield: yield, overdrawn: period}
	for start < end {
		length := min(a.nextStep(), end-start)
		took, err := timeOnCore(func() error { return preallocate(start, length) })
		if errors.Is(err, unix.EINTR) {
			a.step.Store(length / 2)
			continue
		} else if err != nil {
			return start, err
		}
		a.learn(length, took)
		if start += length; start < end {
			c.giveWay(patienceInAllocation * took)
		}
	}
	return start, nil
}

func (a *Allocator) nextStep() int64 { return max(a.step.Load()/leastAllocation, 1) * leastAllocation }

// learn takes the cost of a step.
func (a *Allocator) learn(length int64, took time.Duration) {
	if least := a.perCall.Load(); least == 0 || int64(took) < least {
		a.perCall.Store(int64(took))
	}
	switch took -= time.Duration(a.perCall.Load()); {
	case took > briefAllocation:
		a.step.Store(length * int64(briefAllocation) / int64(took))
	case took < briefAllocation/2 && length == a.nextStep():
		a.step.Store(2 * length)
	}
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

package rounds

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// pin keeps the goroutine on its thread, and that on a core, with exact time-outs.
// It refuses the main thread, whose cores other programs take for those of the process.
func pin(core int) bool {
	runtime.LockOSThread()
	if !canNap() || unix.Gettid() == unix.Getpid() || runOn(core) != nil {
		runtime.UnlockOSThread()
		return false
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0)
	return true
}

func unpin(cores []int) {
	// This fails only if all those cores have been taken away, and then the kernel has chosen others.
	_ = runOn(cores...)
	// Zero is the slack with which the thread began.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0)
	runtime.UnlockOSThread()
}

func runOn(cores ...int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return unix.SchedSetaffinity(0, &set)
}

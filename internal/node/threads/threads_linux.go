package threads

import (
	"os"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const defaultSlack = 50 * time.Microsecond

// Tune must be called on the main thread, from an init function. A thread can
// set only its own slack, and the runtime has started others by then. So Tune
// starts the program afresh in the same process, and all threads inherit the
// settings. It leaves alone a process whose slack has been set.
func Tune() {
	if slack() != defaultSlack {
		return
	}
	// Kernels before 6.12 ignore the slice.
	if attr, err := unix.SchedGetAttr(0, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
		attr.Runtime = uint64(timeSlice)
		_ = unix.SchedSetAttr(0, attr, 0)
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	if program, err := os.Executable(); err == nil && slack() == timerSlack {
		restart(program)
	}
}

// restart returns only if the program cannot be started, as when it has been deleted.
func restart(program string) {
	// The runtime has raised the limit on open files, and Exec undoes that even if it fails.
	var files unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &files) == nil {
		_ = syscall.Exec(program, os.Args, os.Environ())
		_ = unix.Setrlimit(unix.RLIMIT_NOFILE, &files)
	}
}

func slack() time.Duration {
	n, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(n)
}

// tuned is false too if an operator has chosen a policy.
func tuned() bool {
	attr, err := unix.SchedGetAttr(0, 0)
	return slack() == timerSlack && err == nil && attr.Policy == unix.SCHED_NORMAL
}

func cpuTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t) // every kernel has that clock
	return time.Duration(t.Nano())
}

// setBusy changes every thread that has the other setting.
func setBusy(busy bool) {
	// A thread that has yet to change may start another meanwhile.
	for changed := true; changed; {
		changed = false
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			changed = setThread(id, busy) || changed
		}
	}
}

func setThread(id int, busy bool) (changed bool) {
	attr, err := unix.SchedGetAttr(id, 0)
	switch {
	case err != nil:
		return false
	case busy && attr.Policy == unix.SCHED_NORMAL:
		attr.Policy, attr.Runtime = unix.SCHED_BATCH, uint64(longSlice)
	case !busy && attr.Policy == unix.SCHED_BATCH:
		attr.Policy, attr.Runtime = unix.SCHED_NORMAL, uint64(timeSlice)
	default:
		return false
	}
	return unix.SchedSetAttr(id, attr, 0) == nil
}

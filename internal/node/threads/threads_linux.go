package threads

import (
	"os"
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

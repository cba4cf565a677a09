package cores

import "golang.org/x/sys/unix"

// Yield offers the calling thread's core to any thread that waits for it.
func Yield() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }

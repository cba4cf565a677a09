package node

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// timeSlice is how long a thread may keep a core that another thread wants. A
// commit wakes a dozen threads in turn, each for some microseconds, and by
// default any of them may wait 3 ms behind a flush or behind another node.
const timeSlice = 100 * time.Microsecond

// shortenTimeSlices changes the order in which threads run, and not their share
// of the processors. It is only advice, which kernels before 6.12 ignore. A
// thread that starts later inherits it.
func shortenTimeSlices() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
			attr.Runtime = uint64(timeSlice)
			_ = unix.SchedSetAttr(id, attr, 0)
		}
	}
}

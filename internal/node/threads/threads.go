// Package threads tells the kernel how to schedule a node's threads. All of it
// is advice, and none of it needs a privilege or changes the node's share of the processors.
package threads

import "time"

const (
	// timeSlice is how long a thread may keep a core that another thread wants. A
	// commit wakes a dozen threads in turn, each for some microseconds, and by
	// default any of them may wait 3 ms behind a flush or behind another node.
	timeSlice = 100 * time.Microsecond
	// timerSlack is how late a sleep may end. While the log waits for the disk,
	// Go's monitor thread sleeps for 20 µs at a time, and each wake-up
	// interrupts a core. With the default slack that takes 6 to 8% of a busy node's time.
	timerSlack = 500 * time.Microsecond
)

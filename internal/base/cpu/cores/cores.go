// Package cores says how many processor cores the process is to keep busy, and gives Go's scheduler more threads than that.
//
// A goroutine that waits for the disk keeps its place in the scheduler until the runtime's
// monitor has twice seen it in the same call, and that monitor may look only every 10 ms. So a few
// goroutines that sync or read for a millisecond at a time can hold every place while the cores idle.
// journal/store-cpu.md has the measurements.
package cores

import (
	"runtime"
	"sync/atomic"
)

// mostSpare is about how many goroutines wait for a busy disk at once. More
// places would only let the garbage collector take more of the cores.
const mostSpare = 6

// count is zero until Use.
var count atomic.Int64

// Count returns the cores by which work is to be sized.
func Count() int {
	if n := count.Load(); n > 0 {
		return int(n)
	}
	return runtime.GOMAXPROCS(0)
}

// Use sets Count. Each place has its own part of the heap, so spare ones go only up to afforded.
// A busy node's loops keep a place for each core, even while they nap, so all its other goroutines have only the spare ones.
func Use(n, afforded int) {
	count.Store(int64(n))
	// With one or two cores there is too little work for more to wait at once.
	spare := min(max(n, 2*(n-1)), mostSpare)
	runtime.GOMAXPROCS(max(n, min(n+spare, afforded)))
}

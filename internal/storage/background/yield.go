package background

import (
	"runtime"
	"runtime/metrics"
	"time"

	"example.com/catena/internal/base/cores"
)

// nap only has to be long enough for the thread to look for other work.
const nap = 50 * time.Microsecond

// GiveWay lets calls go ahead of background work, and costs it no time while
// a core is idle. It reports whether any goroutine was waiting for a core.
//
// runtime.Gosched is not enough. A thread takes the same goroutine back before it polls
// the network or takes work from other threads, so a few merges would leave calls waiting for 10 ms.
func GiveWay() (crowded bool) {
	// The kernel may have queued a thread behind this one although another core is idle, and would look again only at its next tick.
	cores.Yield()
	samples := [...]metrics.Sample{
		{Name: "/sched/goroutines/running:goroutines"},
		{Name: "/sched/goroutines/runnable:goroutines"},
	}
	metrics.Read(samples[:])
	usable, running, waiting := uint64(cores.Count()), samples[0].Value.Uint64(), samples[1].Value.Uint64()
	switch {
	case usable == 1:
		// The caller has the only core, so every step would nap, and on a quiet node a nap lasts a millisecond.
		runtime.Gosched()
	case waiting > 0 || running >= usable:
		time.Sleep(nap)
	}
	return waiting > 0 || running > usable
}

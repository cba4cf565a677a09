package background

import (
	"runtime"
	"runtime/metrics"
	"time"

	"example.com/catena/internal/base/cpu/cores"
)

// nap only has to be long enough for the thread to look for other work.
const nap = 50 * time.Microsecond

// courtesy lets calls go ahead of one job, for as long as that can afford it.
// Where other programs keep all cores busy, each yield costs a whole time slice, and work that always yielded would starve.
type courtesy struct {
	yield func() (crowded bool)
	// overdrawn is how much longer it has given way than it could afford.
	overdrawn time.Duration
}

// giveWay is told how much time the work since its last call affords. It reports whether the cores are crowded.
func (c *courtesy) giveWay(afforded time.Duration) (crowded bool) {
	if c.overdrawn = max(c.overdrawn-afforded, 0); c.overdrawn > period {
		return true
	}
	began := time.Now()
	crowded = c.yield()
	c.overdrawn += time.Since(began)
	return crowded
}

// yield costs no time while a core is idle. It reports whether more goroutines wanted a core than there are.
//
// runtime.Gosched is not enough. A thread takes the same goroutine back before it polls
// the network or takes work from other threads, so a few merges would leave calls waiting for 10 ms.
func yield() (crowded bool) {
	// The kernel may have queued a thread behind this one although another core is idle, and would look again only at its next tick.
	cores.Yield()
	usable, running, waiting := demand()
	switch {
	case usable == 1:
		// The caller has the only core, so every step would nap, and on a quiet node a nap lasts a millisecond.
		runtime.Gosched()
	case running+waiting >= usable:
		time.Sleep(nap)
	case waiting > 0:
		// It may be queued behind the caller, while the thread that is to take it still wakes up.
		runtime.Gosched()
	}
	return running+waiting > usable
}

// Crowded reports the same, and does not give way.
func Crowded() bool {
	usable, running, waiting := demand()
	return running+waiting > usable
}

func demand() (usable, running, waiting uint64) {
	samples := [...]metrics.Sample{
		{Name: "/sched/goroutines/running:goroutines"},
		{Name: "/sched/goroutines/runnable:goroutines"},
	}
	metrics.Read(samples[:])
	return uint64(cores.Count()), samples[0].Value.Uint64(), samples[1].Value.Uint64()
}

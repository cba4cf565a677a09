package replica

import (
	"runtime"
	"time"
)

// A joiner logs every new write of its chain before that can commit, while it
// applies a backlog that would fill every core of its node. So it applies in
// slices, and only some joiners do so at once. Half of the cores is more than
// the share that applying takes of a busy node, so joiners gain even at the peak.
const (
	catchUpSlice = 256 << 10
	catchUpPause = time.Millisecond
)

func newCatchUpSlots() chan struct{} { return make(chan struct{}, (runtime.GOMAXPROCS(0)+1)/2) }

// newFetchSlots bounds the batches that are on their way from other nodes' logs.
// Without it, a node that returns would ask for all its chains' at once.
func newFetchSlots() chan struct{} { return make(chan struct{}, max(runtime.GOMAXPROCS(0), 2)) }

// takeFetchSlot waits for a slot. It comes free by itself after slowFetch, so
// that a source which has gone silent does not hold up the other chains.
func (s *Set) takeFetchSlot() (release func()) {
	const slowFetch = 500 * time.Millisecond
	s.fetchSlots <- struct{}{}
	timer := time.AfterFunc(slowFetch, func() { <-s.fetchSlots })
	return func() {
		if timer.Stop() {
			<-s.fetchSlots
		}
	}
}

// catchUp is one replica's turn, which lasts for at most one batch of events.
type catchUp struct {
	hasSlot bool
	applied int // bytes, in this turn
	refused bool
	retry   *time.Timer
}

// mayCatchUp reports whether an entry of that size may be applied now. If not,
// endCatchUp arranges a wake.
func (r *replica) mayCatchUp(size int) bool {
	c := &r.catchUp
	if !c.hasSlot && !c.refused {
		select {
		case r.set.catchUpSlots <- struct{}{}:
			c.hasSlot = true
		default:
		}
	}
	if c.refused = !c.hasSlot || c.applied >= catchUpSlice; !c.refused {
		c.applied += size
	}
	return !c.refused
}

func (r *replica) endCatchUp() {
	c := &r.catchUp
	if c.hasSlot {
		<-r.set.catchUpSlots
	}
	if c.refused && c.retry == nil {
		c.retry = time.AfterFunc(catchUpPause, r.inbox.wake)
	} else if c.refused {
		c.retry.Reset(catchUpPause)
	}
	*c = catchUp{retry: c.retry}
}

package replica

import (
	"context"
	"time"
)

// A joiner logs every new write of its chain before that can commit, while it
// works through a backlog that would fill every core of its node. So the joiners
// need permits, and leave the processors alone for a while if others want them.
const (
	// catchUpSlice is how many bytes are applied under one permit.
	catchUpSlice = 256 << 10
	// A joiner needs no permit to fetch and apply catchUpGain times what its chain sends it,
	// so it catches up however busy the node is.
	catchUpGain = 4
	// mostFetchCredit is about what a chain earns while its joiner waits for a permit.
	mostFetchCredit = 4 << 20
	// fetchSize is about the most that one read of a log brings.
	fetchSize = 1 << 20

	// A rest starts with a nap. A nap that ends late shows a queue for the
	// processors, and the rest goes on for restPerDelay times that delay.
	nap          = time.Millisecond
	restPerDelay = 8
	longestRest  = 100 * time.Millisecond
	// A permit that is held this long, as with a silent source, no longer holds up others.
	longestPermit = 500 * time.Millisecond
)

// permits bounds how many joiners are at work on their backlogs.
type permits struct {
	scheduler Scheduler
	free      chan struct{}
}

func newPermits(s Scheduler) permits {
	p := permits{s, make(chan struct{}, (s.Cores()+1)/2)}
	for range cap(p.free) {
		p.put()
	}
	return p
}

func (p permits) put() { p.free <- struct{}{} }

// take waits for a permit. It is free again a rest after end has been called, or after longestPermit.
func (p permits) take() (end func()) {
	p.scheduler.Receive(context.Background(), p.free)
	inTime := p.scheduler.After(longestPermit, p.put)
	return func() {
		p.scheduler.Go(func() {
			if rest(p.scheduler); inTime() {
				p.put()
			}
		})
	}
}

func rest(s Scheduler) {
	began := s.Now()
	s.Sleep(nap)
	// Timers are only precise to a millisecond.
	s.Sleep(min(restPerDelay*(s.Now().Sub(began)-2*nap), longestRest))
}

// catchUp is what a replica that does not serve may apply.
type catchUp struct {
	// credit is in bytes. An entry of any size passes while there is some.
	credit int
	// fetchCredit is the same for reading other nodes' logs.
	fetchCredit int
	asked       bool
	// end is set while the replica has a permit, which lasts until it has no work left.
	end func()
}

// earn notes the bytes that have come from the chain.
func (c *catchUp) earn(bytes int) {
	c.credit = min(c.credit, catchUpSlice) + catchUpGain*bytes
	c.fetchCredit = min(c.fetchCredit+catchUpGain*bytes, mostFetchCredit)
}

// mayApply reports whether an entry of that size may be applied now. If not, a wake follows.
func (c *catchUp) mayApply(r *replica, size int) bool {
	if c.credit > 0 {
		c.credit -= size
		return true
	}
	if !c.asked {
		c.asked = true
		r.set.Scheduler.Go(func() {
			r.set.replays.await(r.set.Scheduler)
			end := r.set.applyPermits.take()
			r.inbox.do(func() { c.credit, c.asked, c.end = catchUpSlice, false, end })
		})
	}
	return false
}

func (c *catchUp) finish() {
	if c.end != nil {
		c.end()
		c.end = nil
	}
}

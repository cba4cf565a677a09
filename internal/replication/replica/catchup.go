package replica

import (
	"time"

	"example.com/catena/internal/base/cores"
)

// A joiner logs every new write of its chain before that can commit, while it
// works through a backlog that would fill every core of its node. So the joiners
// take turns, and leave the processors alone for a while if others want them.
const (
	// catchUpSlice is how many bytes one turn applies.
	catchUpSlice = 256 << 10
	// A joiner needs no turn to fetch and apply catchUpGain times what its chain sends it,
	// so it catches up however busy the node is.
	catchUpGain = 4
	// mostFetchCredit is about what a chain earns while its joiner waits for a turn.
	mostFetchCredit = 4 << 20
	// fetchSize is about the most that one read of a log brings.
	fetchSize = 1 << 20

	// A rest starts with a nap. A nap that ends late shows a queue for the
	// processors, and the rest goes on for restPerDelay times that delay.
	nap          = time.Millisecond
	restPerDelay = 8
	longestRest  = 100 * time.Millisecond
	// A turn that takes this long, as with a silent source, no longer holds up others.
	longestTurn = 500 * time.Millisecond
)

// turns has an element for each joiner that is at work on its backlog.
type turns chan struct{}

func newTurns() turns { return make(turns, (cores.Count()+1)/2) }

// take waits for a turn. The next begins a rest after end has been called, or after longestTurn.
func (t turns) take() (end func()) {
	t <- struct{}{}
	overdue := time.AfterFunc(longestTurn, func() { <-t })
	return func() {
		go func() {
			if rest(); overdue.Stop() {
				<-t
			}
		}()
	}
}

func rest() {
	began := time.Now()
	time.Sleep(nap)
	// Timers are only precise to a millisecond.
	time.Sleep(min(restPerDelay*(time.Since(began)-2*nap), longestRest))
}

// catchUp is what a replica that does not serve may apply.
type catchUp struct {
	// credit is in bytes. An entry of any size passes while there is some.
	credit int
	// fetchCredit is the same for reading other nodes' logs.
	fetchCredit int
	asked       bool
	// end is set during a turn, which lasts for one batch of events.
	end func()
}

// earn notes the bytes that have come from the chain.
func (c *catchUp) earn(bytes int) {
	c.credit = min(c.credit, catchUpSlice) + catchUpGain*bytes
	c.fetchCredit = min(c.fetchCredit+catchUpGain*bytes, mostFetchCredit)
}

// mayCatchUp reports whether an entry of that size may be applied now. If not, a wake follows.
func (r *replica) mayCatchUp(size int) bool {
	c := &r.catchUp
	if c.credit > 0 {
		c.credit -= size
		return true
	}
	if !c.asked {
		c.asked = true
		go func() {
			r.set.replays.await()
			end := r.set.applyTurns.take()
			r.inbox.do(func() { c.credit, c.asked, c.end = catchUpSlice, false, end })
		}()
	}
	return false
}

func (r *replica) endCatchUp() {
	if c := &r.catchUp; c.end != nil {
		c.end()
		c.end = nil
	}
}

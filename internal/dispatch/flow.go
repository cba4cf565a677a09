package dispatch

import "time"

// flow decides how much a lane may send and hold. The node says how many calls it can take
// (see wire.CreditTag). The others wait here, where a call that ends is retryable, not unknown.
type flow struct {
	// held is the cost of every call in the lane, and inFlight of the sent ones, of which there are calls.
	held, inFlight, calls int
	// credit bounds calls, unless it is zero.
	credit int
	// resumeAt ends the pause after a refusal.
	resumeAt instant

	// room bounds held, for asynchronous calls. It is leastRoom and about a second's answers, enough to ride out a failover.
	leastRoom, room int
	// stalled is a recent time without answers. It is excused twice over, since the calls that it left take time to drain.
	stalled time.Duration
	// overloadedUntil is a time before which only half a credit's worth of calls may wait.
	overloadedUntil instant
}

const (
	// maxInFlight bounds what has to be sent again after a failover.
	maxInFlight = 2 << 20
	// allRoom is about the least room of all lanes of one class together.
	allRoom = 64 << 20
	// A lane is overloaded once a call has waited overloadAfter for credit, which lets a burst pass. Calls may then wait for maxWaitInLane.
	overloadAfter = 500 * time.Millisecond
	maxWaitInLane = 100 * time.Millisecond
	// lookBack is how long a lane remembers its rate, a stall and an overload.
	lookBack = time.Second
)

func newFlow(leastRoom int) flow { return flow{leastRoom: leastRoom, room: leastRoom} }

// mayHold reports whether there is room, and notes a refusal. A call of any size passes while there is any.
func (f *flow) mayHold(waiting int, now instant) bool {
	if f.credit > 0 && now < f.overloadedUntil && 2*waiting > f.credit {
		f.overloadedUntil = now + lookBack
		return false
	}
	return f.held < f.room
}

func (f *flow) maySend(now instant) bool { return f.fits(f.inFlight+1, f.calls+1) && now >= f.resumeAt }

// fits reports whether so many calls, of that cost, may be under way.
func (f *flow) fits(cost, calls int) bool {
	return cost <= min(f.room/2, maxInFlight) && (f.credit == 0 || calls <= f.credit)
}

// tooLong reports whether a call's wait shows an overload, and notes that.
func (f *flow) tooLong(waited, quiet time.Duration, now instant) bool {
	longest := overloadAfter + 2*max(f.stalled, quiet)
	if now < f.overloadedUntil {
		longest = maxWaitInLane
	}
	if f.credit == 0 || waited <= longest {
		return false
	}
	f.overloadedUntil = now + lookBack
	return true
}

// served notes final answers to calls of that cost, which came after a quiet time.
func (f *flow) served(cost int, quiet time.Duration) {
	// A stall does not make the lane forget.
	forgotten := float64(min(quiet, worryAfter)) / float64(lookBack)
	f.held -= cost
	f.room = min(f.room+cost-int(float64(f.room-f.leastRoom)*forgotten), allRoom)
	f.stalled = max(f.stalled-time.Duration(float64(f.stalled)*forgotten), quiet)
}

// refused notes an answer that asks for another attempt. The pause is a small part of the time that the shard has been quiet.
func (f *flow) refused(quiet time.Duration, now instant) {
	f.resumeAt = now + min(max(quiet/16, time.Millisecond), worryAfter)
}

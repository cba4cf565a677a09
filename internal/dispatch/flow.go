package dispatch

import "time"

// flow decides how much a lane may send and hold. Calls that the node has no room for
// wait here, where one that ends is retryable, not unknown. Only a full lane refuses any.
type flow struct {
	// held is the cost of every call in the lane, and inFlight of the sent ones, of which there are calls.
	held, inFlight, calls int
	// limit bounds calls, unless it is zero. Only a node's refusal sets one.
	limit int
	// probing says that the limit ends with the first final answer.
	probing bool
	// resumeAt ends the pause after a refusal.
	resumeAt instant

	// room bounds held, for asynchronous calls. It is leastRoom and about a second's answers, enough to ride out a failover.
	leastRoom, room int
}

const (
	// maxInFlight bounds what has to be sent again after a failover.
	maxInFlight = 2 << 20
	// allRoom is about the least room of all lanes of one class together.
	allRoom = 64 << 20
	// lookBack is how long a lane remembers its rate.
	lookBack = time.Second
)

func newFlow(leastRoom int) flow { return flow{leastRoom: leastRoom, room: leastRoom} }

// mayHold reports whether there is room. A call of any size passes while there is any.
func (f *flow) mayHold() bool { return f.held < f.room }

// fits reports whether so many calls, of that cost, may be under way.
func (f *flow) fits(cost, calls int) bool {
	return cost <= min(f.room/2, maxInFlight) && (f.limit == 0 || calls <= f.limit)
}

// served notes final answers to so many calls of that cost, which came after a quiet time.
func (f *flow) served(calls, cost int, quiet time.Duration) {
	// A stall does not make the lane forget.
	forgotten := float64(min(quiet, worryAfter)) / float64(lookBack)
	f.held -= cost
	f.room = min(f.room+cost-int(float64(f.room-f.leastRoom)*forgotten), allRoom)
	if f.probing || f.held == 0 {
		f.lift()
	} else if f.limit > 0 {
		// It doubles in each round trip without a refusal.
		f.limit += calls
	}
}

func (f *flow) lift() { f.limit, f.probing = 0, false }

// refused notes an answer that asks for another attempt. The pause is a small part of the time that the shard has been quiet.
func (f *flow) refused(overloaded bool, quiet time.Duration, now instant) {
	f.resumeAt = now + min(max(quiet/16, time.Millisecond), worryAfter)
	// A full node gets one call more than it has kept. One is also enough to find out when a node serves the shard.
	if f.limit, f.probing = 1, !overloaded; overloaded {
		f.limit += f.calls
	}
}

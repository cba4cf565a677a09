package dispatch

import "time"

// flow decides how much a lane may hold and send. All sizes are sums of call costs.
type flow struct {
	// held counts every call in the lane, and inFlight those that were sent.
	held, inFlight int

	// window bounds inFlight. It halves when the node says that it is full.
	window int
	// resumeAt ends a back-off, and backOff is the length of the last one.
	resumeAt instant
	backOff  time.Duration

	// budget bounds held, for asynchronous calls. It is about what the shard
	// has lately answered in a second, enough to ride out a failover.
	budget, minBudget int
	answered          int
	measuredAt        instant

	// behind counts the periods in which answers came and the queue stayed long.
	// A queue that answers do not drain only adds to every wait, so after
	// overloadPeriods of them shortBudget bounds held instead. A busy node answers
	// in bursts, so a period without any counts neither way.
	behind int
	// wasFull says that a call found no room in this period. Only that tells a queue
	// which shortBudget keeps short from the calls that a slow link keeps in flight.
	wasFull bool
	// idle is how long the lane was empty in this period, and wasEmpty whether it was at tickedAt.
	idle     time.Duration
	wasEmpty bool
	tickedAt instant
	// rate is what was answered in a second, averaged over several periods.
	rate int
}

const (
	minWindow = 16 << 10
	maxWindow = 2 << 20
	// leastLimit lets a lane that has no rate yet reach one.
	leastLimit = 256 << 10

	minBackOff = 2 * time.Millisecond
	maxBackOff = 64 * time.Millisecond
	// Any back-off in a failover adds to the longest wait that a player sees.
	maxFailoverBackOff = 16 * time.Millisecond

	maxBudget      = 64 << 20
	unroutedBudget = 16 << 20
	measurePeriod  = 250 * time.Millisecond
	// This outlasts the draining of a full budget at half of the shard's peak.
	overloadPeriods = 6
)

func newFlow(minBudget int) flow {
	return flow{window: maxWindow, budget: minBudget, minBudget: minBudget}
}

// mayHold reports whether there is room, and notes if not. A call of any size
// passes while there is any, so none can starve.
func (f *flow) mayHold() bool {
	room := f.held < f.budget && (f.behind < overloadPeriods || f.held < f.shortBudget())
	f.wasFull = f.wasFull || !room
	return room
}

func (f *flow) shortBudget() int { return max(f.rate/4, leastLimit) }

func (f *flow) maySend(now instant) bool { return f.inFlight < f.limit() && now >= f.resumeAt }

// limit keeps at most about an eighth of a second's work at the node. The rest
// waits here, where a call that runs out of time is retryable, not unknown.
func (f *flow) limit() int { return min(f.window, max(f.budget/8, leastLimit)) }

// served notes a final answer.
func (f *flow) served(cost int) {
	f.held -= cost
	f.answered += cost
	f.window = min(f.window+cost/8, maxWindow)
	f.backOff = 0
}

// turnedAway notes an answer that asks for another attempt. All that arrive
// during one back-off count as one.
func (f *flow) turnedAway(now instant, overloaded bool) {
	if now < f.resumeAt {
		return
	}
	longest := maxFailoverBackOff
	if overloaded {
		f.window, longest = max(f.limit()/2, minWindow), maxBackOff
	}
	f.backOff = min(max(2*f.backOff, minBackOff), longest)
	f.resumeAt = now + f.backOff
}

// resume ends a back-off.
func (f *flow) resume() { f.resumeAt, f.backOff = 0, 0 }

// measure follows each tick, and updates the budget at the end of a period.
// The budget falls slowly, so that a stall does not take it away.
func (f *flow) measure(now instant) {
	if f.wasEmpty {
		f.idle += now - f.tickedAt
	}
	f.wasEmpty, f.tickedAt = f.held == 0, now
	elapsed := now - f.measuredAt
	if elapsed < measurePeriod {
		return
	}
	perSecond := int(float64(f.answered) / elapsed.Seconds())
	f.budget = min(max(perSecond, f.budget-f.budget/16, f.minBudget), maxBudget)
	f.rate += (perSecond - f.rate) / 4
	if f.keptUp(elapsed) {
		// One burst of answers can empty a standing queue for a moment.
		f.behind = max(f.behind-overloadPeriods, 0)
	} else if f.answered > 0 {
		f.behind = min(f.behind+1, 2*overloadPeriods)
	}
	f.answered, f.wasFull, f.idle, f.measuredAt = 0, false, 0, now
}

// keptUp reports whether the period had no standing queue. An empty lane gets no
// ticks, so between bursts of calls every period ends with the next one queued.
func (f *flow) keptUp(period time.Duration) bool {
	return f.idle >= period/2 || f.held < f.shortBudget() && !f.wasFull
}

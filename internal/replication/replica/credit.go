package replica

import (
	"sync/atomic"
	"time"

	"example.com/catena/internal/storage/store"
)

const (
	// targetWait is how much an overload may add to a call's time at the node.
	targetWait = 30 * time.Millisecond
	// So few calls under way make no queue, so their time is that of the chain itself.
	fewCalls = 16
	// A rate is a mean over about ticksInRate ticks.
	ticksInRate = 4
	// The limit ends once it is unusedCredit times what clients need.
	unusedCredit = 16
	// A swing is remembered for about ticksInSwing ticks.
	ticksInSwing = 64
)

// credit is how many of a replica's reads, or of its small writes, each client may have under way. There is no limit
// until calls take longer than the chain needs. Then it is what a busy client gets done in the time
// that a call may take. The surplus so stays with the clients, which refuse it at once (journal/ledger.md).
type credit struct {
	// calls is the limit, or zero for none. refused says that a call has found no room. Any goroutine may use both.
	calls   atomic.Int64
	refused atomic.Bool

	// This is what was answered since the last tick. byClient is kept only while calls are late or limited.
	began    time.Duration
	answered tallyOfCalls
	byClient map[*client]int

	// base is the time of a call that waits for no other.
	base time.Duration
	// swing is the most that the wait has lately fallen from lastWait, that of the tick before, with no limit.
	// The queue of an overload only grows, so that much is the chain's own unevenness.
	swing, lastWait time.Duration
	// loweredAt is when the limit last fell.
	loweredAt time.Duration
	// lateTicks counts the ticks in a row in which calls took too long.
	lateTicks int
	// lateLimit is the highest limit in those, and lateWait the wait that later ones are compared with.
	lateLimit float64
	lateWait  time.Duration
	// These are calls a second over the last few ticks, of all clients and of a busy one.
	rateOfAll, rate float64
}

// tallyOfCalls counts calls. Those that are slow by themselves say nothing of the queue, and are not timed.
type tallyOfCalls struct {
	calls, timed int
	// arrivals is the sum of the times at which the timed ones arrived. It may wrap around.
	arrivals time.Duration
	// waited is the sum of their times at the node, once they are answered.
	waited time.Duration
}

func (t *tallyOfCalls) add(call *store.Call) {
	if t.calls++; !call.Slow() {
		t.timed, t.arrivals = t.timed+1, t.arrivals+call.Arrived
	}
}

// note takes calls that are being answered.
func (c *credit) note(t tallyOfCalls, now time.Duration) {
	all := &c.answered
	all.calls, all.timed, all.waited = all.calls+t.calls, all.timed+t.timed, all.waited+time.Duration(t.timed)*now-t.arrivals
}

func (c *credit) noteClient(to *client, calls int) {
	if c.byClient != nil {
		c.byClient[to] += calls
	}
}

// adjust follows each tick.
func (c *credit) adjust(now time.Duration) {
	before := c.calls.Load()
	limit := int64(c.next(float64(before), now, c.refused.Swap(false)))
	if limit >= maxFrameCalls {
		limit = 0
	}
	if c.calls.Store(limit); limit > 0 && (limit < before || before == 0) {
		c.loweredAt = now
	}
	c.began, c.answered, c.byClient = now, tallyOfCalls{}, nil
	if limit > 0 || c.lateTicks > 0 {
		c.byClient = map[*client]int{}
	}
}

// next returns the limit that follows the present one.
func (c *credit) next(limit float64, now time.Duration, refused bool) float64 {
	all, elapsed := &c.answered, max(now-c.began, time.Millisecond)
	newest := c.callsOfABusyClient() / elapsed.Seconds()
	c.rateOfAll += (float64(all.calls)/elapsed.Seconds() - c.rateOfAll) / ticksInRate
	if c.rate += (newest - c.rate) / ticksInRate; limit == 0 {
		// The ticks before did not tell the clients apart.
		c.rate = newest
	}
	switch {
	case all.calls == 0 && refused:
		return 1
	case all.calls == 0 && c.lateTicks > 0:
		return limit
	case all.timed == 0:
		return 2 * limit
	}
	wait := all.waited / time.Duration(all.timed)
	if c.base == 0 || wait < c.base || c.rateOfAll*wait.Seconds() <= fewCalls {
		c.base = wait
	}
	c.swing -= c.swing / ticksInSwing
	if limit == 0 {
		c.swing = max(c.swing, c.lastWait-wait)
	}
	c.lastWait = wait
	target := 2*(c.base+c.swing) + targetWait
	earned := max(c.rate*target.Seconds(), 1)
	if limit > 0 && wait > target*3/4 {
		// The queue fills whatever it is allowed, so a base that was judged too high would never be corrected.
		c.base -= c.base / 16
	}
	if wait > target {
		limit = c.whileLate(limit, earned, wait, now-elapsed)
	} else {
		c.lateTicks, c.lateLimit = 0, 0
	}
	switch {
	case refused:
		return max(min(earned, c.rate*wait.Seconds()/2), 1)
	case limit == 0 || wait > target:
		return limit
	case wait > target/2:
		return max(earned, limit+1)
	case limit > unusedCredit*earned:
		return 0
	default:
		return max(newest*target.Seconds(), limit*5/4+1)
	}
}

// whileLate tells a queue from a chain that has become slower, which a limit would only starve.
// A queue's wait grows until there is a limit, and falls with that limit.
func (c *credit) whileLate(limit, earned float64, wait, now time.Duration) float64 {
	// The first tick may have calls from before the change.
	if c.lateTicks++; c.lateTicks <= 2 || limit > 0 && wait > c.lateWait {
		c.lateWait = wait
	}
	c.lateLimit = max(c.lateLimit, limit)
	switch sinceLowered := now - c.loweredAt; {
	case limit == 0 && wait > c.lateWait*5/4:
		return earned
	case limit == 0:
		return 0
	case sinceLowered < wait:
		// These calls came before the limit fell.
		return min(earned, limit)
	case limit > max(c.lateLimit/2, 1) || wait < c.lateWait*3/4:
		return max(min(earned, limit*7/8), 1)
	case sinceLowered < 2*wait:
		// These waited behind calls that did.
		return limit
	}
	c.base = wait * 3 / 4
	return c.lateLimit
}

// callsOfABusyClient is a mean in which each client counts by its calls, so that quiet ones do not pull it down.
func (c *credit) callsOfABusyClient() float64 {
	if len(c.byClient) == 0 {
		return float64(c.answered.calls)
	}
	var calls, squares float64
	for _, n := range c.byClient {
		calls, squares = calls+float64(n), squares+float64(n)*float64(n)
	}
	return squares / calls
}

package rounds

import (
	"sync/atomic"
	"time"
)

// A write waits for about four rounds. A few callers who each wait for their answer would only be slowed by that,
// while many calls share what a round costs. So the period grows with the calls in progress. That cost is mostly a
// read and a write of each stream, so the period at which it stops growing follows the streams in use (journal/rounds.md).
const (
	// fullPeriodCalls is the calls in progress from which the period is full.
	fullPeriodCalls = 12
	periodPerStream = 8 * time.Microsecond
	leastFullPeriod = 300 * time.Microsecond
	longestPeriod   = 750 * time.Microsecond
	// A shorter period would gather too little to pay for the clock.
	shortestPeriod = 150 * time.Microsecond
	// paceMemory is about the time over which the calls are averaged.
	paceMemory = 10 * time.Millisecond
)

// pace follows the mean number of calls in progress.
type pace struct {
	at    time.Time
	calls float64
}

// next takes the calls that have been in progress since the last round. It returns
// the time until the next round, or zero if that is to begin with the next event.
func (p *pace) next(now time.Time, calls, streams int) time.Duration {
	weight := min(max(float64(now.Sub(p.at))/float64(paceMemory), 0), 1)
	// One burst must not set the pace for long.
	counted := float64(min(calls, 2*fullPeriodCalls))
	p.at, p.calls = now, p.calls+weight*(counted-p.calls)
	full := min(max(time.Duration(streams)*periodPerStream, leastFullPeriod), longestPeriod)
	if period := time.Duration(float64(full) * min(p.calls/fullPeriodCalls, 1)); period >= shortestPeriod {
		return period
	}
	return 0
}

// censusLasts is the time in which a stream must have had bytes to be in use.
const censusLasts = 100 * time.Millisecond

// census counts the streams in use.
type census struct {
	began time.Time
	// counting has the sockets that have had bytes since then, and counted is how many had in the span before.
	counting map[int32]struct{}
	counted  atomic.Int64
}

func (c *census) advance(now time.Time) {
	if now.Sub(c.began) >= censusLasts {
		c.counted.Store(int64(len(c.counting)))
		c.began, c.counting = now, make(map[int32]struct{}, len(c.counting))
	}
}

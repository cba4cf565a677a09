package rounds

import (
	"time"
)

// A write waits for about four rounds. A few callers who each wait for their answer would only be slowed
// by that, while many calls share what a round costs. So the period grows with the calls in progress (journal/rounds.md).
const (
	periodPerCall = 40 * time.Microsecond
	// A shorter period would gather too little to pay for the clock.
	shortestPeriod = 150 * time.Microsecond
	longestPeriod  = 500 * time.Microsecond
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
func (p *pace) next(now time.Time, calls int) time.Duration {
	weight := min(max(float64(now.Sub(p.at))/float64(paceMemory), 0), 1)
	// One burst must not set the pace for long.
	counted := min(float64(calls), 2*float64(longestPeriod/periodPerCall))
	p.at, p.calls = now, p.calls+weight*(counted-p.calls)
	if period := time.Duration(p.calls * float64(periodPerCall)); period >= shortestPeriod {
		return min(period, longestPeriod)
	}
	return 0
}

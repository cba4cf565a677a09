package rounds

import "time"

// A round costs about a read and a write of each stream in use, however few calls those carry. So the period
// is as long as the cores need for that many streams, and a quiet node with few streams has no clock.
// A write waits for about four rounds, which pays only if many calls share them. So the period
// is full only with so many calls in progress (journal/wide-clusters.md).
const (
	// periodPerStream is for one core. It is about twice what a stream's two packets cost.
	periodPerStream = 50 * time.Microsecond
	longestPeriod   = time.Millisecond
	// busyPeriod is the least for a busy node, whose steps and syncs gain from a clock however few streams it has (journal/two-rounds.md).
	busyPeriod = 600 * time.Microsecond
	// With several seats it is also the longest: those have their cores anyway, and lengthen a round as far as its tasks need (journal/pace-of-a-crowd.md).
	// That applies from so many cores in use. Its own cost would keep a node on two seats whose work fits on one.
	seatedPeriodFrom = 1.25
	// Behind a queue in the network, the period is half of what that adds to a round trip, up to latePeriod.
	// The rounds of a link's two ends add about one period themselves, which so cannot keep itself up.
	latePeriod = 10 * time.Millisecond
	// A shorter period would gather too little to pay for the clock.
	shortestPeriod = 150 * time.Microsecond
	// fullPeriodWeight is that of the calls in progress from which the period is full, and busyPeriodWeight the same for busyPeriod.
	fullPeriodWeight = 12 * CallWeight
	busyPeriodWeight = 18 * CallWeight
	// paceMemory is about the time over which the weight is averaged.
	paceMemory = 10 * time.Millisecond
)

// These are what a call in progress counts for. One whose caller waits counts for
// little: that caller makes no other call meanwhile, so a clock takes from its rate.
const (
	CallWeight        = 16
	AwaitedCallWeight = 1
)

// pace follows the mean weight of the calls in progress.
type pace struct {
	cores, seats int
	busy         bool
	listensTo    *census
	inUse        float64
	at           time.Time
	weight       float64
	delay        time.Duration
}

// next takes the weight of the calls that have been in progress since the last round. It
// returns the time until the next round, or zero if that is to begin with the next event.
func (p *pace) next(now time.Time, weight, streams int) time.Duration {
	if p.listensTo != nil {
		return periodOfListening(p.listensTo, p.cores)
	}
	part := min(max(float64(now.Sub(p.at))/float64(paceMemory), 0), 1)
	// One burst must not set the pace for long.
	counted := float64(min(weight, 2*fullPeriodWeight))
	p.at, p.weight = now, p.weight+part*(counted-p.weight)
	full := min(time.Duration(streams)*periodPerStream/time.Duration(max(p.cores, 1)), longestPeriod)
	if p.seats > 1 && p.inUse >= seatedPeriodFrom {
		full = min(full, busyPeriod)
	}
	full = max(full, min(p.delay/2-longestPeriod, latePeriod))
	period := time.Duration(float64(full) * min(p.weight/fullPeriodWeight, 1))
	if p.busy {
		period = max(period, time.Duration(float64(busyPeriod)*min(p.weight/busyPeriodWeight, 1)))
	}
	if period >= shortestPeriod {
		return period
	}
	return 0
}

package promises

import (
	"math"
	"slices"
)

// A span is a stretch of the history's clock.
type span struct{ from, to int64 }

// freezes says when the cluster was frozen. A command that failed may have reached some shards.
type freezes struct {
	surely   []span // from the return of a freeze to the call of any thaw
	possibly []span // from the call of any freeze to the return of a thaw
}

// freezesIn relies on the commands running one at a time.
func freezesIn(calls []*call) (f freezes) {
	const never = math.MaxInt64
	for _, c := range calls {
		if c.Kind != freezeCall {
			continue
		}
		sure, possible := span{c.End, never}, span{c.Start, never}
		for _, thaw := range calls {
			if thaw.Kind == thawCall && thaw.Start >= c.End {
				if sure.to = min(sure.to, thaw.Start); thaw.final() {
					possible.to = min(possible.to, thaw.End)
				}
			}
		}
		if f.possibly = append(f.possibly, possible); c.final() {
			f.surely = append(f.surely, sure)
		}
	}
	return f
}

// checkTurnedAway demands a freeze behind each answer that names one.
func (k *checker) checkTurnedAway(c *call) {
	overlaps := func(s span) bool { return s.from < c.End && c.Start < s.to }
	if c.Reply.Reason == frozen && (!c.hasID() || c.final() || !slices.ContainsFunc(k.possibly, overlaps)) {
		k.fail(promiseThaw, "%v", c)
	}
}

// checkFrozenID demands that an ID is not applied, refused or cancelled during a freeze.
func (k *checker) checkFrozenID(f *fate) {
	start := int64(math.MaxInt64)
	for _, c := range f.calls {
		// Only a Resolve or an Update cancels, and it may have done so whatever it reports.
		if f.reply.Reason == cancelled && c.Kind != commitCall || f.reply.Reason != cancelled && c.mayHaveRun() {
			start = min(start, c.Start)
		}
	}
	for _, s := range k.surely {
		if s.from < start && f.end < s.to {
			k.fail(promiseFreeze, "%v", f.calls)
		}
	}
}

// checkStandstill demands one state for the whole of a freeze, so that not even a write which was
// in doubt at its beginning lands in it. The events are placed, each as early as it can be.
func (k *checker) checkStandstill(events []*event) {
	for _, s := range k.surely {
		newest := &event{}
		for _, e := range events {
			if e.end < s.to && e.position > newest.position {
				newest = e
			}
		}
		for _, e := range events {
			before := e.position
			if e.commits {
				before--
			}
			if e.explains == nil && e.start > s.from && before < newest.position {
				k.fail(promiseFreeze, "%v\n  began after the freeze, and this ended before the thaw: %v", e, newest)
				break
			}
		}
	}
}

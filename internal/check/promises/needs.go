package promises

import (
	"maps"
	"slices"
	"time"
)

// overtime is how long a run may go on past its duration, for want of something that it needs.
const overtime = 5 * time.Minute

// workerNeeds is what a run must have to prove anything, and what the workers come upon by chance.
func workerNeeds(o *Options) []string {
	needs := []string{"commit APPLIED", "commit REFUSED", "commit CONFLICT", "commit replays",
		"update APPLIED", "read APPLIED", "answers by json", "answers by grpc", "answers by batch", "answers by stream", zippedAnswers}
	if o.Spans > 0 {
		needs = append(needs, "spanning commit APPLIED", "spanning commit REFUSED", "spanning commit CONFLICT", "spanning update APPLIED", "spanning read APPLIED", "moves between partitions")
	}
	if o.From == "" {
		needs = append(needs, "counts", "peeks with an outcome", "peeks with none")
	}
	if o.Large > 0 {
		needs = append(needs, "large APPLIED")
	}
	if o.Saves > 0 {
		needs = append(needs, "32 KiB or more APPLIED")
	}
	if o.Disk > 0 {
		needs = append(needs, "applied after "+diskFull)
	}
	return slices.Concat(needs, leaseNeeds(o), ownerNeeds(o), typeScriptNeeds(o))
}

// goesOn reports whether the calls, and the faults with them, must go on in a run whose duration ends at until.
// A slow machine gets few answers in that time.
func (l *workload) goesOn(until time.Time) bool {
	if late := time.Since(until); late < 0 || late > overtime {
		return late < 0
	}
	counts := l.tallyAll()
	lacking := slices.DeleteFunc(workerNeeds(l.options), func(need string) bool { return counts[need] > 0 })
	if len(lacking) > 0 {
		l.logf("going on, for want of %q", lacking)
	}
	return len(lacking) > 0
}

// tallyAll counts what the history has so far, apart from the feed.
func (h *history) tallyAll() map[string]int {
	counts := tally(h.all())
	tallySpans(counts, h.allSpanning())
	tallyNames(counts, slices.Concat(h.all(), h.allSpanning()))
	h.judged.mu.Lock()
	defer h.judged.mu.Unlock()
	maps.Copy(counts, h.judged.counts)
	return counts
}

package bench

import (
	"fmt"
	"time"
)

// usualLimit is the p99 by which a run at a given rate is judged.
const usualLimit = 10 * time.Millisecond

// goal is what a rate must keep to, if it is to hold.
type goal struct {
	Limit time.Duration `json:"limit_ns"`
	// CrossLimit takes its place for trades over several partitions.
	CrossLimit time.Duration `json:"cross_limit_ns,omitzero"`
	// BulkLimit is for logins and saves. Unless it is zero, Limit is for gets too, and the storage must stay level.
	BulkLimit time.Duration `json:"bulk_limit_ns"`
	// EveryWindow makes the limits apply to each window. That is fair only where no disk adds stalls of its own.
	EveryWindow bool `json:"every_window"`
}

func (w *Workload) goal(limit time.Duration) *goal {
	g := &goal{Limit: limit, CrossLimit: max(w.CrossP99, limit)}
	if w.Kestrel != nil {
		g.BulkLimit, g.EveryWindow = w.Kestrel.BulkP99, w.Kestrel.InMemory
	}
	return g
}

func (g *goal) limitOf(k kind) time.Duration {
	switch {
	case k == kindCross:
		return g.CrossLimit
	case (k == kindLogin || k == kindSave) && g.BulkLimit > 0:
		return g.BulkLimit
	}
	return g.Limit
}

// miss says in which way a measurement fell short, or returns "" if it did not.
// Only a full step is long enough to tell whether the storage stays level.
func (g *goal) miss(m *Measurement, full bool) string {
	main, calls := m.main()
	if calls.answered() == 0 {
		return fmt.Sprintf("%s: the p99 is above %v", kindNames[main], g.limitOf(main))
	}
	for k, name := range kindNames {
		if t := m.Tallies[name]; t != nil && (g.BulkLimit > 0 || kind(k) == main || kind(k) == kindCross) {
			if miss := g.missOf(kind(k), t); miss != "" {
				return name + ": " + miss
			}
		}
	}
	if !full || g.BulkLimit == 0 {
		return ""
	}
	switch storage := m.Storage.summary(); {
	case storage == nil || storage.Disk == nil:
		return "the nodes' metrics could not be read"
	case !storage.Disk.Level:
		return fmt.Sprintf("the databases grew by %.0f MB, and their compaction debt by %.0f MB", storage.Disk.DatabaseGrowthBytes/1e6, storage.Disk.DebtGrowthBytes/1e6)
	}
	return ""
}

// missOf is miss for one kind of call.
func (g *goal) missOf(k kind, t *tally) string {
	switch limit, p99 := g.limitOf(k), t.whole().quantile(0.99); {
	case k == kindWave:
		if p99 == forever {
			return "its saves may wait, but more than 1% failed"
		}
	case p99 > limit:
		return fmt.Sprintf("the p99 is above %v", limit)
	case g.EveryWindow && t.worstWindow(0.99) > limit:
		return fmt.Sprintf("the p99 is above %v in some %v", limit, windowLength)
	}
	return ""
}

// worstWindow returns the highest quantile that any window has.
func (t *tally) worstWindow(quantile float64) (worst time.Duration) {
	for i := range t.Windows {
		worst = max(worst, t.Windows[i].quantile(quantile))
	}
	return worst
}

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
	// BulkLimit is for logins and saves. Unless it is zero, Limit is for gets too, and the storage must stay level.
	BulkLimit time.Duration `json:"bulk_limit_ns"`
	// EveryWindow makes the limits apply to each window. That is fair only where no disk adds stalls of its own.
	EveryWindow bool `json:"every_window"`
}

func (w *Workload) goal(limit time.Duration) *goal {
	if w.Kestrel == nil {
		return &goal{Limit: limit}
	}
	return &goal{limit, w.Kestrel.BulkP99, w.Kestrel.InMemory}
}

// miss says in which way a measurement fell short, or returns "" if it did not.
// Only a full step is long enough to tell whether the storage stays level.
func (g *goal) miss(m *Measurement, full bool) string {
	if !m.holds(0.99, g.Limit) {
		main, _ := m.main()
		return fmt.Sprintf("%s: the p99 is above %v", kindNames[main], g.Limit)
	}
	if g.BulkLimit == 0 {
		return ""
	}
	for k, name := range kindNames {
		limit := g.Limit
		if kind(k) == kindLogin || kind(k) == kindSave {
			limit = g.BulkLimit
		}
		switch t := m.Tallies[name]; {
		case t == nil:
		case kind(k) == kindWave:
			if t.whole().quantile(0.99) == forever {
				return "wave: its saves may wait, but more than 1% failed"
			}
		case t.whole().quantile(0.99) > limit:
			return fmt.Sprintf("%s: the p99 is above %v", name, limit)
		case g.EveryWindow && t.worstWindow(0.99) > limit:
			return fmt.Sprintf("%s: the p99 is above %v in some %v", name, limit, windowLength)
		}
	}
	if !full {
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

// worstWindow returns the highest quantile that any window has.
func (t *tally) worstWindow(quantile float64) (worst time.Duration) {
	for i := range t.Windows {
		worst = max(worst, t.Windows[i].quantile(quantile))
	}
	return worst
}

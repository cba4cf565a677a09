package bench

import (
	"fmt"
	"time"
)

// goal is what a step of a search must keep to.
type goal struct {
	limit time.Duration
	// kestrel, if set, makes the limit hold in every window and for gets too, and adds its own.
	kestrel *Kestrel
}

// miss says in which way a measurement fell short, or returns "" if it did not.
// Only a full step is long enough to tell whether the storage stays level.
func (g goal) miss(m *Measurement, full bool) string {
	if !m.holds(0.99, g.limit) {
		main, _ := m.main()
		return fmt.Sprintf("%s: the p99 is above %v", kindNames[main], g.limit)
	}
	if g.kestrel == nil {
		return ""
	}
	for k, name := range kindNames {
		limit := g.limit
		if kind(k) == kindLogin || kind(k) == kindSave {
			limit = g.kestrel.BulkP99
		}
		if t := m.Tallies[name]; t != nil && t.worstWindow(0.99) > limit {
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

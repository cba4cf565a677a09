package cluster

import (
	"maps"
	"slices"
)

// Removals is what a folder keeps of the nodes that were removed. One that was off
// at the time does not know, and would stand in for a missing node in a rebuild.
type Removals struct {
	// Version is that of the first map that had this list. Of two lists, the later one counts.
	Version MapVersion `json:"version"`
	// LastRuns is sorted by name.
	LastRuns []Peer `json:"last_runs,omitempty"`
}

// After returns the removals once the node has had m, and whether they must be stored.
// An empty list is stored too, since it overrules one that names an earlier node of this node's name.
func (r Removals) After(m *Map) (Removals, bool) {
	next := Removals{Version: m.Version}
	for _, name := range slices.Sorted(maps.Keys(m.Removed)) {
		next.LastRuns = append(next.LastRuns, Peer{Node: name, Run: m.Removed[name]})
	}
	same := r.Version > 0 && r.Version.Generation() == m.Version.Generation() && slices.Equal(r.LastRuns, next.LastRuns)
	if same || m.Version < r.Version {
		return r, false
	}
	return next, true
}

// Continues reports whether r is of the folder that had this run. A rebuild knows
// no run of the nodes that it was told of, and any folder with copies may be theirs.
func (r *Registration) Continues(run RunID) bool {
	return slices.Contains(r.Runs, run) || run == 0 && r.HoldsCopies()
}

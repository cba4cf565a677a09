package cluster

import (
	"maps"
	"math"
	"slices"
)

// RemovedRuns has the last run of each node that was removed, by name and oldest first. A node that was off
// at the time does not know, and its folder could take the place of a missing node or of a namesake.
type RemovedRuns map[NodeName][]RunID

// With adds a name's runs, if there are any. It may change r, which may be nil.
func (r RemovedRuns) With(name NodeName, runs []RunID) RemovedRuns {
	if len(runs) == 0 {
		return r
	}
	if r == nil {
		r = RemovedRuns{}
	}
	r[name] = runs
	return r
}

// Names is sorted.
func (r RemovedRuns) Names() []NodeName { return slices.Sorted(maps.Keys(r)) }

// Removals is what a folder keeps of the nodes that were removed.
type Removals struct {
	// Version is that of the first map that had these runs. Of two folders, the later one counts.
	Version MapVersion  `json:"version"`
	Runs    RemovedRuns `json:"runs,omitempty"`
}

// BeforeAnyMap is the Removals.Version that a folder gets with its cluster's ID. It tells
// the folder from one of a release that kept no removals, and every map overrules it.
const BeforeAnyMap MapVersion = 1

// After returns the removals once the node has had m, and whether they must be stored.
// That there are none is stored too, since it overrules a folder that takes this node for a removed one.
func (r Removals) After(m *Map) (Removals, bool) {
	same := r.Version > BeforeAnyMap && r.Version.Generation() == m.Version.Generation() && maps.EqualFunc(r.Runs, m.RemovedRuns, slices.Equal)
	if same || m.Version < r.Version {
		return r, false
	}
	return Removals{Version: m.Version, Runs: m.RemovedRuns}, true
}

// EarlierRuns stands for the runs of all folders that joined the cluster before g. It is the last run of a node
// that g's rebuild was only told of, and that is removed before it has registered.
func (g Generation) EarlierRuns() RunID { return math.MaxUint64 - RunID(g) }

// LastRun is the highest ID that a run may draw. Those above it are the generations' EarlierRuns.
const LastRun RunID = math.MaxUint64 - math.MaxUint64/generationSpan - 1

// Continues reports whether r is of a folder that had one of these runs.
func (r *Registration) Continues(runs []RunID) bool {
	return slices.ContainsFunc(runs, func(run RunID) bool {
		if run > LastRun {
			return r.Binding.Cluster != "" && r.Joined < Generation(math.MaxUint64-run)
		}
		return slices.Contains(r.Runs, run)
	})
}

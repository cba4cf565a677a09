package plan

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// Release 0.4.0 and earlier forgot a removal once the name was used again. So a folder that
// has had no map from a later release must show that it is the one which the node went on with.

// mayBeRemoved reports whether r's folder may be that of an earlier node of n's name.
func (n *node) mayBeRemoved(r *cluster.Registration) bool {
	if r.Binding.Cluster == "" || r.Removals.Version > 0 || slices.Contains(r.Runs, n.Run) {
		return false
	}
	if roots := n.roots(); len(roots) > 0 && len(r.Runs) > 1 {
		return !r.Continues(roots) && !r.Continues(n.Runs)
	}
	// There are no runs to compare, as when a damaged log has made the folder forget them.
	return r.Address != n.Address
}

// roots returns what NodeRecord.Roots should be.
func (n *node) roots() []cluster.RunID {
	r := &n.record
	switch {
	case len(r.Roots) > 0 || len(n.Runs) == 0:
		return r.Roots
	case r.Run == 0 || r.Removed || n.hasDisk(r.Run):
		return []cluster.RunID{n.Runs[0]}
	}
	return []cluster.RunID{r.Run, n.Runs[0]}
}

package cluster

import "maps"

// Facts is what a node's folder keeps of the map, for a membership service that has lost its state.
// They are stored in one write, so that a folder never has some facts of a map without the others.
type Facts struct {
	// Racks is how many the cluster has, and Count is the number of shards, as Config has it.
	Racks, Count int
	Removals     Removals
	Addresses    Addresses
}

// After returns the facts with what m adds, and whether that is anything.
func (f Facts) After(m *Map) (Facts, bool) {
	removals, changed := f.Removals.After(m)
	next := Facts{Racks: CountRacks(maps.Values(m.Nodes), f.Racks), Count: m.Count(), Removals: removals, Addresses: f.Addresses.After(m)}
	return next, changed || next.Racks != f.Racks || next.Count != f.Count || !maps.Equal(next.Addresses, f.Addresses)
}

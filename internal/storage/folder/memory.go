package folder

import "example.com/catena/internal/base/protocol/cluster"

// This file has what the folder keeps for a membership service that has lost its state. No reader waits for the disk.

// Racks returns what StoreRacks last stored, or zero.
func (f *Folder) Racks() int { return f.stored.Load().Racks }

// StoreRacks notes how many racks the cluster has.
func (f *Folder) StoreRacks(racks int) error {
	return f.change(func(id *identity) { id.Racks = racks })
}

// Count returns what StoreCount last stored, or zero.
func (f *Folder) Count() int { return f.stored.Load().Count }

// StoreCount notes the number of shards, as cluster.Config has it.
func (f *Folder) StoreCount(count int) error {
	return f.change(func(id *identity) { id.Count = count })
}

// Layout returns what StoreLayout last stored, or zero.
func (f *Folder) Layout() cluster.Layout { return f.stored.Load().Layout }

// StoreLayout notes where the cluster's ranges are.
func (f *Folder) StoreLayout(layout cluster.Layout) error {
	return f.change(func(id *identity) { id.Layout = layout })
}

// Removed reports whether StoreRemoved was ever called.
func (f *Folder) Removed() bool { return f.stored.Load().Removed }

// StoreRemoved notes that the node was removed from its cluster.
func (f *Folder) StoreRemoved() error {
	return f.change(func(id *identity) { id.Removed = true })
}

// Removals returns what StoreRemovals last stored.
func (f *Folder) Removals() cluster.Removals { return f.stored.Load().Removals }

// StoreRemovals notes which nodes were removed.
func (f *Folder) StoreRemovals(r cluster.Removals) error {
	return f.change(func(id *identity) { id.Removals = r })
}

// Addresses returns what StoreAddresses last stored.
func (f *Folder) Addresses() cluster.Addresses { return f.stored.Load().Addresses }

// StoreAddresses notes where the cluster's nodes listen.
func (f *Folder) StoreAddresses(a cluster.Addresses) error {
	return f.change(func(id *identity) { id.Addresses = a })
}

// Origins returns those of the bindings that Bind has replaced.
func (f *Folder) Origins() cluster.Origins { return f.stored.Load().Origins }

// Joined returns the generation of the first binding.
func (f *Folder) Joined() cluster.Generation { return f.stored.Load().Joined }

func (f *Folder) change(edit func(*identity)) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	next := f.id
	edit(&next)
	return f.storeLocked(next)
}

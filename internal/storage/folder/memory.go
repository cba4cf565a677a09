package folder

import "example.com/catena/internal/base/protocol/cluster"

// This file has what the folder keeps for a membership service that has lost its state. No reader waits for the disk.

// Facts returns what StoreFacts last stored.
func (f *Folder) Facts() cluster.Facts {
	id := f.stored.Load()
	return cluster.Facts{Racks: id.Racks, Count: id.Count, Removals: id.Removals, Addresses: id.Addresses}
}

// StoreFacts notes all the facts, or none.
func (f *Folder) StoreFacts(facts cluster.Facts) error {
	return f.change(func(id *identity) {
		id.Racks, id.Count, id.Removals, id.Addresses = facts.Racks, facts.Count, facts.Removals, facts.Addresses
	})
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

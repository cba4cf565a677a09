package folder

// Removed reports whether StoreRemoved was ever called.
func (f *Folder) Removed() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.id.Removed
}

// StoreRemoved notes that the node was removed from its cluster, which a service that has lost its state cannot know.
func (f *Folder) StoreRemoved() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	next := f.id
	next.Removed = true
	return f.storeLocked(next)
}

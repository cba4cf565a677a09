package folder

// Racks returns what StoreRacks last stored, or zero. It does not wait for the disk.
func (f *Folder) Racks() int { return int(f.racks.Load()) }

// StoreRacks notes how many racks the cluster has.
func (f *Folder) StoreRacks(racks int) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	next := f.id
	next.Racks = racks
	return f.storeLocked(next)
}

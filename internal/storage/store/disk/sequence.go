package disk

import (
	"errors"
	"fmt"
	"slices"
)

// CheckSequence finds a manifest that has lost its second record. The first lists
// the tables, but only the second says which sequence numbers are in use. Without
// it scans would overlook those tables, and newer writes would sort below them.
// No Batch may be under way.
func (d *DB) CheckSequence() error {
	snapshot := d.db.NewSnapshot()
	next := d.db.Metrics().Snapshots.EarliestSeqNum
	levels, err := d.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= next {
			err = fmt.Errorf("table %s is newer than the end of the manifest: %w", table.FileNum, ErrCorrupt)
		}
	}
	return errors.Join(err, snapshot.Close())
}

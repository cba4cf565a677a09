package disk

import (
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// auditTries is how often an audit opens a database that keeps changing under it.
const auditTries = 5

// Audit returns the damage that the database's files have, or nil if it can prove none. open must Inspect
// the database's own folder. Flushes and merges change it meanwhile, so an error counts only if the same tables are in use after it.
func (d *DB) Audit(ctx context.Context, open func() error) error {
	for range auditTries {
		before := d.tableFiles()
		err := open()
		if IsCorrupt(err) {
			// A change is in the manifest before its tables are in use, and may have come after the listing of the folder. It can do that only once.
			err = open()
		}
		if !IsCorrupt(err) {
			break
		} else if slices.Equal(before, d.tableFiles()) {
			return err
		}
	}
	for _, path := range d.tableFiles() {
		if ctx.Err() != nil {
			break
		}
		if err := d.shared.Verify(path); IsCorrupt(err) && slices.Contains(d.tableFiles(), path) {
			return err
		}
	}
	return nil
}

// tableFiles lists the files of the tables that are in use, level by level.
func (d *DB) tableFiles() (paths []string) {
	levels, _ := d.db.SSTables() // only reading the tables' properties can fail
	for _, table := range slices.Concat(levels...) {
		paths = append(paths, d.shared.fs.PathJoin(d.dir, fmt.Sprintf("%s.sst", pebble.TableNum(table.BackingSSTNum))))
	}
	return paths
}

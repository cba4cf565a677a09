package durable

import "github.com/cockroachdb/pebble/v2/vfs"

// WriteOut gives the disk a file's bytes up to end, and waits until it has taken them. That does not make them durable.
func WriteOut(f vfs.File, end int64) error {
	// SyncTo waits only for what was given before it, unless it has to fall back on a whole sync.
	whole, err := f.SyncTo(end)
	if err == nil && !whole {
		_, err = f.SyncTo(end)
	}
	return err
}

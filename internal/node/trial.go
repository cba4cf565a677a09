package node

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tryDisk does what one round of the log does. The file's content means nothing.
func (n *node) tryDisk() error {
	fs := n.logFS.Unwrap()
	f, err := fs.OpenReadWrite(fs.PathJoin(n.Dir, "trial"), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(make([]byte, 16<<10), 0)
	return errors.Join(err, f.SyncData(), f.Close())
}

package node

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The trial's file is written and read only to time the disk. Its content means nothing.
const (
	trialFile = "trial"
	trialSize = 16 << 10
)

// tryDisk does what one round of the log does.
func (n *node) tryDisk() error {
	fs := n.logFS.Unwrap()
	f, err := fs.OpenReadWrite(fs.PathJoin(n.Dir, trialFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(make([]byte, trialSize), 0)
	return errors.Join(err, f.SyncData(), f.Close())
}

// tryRead does what a database does for a key that is in no cache. Only its time matters, which the meter takes.
func (n *node) tryRead() {
	f, err := n.storeFS.Open(n.storeFS.PathJoin(n.Dir, trialFile))
	if err != nil {
		return
	}
	defer f.Close()
	uncache(f)
	_, _ = f.ReadAt(make([]byte, trialSize), 0)
}

package durable

import "github.com/cockroachdb/pebble/v2/vfs"

// A file whose inode is unreadable is stuck. Until the file system is repaired,
// its name can be neither opened, renamed, removed nor given to another file.

// Stuck reports whether a change to these names has failed because one of them is stuck. Otherwise the same error means a failed disk.
func Stuck(fsys vfs.FS, err error, paths ...string) bool {
	for i := 0; i < len(paths) && Unreadable(err); i++ {
		if _, looked := fsys.Stat(paths[i]); Unreadable(looked) {
			return true
		}
	}
	return false
}

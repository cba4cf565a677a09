package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
)

// folder is where a log's files are. It never changes, so its methods need no lock.
type folder struct {
	fs  vfs.FS
	dir string
}

package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache asks for direct I/O, which saves the copy into the page cache.
// Where that is refused, the same writes are just as correct through the cache.
func bypassCache(f vfs.File) {
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT)
}

package wal

import (
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// inodeAt does not ask for the file's times. Once they have been read, Linux
// gives the next write a new one, and that round's sync has to write the inode too.
func inodeAt(fs vfs.FS, path string) (uint64, error) {
	if vfs.Root(fs) != vfs.Default {
		return inodeOf(fs.Stat(path))
	}
	var stat unix.Statx_t
	for {
		switch err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO, &stat); err {
		case nil:
			return stat.Ino, nil
		case unix.EINTR:
		case unix.ENOSYS, unix.EPERM:
			return 0, fmt.Errorf("a node needs Linux 4.11 or later, and no seccomp filter against statx: %w", err)
		default:
			return 0, &os.PathError{Op: "statx", Path: path, Err: err}
		}
	}
}

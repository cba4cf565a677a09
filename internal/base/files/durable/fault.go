package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
)

// What the error of a file operation means is decided here:
//
//   - RanOut: nothing is lost, and the operation may be repeated.
//   - Lost: that one file is damaged. It costs the copy of a shard that needs the file, and a temporary file costs nothing.
//   - Anything else, and every SyncFailure: the disk has failed, and the process stops.

// RanOut reports whether err is for want of space.
func RanOut(err error) bool {
	return !ofSync(err) && (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT))
}

// ErrCutShort says that a file ends before bytes that it is known to have had.
var ErrCutShort = errors.New("the file is cut short")

// Lost reports whether err says that a file is missing, cut short or unreadable. It must be that of a read, or of an opening.
func Lost(err error) bool {
	return !ofSync(err) && errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrCutShort) || Unreadable(err)
}

// errUnclean is Linux's EUCLEAN, which ext4 and XFS give for an inode or a map of blocks that makes no sense.
const errUnclean = syscall.Errno(117)

// Unreadable reports whether the error of a read, or of a look at a file's name, says that the disk cannot give
// those bytes or that inode back: a bad sector, or a check of the device or file system that fails.
func Unreadable(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return !ofSync(err) && (errno == syscall.EIO || errno == syscall.ENODATA || errno == syscall.EILSEQ || errno == syscall.EBADMSG || errno == errUnclean)
}

// Removed takes the error of a removal. It drops that of a file whose inode is unreadable: only a repair of the file system removes its name.
func Removed(err error) error {
	if Unreadable(err) {
		return nil
	}
	return err
}

// SyncFailure is the error of a sync. The kernel may have dropped what it could not write, and a
// second sync would succeed. So whatever its cause, it allows no other try.
type SyncFailure struct {
	Name  string
	Cause error
}

func (f SyncFailure) Error() string { return fmt.Sprintf("sync %s: %v", f.Name, f.Cause) }
func (f SyncFailure) Unwrap() error { return f.Cause }

func ofSync(err error) bool {
	_, is := errors.AsType[SyncFailure](err)
	return is
}

// Identify returns a file's inode, and how many names it has. A file system without inodes gives 0 and 1.
func Identify(info fs.FileInfo) (inode, links uint64) {
	stat, ok := info.Sys().(*syscall.Stat_t)
	if !ok {
		return 0, 1
	}
	return stat.Ino, uint64(stat.Nlink) //nolint:unconvert // its type depends on the platform
}

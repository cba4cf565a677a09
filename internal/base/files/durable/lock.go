package durable

import (
	"errors"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LockFolder keeps other processes out of a folder, by a lock on the named file in it. If that is stuck, it locks
// the folder itself instead. Whoever has the file also shares the folder's lock, so the two ways exclude each other.
func LockFolder(fsys vfs.FS, dir, name string) (io.Closer, error) {
	folder, err := fsys.OpenDir(dir)
	if err != nil {
		return nil, err
	}
	l, path := folderLock{folder: folder}, fsys.PathJoin(dir, name)
	switch file, locked := fsys.Lock(path); {
	case locked == nil:
		// A file system that cannot lock a folder has only the first way.
		if l.file = file; errors.Is(l.flock(syscall.LOCK_SH), syscall.EWOULDBLOCK) {
			err = syscall.EWOULDBLOCK
		}
	case !Stuck(fsys, locked, path) || l.flock(syscall.LOCK_EX) != nil:
		err = locked
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

type folderLock struct {
	folder vfs.File
	// file is nil if it is stuck.
	file io.Closer
}

func (l folderLock) flock(how int) error {
	if l.folder.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	return syscall.Flock(int(l.folder.Fd()), how|syscall.LOCK_NB)
}

func (l folderLock) Close() (err error) {
	// A child that is being started has a copy of the descriptor, which would keep the lock.
	_ = l.flock(syscall.LOCK_UN)
	if l.file != nil {
		err = l.file.Close()
	}
	return errors.Join(err, l.folder.Close())
}

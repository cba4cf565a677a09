package handles

import (
	"container/list"
	"errors"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// table is a vfs.File for reading, whose real file comes and goes.
type table struct {
	fs      *FS
	name    string
	options []vfs.OpenOption
	used    atomic.Bool
	// offset is where Read continues.
	offset int64

	// mu is held shared while file is used. Whoever holds the file system's mutex may only try for it.
	mu     sync.RWMutex
	file   vfs.File
	closed bool
	// place is in the file system's list, and guarded by its mutex.
	place *list.Element
}

func (t *table) use(do func(vfs.File) error) error {
	if !t.used.Load() {
		t.used.Store(true)
	}
	t.mu.RLock()
	if t.file != nil {
		defer t.mu.RUnlock()
		return do(t.file)
	}
	t.mu.RUnlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.openLocked(); err != nil {
		return err
	}
	return do(t.file)
}

func (t *table) openLocked() error {
	switch {
	case t.closed:
		return os.ErrClosed
	case t.file != nil:
		return nil
	}
	t.fs.makeRoom()
	file, err := t.fs.FS.Open(t.name, t.options...)
	if err != nil {
		return err
	}
	t.fs.mu.Lock()
	defer t.fs.mu.Unlock()
	t.file, t.place = file, t.fs.open.PushBack(t)
	return nil
}

// detachLocked needs both mutexes. It returns the file for the caller to close.
func (t *table) detachLocked() vfs.File {
	file := t.file
	t.fs.open.Remove(t.place)
	t.file, t.place = nil, nil
	return file
}

func (t *table) Close() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
	if t.file == nil {
		return nil
	}
	t.fs.mu.Lock()
	file := t.detachLocked()
	t.fs.mu.Unlock()
	return file.Close()
}

func (t *table) ReadAt(p []byte, offset int64) (n int, err error) {
	err = t.use(func(f vfs.File) error {
		n, err = f.ReadAt(p, offset)
		return err
	})
	return n, err
}

func (t *table) Read(p []byte) (int, error) {
	n, err := t.ReadAt(p, t.offset)
	t.offset += int64(n)
	return n, err
}

func (t *table) Stat() (info vfs.FileInfo, err error) {
	err = t.use(func(f vfs.File) error {
		info, err = f.Stat()
		return err
	})
	return info, err
}

func (t *table) Prefetch(offset, length int64) error {
	return t.use(func(f vfs.File) error { return f.Prefetch(offset, length) })
}

func (t *table) Sync() error     { return t.use(vfs.File.Sync) }
func (t *table) SyncData() error { return t.use(vfs.File.SyncData) }

func (*table) Fd() uintptr                        { return vfs.InvalidFd }
func (*table) Write([]byte) (int, error)          { return 0, errors.ErrUnsupported }
func (*table) WriteAt([]byte, int64) (int, error) { return 0, errors.ErrUnsupported }
func (*table) Preallocate(int64, int64) error     { return errors.ErrUnsupported }
func (*table) SyncTo(int64) (bool, error)         { return false, errors.ErrUnsupported }

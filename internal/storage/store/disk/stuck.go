package disk

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
)

// BlameStuck returns the file system for all that changes names in a shard's folder. A stuck file that is to
// be removed stays, and costs nothing. Any other call that meets one reports corruption, which costs its database.
func BlameStuck(fs vfs.FS) vfs.FS { return stuckFS{fs} }

type stuckFS struct{ vfs.FS }

func (s stuckFS) Unwrap() vfs.FS { return s.FS }

func (s stuckFS) blame(err error, paths ...string) error {
	if durable.Stuck(s.FS, err, paths...) {
		return blameLost(err)
	}
	return err
}

func (s stuckFS) Remove(path string) error {
	if err := s.FS.Remove(path); !durable.Stuck(s.FS, err, path) {
		return err
	}
	return nil
}

func (s stuckFS) RemoveAll(path string) error { return durable.Removed(s.FS.RemoveAll(path)) }

func (s stuckFS) Stat(path string) (vfs.FileInfo, error) {
	info, err := s.FS.Stat(path)
	return info, blameUnreadable(err)
}

func (s stuckFS) Lock(path string) (io.Closer, error) {
	held, err := s.FS.Lock(path)
	return held, blameUnreadable(err)
}

func (s stuckFS) Link(from, to string) error { return blameUnreadable(s.FS.Link(from, to)) }

func (s stuckFS) Rename(from, to string) error { return s.blame(s.FS.Rename(from, to), from, to) }

func (s stuckFS) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := s.FS.Create(path, c)
	return f, s.blame(err, path)
}

func (s stuckFS) OpenReadWrite(path string, c vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := s.FS.OpenReadWrite(path, c, options...)
	return f, s.blame(err, path)
}

func blameUnreadable(err error) error {
	if durable.Unreadable(err) {
		return blameLost(err)
	}
	return err
}

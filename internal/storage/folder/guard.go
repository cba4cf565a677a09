package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/gather"
)

// Guard is the real file system for a node. Once it holds a folder, it adds
// nothing to one that has been removed, moved or emptied. The node takes a moment to
// notice that and stop, and a start would refuse what it had made anew meanwhile.
type Guard struct {
	vfs.FS
	held atomic.Pointer[Folder]
}

// NewGuard returns a guard that holds no folder yet.
func NewGuard() *Guard { return &Guard{FS: vfs.Default} }

// Hold begins to guard f.
func (g *Guard) Hold(f *Folder) { g.held.Store(f) }

// Unwrap implements vfs.FS.
func (g *Guard) Unwrap() vfs.FS { return g.FS }

// checkInPlace goes by the log, without which the node stops anyway.
// Its error is not that of a missing file, which would pass for damage to one database.
func (g *Guard) checkInPlace() error {
	if f := g.held.Load(); f != nil {
		if _, err := g.Stat(f.LogDir()); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s is in use, but it or its folder has been removed, moved or replaced", f.LogDir())
		}
	}
	return nil
}

// MkdirAll checks before each level, since the folder may be moved between two.
func (g *Guard) MkdirAll(dir string, perm os.FileMode) error {
	dir = filepath.Clean(dir)
	if _, err := g.Stat(dir); errors.Is(err, fs.ErrNotExist) && filepath.Dir(dir) != dir {
		if err := g.MkdirAll(filepath.Dir(dir), perm); err != nil {
			return err
		}
	}
	if g.isDir(dir) {
		return nil
	}
	if err := g.checkInPlace(); err != nil {
		return err
	}
	// Another goroutine may have made it.
	if err := os.Mkdir(dir, perm); err != nil && !g.isDir(dir) {
		return err
	}
	return nil
}

func (g *Guard) isDir(path string) bool {
	info, err := g.Stat(path)
	return err == nil && info.IsDir()
}

// checkFile is for a file that may be new. One further down needs a folder, which MkdirAll has checked.
func (g *Guard) checkFile(path string) error {
	if f := g.held.Load(); f != nil && filepath.Dir(path) == filepath.Clean(f.dir) {
		return g.checkInPlace()
	}
	return nil
}

// Create implements vfs.FS.
func (g *Guard) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	if err := g.checkFile(path); err != nil {
		return nil, err
	}
	return g.FS.Create(path, c)
}

// OpenReadWrite implements vfs.FS. The file is a gather.Writer.
func (g *Guard) OpenReadWrite(path string, c vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if err := g.checkFile(path); err != nil {
		return nil, err
	}
	f, err := g.FS.OpenReadWrite(path, c, options...)
	if err != nil {
		return nil, err
	}
	return gather.File{File: f, Path: path}, nil
}

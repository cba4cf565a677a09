package disk

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errImageGone = errors.New("the database of the image has been closed")

// Image is a checkpoint that writes nothing to the disk, not even a name. Its small files are in memory, and its
// tables are the database's own, which are not removed before Discard. It is of no use once the database is closed.
type Image struct {
	// Names are those of its files, which it opens as if they were in the database's folder.
	Names []string
	// Size is their bytes, and Memory the part of that which is in memory.
	Size, Memory int64

	fs     *imageFS
	dir    string
	tables []string
}

// Image makes one.
func (d *DB) Image() (_ *Image, err error) {
	fs := d.images
	i := &Image{fs: fs, dir: fs.PathJoin(imagesDir, fmt.Sprint(fs.count.Add(1)))}
	fs.making.Store(i.dir, i)
	defer fs.making.Delete(i.dir)
	if err = d.Checkpoint(i.dir); err == nil {
		err = i.listSmallFiles()
	}
	if err != nil {
		return nil, errors.Join(err, i.Discard())
	}
	return i, nil
}

func (i *Image) listSmallFiles() error {
	names, err := i.fs.memory.List(i.dir)
	for _, name := range names {
		info, err := i.fs.memory.Stat(i.PathJoin(i.dir, name))
		if err != nil {
			return err
		}
		i.Names, i.Memory = append(i.Names, name), i.Memory+info.Size()
	}
	i.Size += i.Memory
	return err
}

// PathJoin is that of the database's file system.
func (i *Image) PathJoin(parts ...string) string { return i.fs.PathJoin(parts...) }

// Open opens one of its files. What is read of a table counts only if its Close returns no error.
func (i *Image) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if !HoldsData(path) {
		return i.fs.memory.Open(i.PathJoin(i.dir, i.fs.PathBase(path)))
	}
	f, err := i.fs.unchecked.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return keptTable{f, i.fs}, nil
}

// keptTable may be written over as soon as its database is closed, and another table may get its name.
type keptTable struct {
	vfs.File
	fs *imageFS
}

func (t keptTable) Close() error {
	if err := t.File.Close(); err != nil || !t.fs.closed.Load() {
		return err
	}
	return errImageGone
}

// Discard frees its memory, and the tables that the database has given up meanwhile.
func (i *Image) Discard() error {
	fs, err := i.fs, i.fs.memory.RemoveAll(i.dir)
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, path := range i.tables {
		if k := fs.kept[path]; k != nil {
			if k.images--; k.images == 0 {
				err = errors.Join(err, fs.letGoLocked(path))
			}
		}
	}
	i.tables = nil
	return err
}

// imagesDir cannot be the name of a real folder.
const imagesDir = "\x00images"

// imageFS has Pebble make an image when it makes a checkpoint in imagesDir.
type imageFS struct {
	vfs.FS
	// unchecked reads tables in any pieces.
	unchecked vfs.FS
	memory    *vfs.MemFS
	count     atomic.Uint64
	// making has each *Image by its folder.
	making sync.Map
	closed atomic.Bool
	// removed is the bytes of the tables that only images need.
	removed atomic.Int64

	// mu is held while such a table is removed, so none is after close.
	mu   sync.Mutex
	kept map[string]*keeping
}

type keeping struct {
	size    int64
	images  int
	removed bool
}

func newImageFS(fs, unchecked vfs.FS) *imageFS {
	f := &imageFS{FS: fs, unchecked: unchecked, memory: vfs.NewMem(), kept: map[string]*keeping{}}
	_ = f.memory.MkdirAll(imagesDir, 0o700) // nothing can be in its way
	return f
}

func (f *imageFS) of(path string) vfs.FS {
	if strings.HasPrefix(path, imagesDir) {
		return f.memory
	}
	return f.FS
}

func (f *imageFS) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return f.of(path).Create(path, c)
}

func (f *imageFS) MkdirAll(dir string, perm os.FileMode) error { return f.of(dir).MkdirAll(dir, perm) }
func (f *imageFS) OpenDir(dir string) (vfs.File, error)        { return f.of(dir).OpenDir(dir) }
func (f *imageFS) List(dir string) ([]string, error)           { return f.of(dir).List(dir) }
func (f *imageFS) Stat(path string) (vfs.FileInfo, error)      { return f.of(path).Stat(path) }
func (f *imageFS) RemoveAll(path string) error                 { return f.of(path).RemoveAll(path) }

func (f *imageFS) Link(from, to string) error {
	making, isImage := f.making.Load(f.PathDir(to))
	if !isImage {
		return f.FS.Link(from, to)
	}
	// Given an error, Pebble would copy the table instead. Whoever opens the table meets it again.
	info, err := f.FS.Stat(from)
	f.mu.Lock()
	defer f.mu.Unlock()
	k := f.kept[from]
	if k == nil {
		k = new(keeping)
		if f.kept[from] = k; err == nil {
			k.size = info.Size()
		}
	}
	k.images++
	i := making.(*Image)
	i.Names, i.tables, i.Size = append(i.Names, f.PathBase(to)), append(i.tables, from), i.Size+k.size
	return nil
}

func (f *imageFS) Remove(path string) error {
	f.mu.Lock()
	k := f.kept[path]
	if k != nil && !k.removed {
		k.removed = true
		f.removed.Add(k.size)
	}
	if f.mu.Unlock(); k != nil {
		return nil
	}
	return f.of(path).Remove(path)
}

func (f *imageFS) letGoLocked(path string) error {
	k := f.kept[path]
	if delete(f.kept, path); !k.removed {
		return nil
	}
	f.removed.Add(-k.size)
	return f.FS.Remove(path)
}

// close follows the closing of the database.
func (f *imageFS) close() {
	f.closed.Store(true)
	f.mu.Lock()
	defer f.mu.Unlock()
	for path := range f.kept {
		_ = f.letGoLocked(path) // Pebble removes it when it next opens
	}
}

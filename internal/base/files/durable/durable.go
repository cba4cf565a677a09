// Package durable holds file operations whose effect survives a power loss
// once they have returned.
package durable

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TempSuffix ends the name of the file that an interrupted ReplaceFile leaves behind.
const TempSuffix = ".tmp"

// SyncDir makes the creations, renames and removals in dir durable.
func SyncDir(fsys vfs.FS, dir string) error {
	d, err := fsys.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// MakeDir creates dir and its missing parents. It also syncs the deepest one
// that exists, which an interrupted call may have created.
func MakeDir(fsys vfs.FS, dir string) error {
	parent := fsys.PathDir(fsys.PathJoin(dir))
	_, err := fsys.Stat(dir)
	if errors.Is(err, fs.ErrNotExist) && parent != dir {
		if err = MakeDir(fsys, parent); err == nil {
			err = fsys.MkdirAll(dir, 0o750)
		}
	}
	if err != nil {
		return err
	}
	// A parent that this user may not read was not made here.
	if err := SyncDir(fsys, parent); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

// ReadFile returns a file's content.
func ReadFile(fsys vfs.FS, path string) ([]byte, error) {
	f, err := fsys.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(f)
	return data, errors.Join(err, f.Close())
}

// ReplaceFile gives path the content data, which it may overwrite. A crash
// leaves the old content or the new.
func ReplaceFile(fsys vfs.FS, path string, data []byte) error {
	f, err := fsys.Create(path+TempSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = f.Write(data); err == nil {
		err = f.Sync()
	}
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	if err := fsys.Rename(path+TempSuffix, path); err != nil {
		return err
	}
	return SyncDir(fsys, fsys.PathDir(path))
}

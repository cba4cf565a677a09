package durable

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A file whose inode is unreadable is stuck. Until the file system is repaired,
// its name can be neither opened, renamed, removed nor given to another file.

// Stuck reports whether a change to these names has failed because one of them is stuck. Otherwise the same error means a failed disk.
func Stuck(fsys vfs.FS, err error, paths ...string) bool {
	for i := 0; i < len(paths) && Unreadable(err); i++ {
		if _, looked := fsys.Stat(paths[i]); Unreadable(looked) {
			return true
		}
	}
	return false
}

// detourSuffix ends the name under which a FixedFile lies while its own is stuck.
const detourSuffix = ".detour"

// FixedFile is a small file with a fixed name, which a server cannot do without. If that name is stuck, the content takes a detour.
// A detour that exists is always the newer of the two, since a stuck file may become readable again.
type FixedFile struct {
	FS   vfs.FS
	Path string
}

// Read returns what Replace was last given.
func (f FixedFile) Read() ([]byte, error) {
	data, err := ReadFile(f.FS, f.Path+detourSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return ReadFile(f.FS, f.Path)
	}
	return data, err
}

// Replace is ReplaceFile, and returns where the content is now. It ends a detour as soon as it can.
func (f FixedFile) Replace(data []byte) (path string, _ error) {
	detour := f.Path + detourSuffix
	if _, err := f.FS.Stat(detour); errors.Is(err, fs.ErrNotExist) {
		// A write may overwrite what it is given.
		if err := ReplaceFile(f.FS, f.Path, slices.Clone(data)); !Stuck(f.FS, err, f.Path, f.Path+TempSuffix) {
			return f.Path, err
		}
	} else if err != nil && !Unreadable(err) {
		return "", err
	}
	if err := ReplaceFile(f.FS, detour, data); err != nil {
		return "", err
	}
	if err := f.FS.Rename(detour, f.Path); Stuck(f.FS, err, f.Path) {
		return detour, nil
	} else if err != nil {
		return "", err
	}
	return f.Path, SyncDir(f.FS, f.FS.PathDir(f.Path))
}

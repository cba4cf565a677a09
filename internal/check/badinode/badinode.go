// Package badinode stands for a file system in which one file's inode fails its checksum. Only tests import it.
package badinode

import (
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Of returns the real file system, but every call fails that has to look up the file which is now at path, wherever its folder goes.
func Of(t testing.TB, path string) vfs.FS {
	t.Helper()
	// While the file is open, no other gets its inode.
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = file.Close() })
	inode, err := file.Stat()
	if err != nil {
		t.Fatal(err)
	}
	lookUp := func(op errorfs.Op) error {
		if info, err := os.Stat(op.Path); err == nil && os.SameFile(info, inode) {
			return &os.PathError{Op: "look up", Path: op.Path, Err: syscall.EBADMSG}
		}
		return nil
	}
	return targetsToo{errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(lookUp)), lookUp}
}

// targetsToo also looks up the name that a rename replaces, which errorfs does not.
type targetsToo struct {
	vfs.FS
	lookUp func(errorfs.Op) error
}

func (f targetsToo) Rename(from, to string) error {
	if err := f.lookUp(errorfs.Op{Path: to}); err != nil {
		return err
	}
	return f.FS.Rename(from, to)
}

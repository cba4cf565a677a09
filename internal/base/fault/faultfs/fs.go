//go:build faults

package faultfs

import (
	"log"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/fault/sized"
)

// Wrap returns the file system through which a node reaches its data folder dir.
func Wrap(fs vfs.FS, dir string) vfs.FS {
	if fault.Current() == nil {
		return fs
	}
	limits := func() (size, taken int64) {
		s := fault.Current()
		return s.DiskSize, s.DiskTaken
	}
	d := newDisk(&sized.Disk{FS: fs, Dir: dir, Limits: limits}, dir)
	if d.undo != nil {
		go d.awaitPowerOff()
	}
	return d
}

type disk struct {
	vfs.FS
	databases string   // the prefix of every database file's name
	undo      *undoLog // nil unless the process is volatile
}

func newDisk(fs vfs.FS, dir string) *disk {
	d := &disk{FS: fs, databases: filepath.Join(dir, "shards") + string(filepath.Separator)}
	if fault.Current().Volatile {
		d.undo = newUndoLog(filepath.Clean(dir) + ".removed")
	}
	return d
}

func (d *disk) awaitPowerOff() {
	s := fault.Current()
	for ; !s.PowerOff; s = fault.Current() {
		<-s.Changed
	}
	writes, names, err := d.undo.powerOff(s.TearSeed)
	// The process's own log has a queue, which would die with it.
	direct := log.New(os.Stderr, "", log.LstdFlags)
	if err != nil {
		direct.Fatalf("power off: %v", err)
	}
	direct.Printf("power off: undid %d unsynced writes and %d changes of names", writes, names)
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
}

type access int

const (
	reads access = iota
	writes
	grows // writes, and needs new space
)

// admit waits out a stall, and returns the error that the access must fail with.
func (d *disk) admit(name string, a access) error {
	s := fault.Current()
	for s.StallDisk || s.StallDatabase && a != reads && strings.HasPrefix(name, d.databases) {
		<-s.Changed
		s = fault.Current()
	}
	switch {
	case s.DiskBroken && a != reads:
		return &os.PathError{Op: "write", Path: name, Err: syscall.EIO}
	case s.DiskFull && a == grows:
		return &os.PathError{Op: "write", Path: name, Err: syscall.ENOSPC}
	}
	return nil
}

// bind runs op, which gives name a new file, and logs how to undo that.
func (d *disk) bind(name string, a access, op func() error) error {
	if err := d.admit(name, a); err != nil {
		return err
	}
	if d.undo == nil {
		return op()
	}
	return d.undo.bind(name, op)
}

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var f vfs.File
	err := d.bind(name, grows, func() (err error) {
		f, err = d.FS.Create(name, category)
		return err
	})
	return d.opened(f, name, err)
}

func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	var f vfs.File
	open := func() (err error) {
		f, err = d.FS.OpenReadWrite(name, category, opts...)
		return err
	}
	_, err := d.Stat(name)
	if err == nil {
		err = open()
	} else {
		err = d.bind(name, grows, open)
	}
	return d.opened(f, name, err)
}

func (d *disk) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(oldname, newname); err != nil {
		return nil, err
	}
	return d.OpenReadWrite(newname, category)
}

func (d *disk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	_ = d.admit(name, reads)
	f, err := d.FS.Open(name, opts...)
	return d.opened(f, name, err)
}

func (d *disk) OpenDir(name string) (vfs.File, error) {
	_ = d.admit(name, reads)
	f, err := d.FS.OpenDir(name)
	return d.opened(f, name, err)
}

func (d *disk) Link(oldname, newname string) error {
	return d.bind(newname, grows, func() error { return d.FS.Link(oldname, newname) })
}

func (d *disk) MkdirAll(dir string, perm os.FileMode) error {
	missing := "" // the outermost directory to be made
	for p := dir; p != missing; p = filepath.Dir(p) {
		if _, err := d.Stat(p); err == nil {
			break
		}
		missing = p
	}
	if missing == "" {
		return d.FS.MkdirAll(dir, perm)
	}
	return d.bind(missing, grows, func() error { return d.FS.MkdirAll(dir, perm) })
}

func (d *disk) Rename(oldname, newname string) error {
	if err := d.admit(newname, writes); err != nil {
		return err
	}
	if d.undo == nil {
		return d.FS.Rename(oldname, newname)
	}
	return d.undo.rename(oldname, newname)
}

func (d *disk) Remove(name string) error {
	if err := d.admit(name, writes); err != nil {
		return err
	}
	if d.undo == nil {
		return d.FS.Remove(name)
	}
	if children, _ := d.FS.List(name); len(children) > 0 {
		return &os.PathError{Op: "remove", Path: name, Err: syscall.ENOTEMPTY}
	}
	return d.undo.remove(name)
}

func (d *disk) RemoveAll(name string) error {
	if err := d.admit(name, writes); err != nil {
		return err
	}
	if d.undo == nil {
		return d.FS.RemoveAll(name)
	}
	if err := d.undo.remove(name); !os.IsNotExist(err) {
		return err
	}
	return nil
}

// Truncate shortens a file, which is durable once that file is synced.
func (d *disk) Truncate(name string, size int64) error {
	if err := d.admit(name, writes); err != nil {
		return err
	}
	if d.undo == nil {
		return os.Truncate(name, size)
	}
	n, err := d.undo.open(name)
	if err != nil {
		return err
	}
	defer d.undo.close(n)
	info, err := n.handle.Stat()
	if err != nil {
		return err
	}
	_, err = d.undo.write(n, size, int(info.Size()-size), func() (int, error) { return 0, n.handle.Truncate(size) })
	return err
}

func (d *disk) List(dir string) ([]string, error) {
	_ = d.admit(dir, reads)
	return d.FS.List(dir)
}

func (d *disk) Stat(name string) (vfs.FileInfo, error) {
	_ = d.admit(name, reads)
	return d.FS.Stat(name)
}

func (d *disk) Unwrap() vfs.FS { return d.FS }

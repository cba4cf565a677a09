//go:build faults

package faultfs

import (
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/files/gather"
)

type file struct {
	vfs.File
	disk   *disk
	name   string
	offset int64  // of the next Read or Write
	inode  *inode // nil for a directory, and unless the process is volatile
}

func (d *disk) opened(raw vfs.File, name string, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	f := &file{File: raw, disk: d, name: name}
	if d.undo != nil {
		if f.inode, err = d.undo.open(name); err != nil {
			return nil, errors.Join(err, raw.Close())
		}
	}
	return f, nil
}

func (f *file) Close() error {
	if f.inode != nil {
		f.disk.undo.close(f.inode)
		f.inode = nil
	}
	return f.File.Close()
}

func (f *file) Read(p []byte) (int, error) {
	if err := f.admitRead(f.offset, len(p)); err != nil {
		return 0, err
	}
	n, err := f.File.Read(p)
	f.offset += int64(n)
	return n, err
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.admitRead(offset, len(p)); err != nil {
		return 0, err
	}
	return f.File.ReadAt(p, offset)
}

func (f *file) admitRead(offset int64, length int) error {
	time.Sleep(fault.Current().ReadDelay)
	_ = f.disk.admit(f.name, reads)
	bad := fault.Current().BadBlock
	if bad.Inode == 0 || offset >= bad.Offset+4096 || offset+int64(length) <= bad.Offset {
		return nil
	}
	info, err := f.Stat()
	if err == nil && info.Sys().(*syscall.Stat_t).Ino == bad.Inode {
		return &os.PathError{Op: "read", Path: f.name, Err: syscall.EIO}
	}
	return err
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.write(f.offset, len(p), func() (int, error) { return f.File.Write(p) })
	f.offset += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	return f.write(offset, len(p), func() (int, error) { return f.File.WriteAt(p, offset) })
}

// WritePartsAt implements gather.Writer.
func (f *file) WritePartsAt(parts [][]byte, offset int64) error {
	size := gather.Size(parts)
	_, err := f.write(offset, size, func() (int, error) { return size, gather.WriteAt(f.File, parts, offset) })
	return err
}

func (f *file) write(offset int64, length int, op func() (int, error)) (int, error) {
	a := writes
	if fault.Current().DiskFull {
		if info, err := f.Stat(); err != nil || offset+int64(length) > info.Size() {
			a = grows
		}
	}
	if err := f.disk.admit(f.name, a); err != nil {
		return 0, err
	}
	if f.inode == nil {
		return op()
	}
	return f.disk.undo.write(f.inode, offset, length, op)
}

func (f *file) Preallocate(offset, length int64) error {
	if err := f.disk.admit(f.name, grows); err != nil {
		return err
	}
	return f.File.Preallocate(offset, length)
}

func (f *file) Sync() error     { return f.sync(f.File.Sync) }
func (f *file) SyncData() error { return f.sync(f.File.SyncData) }

func (f *file) sync(op func() error) error {
	time.Sleep(fault.Current().SyncDelay)
	if err := f.disk.admit(f.name, writes); err != nil {
		return err
	}
	switch undo := f.disk.undo; {
	case undo == nil:
		return op()
	case f.inode == nil:
		return undo.syncNames(op)
	default:
		return undo.syncData(f.inode, op)
	}
}

// SyncTo promises nothing, so it makes nothing safe from a loss of power.
func (f *file) SyncTo(length int64) (bool, error) {
	if err := f.disk.admit(f.name, writes); err != nil {
		return false, err
	}
	_, err := f.File.SyncTo(length)
	return false, err
}

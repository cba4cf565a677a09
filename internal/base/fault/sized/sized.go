// Package sized makes a real folder behave like a small disk of its own, which a test can fill without harm.
package sized

import (
	"io/fs"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/diskuse"
	"example.com/catena/internal/base/files/gather"
)

// Disk fails whatever would take its folder past its size.
type Disk struct {
	vfs.FS
	Dir string
	// Limits returns the disk's size, and how much of it other programs have taken. With a size of zero it is the real disk.
	Limits func() (size, taken int64)

	mu sync.Mutex
	// used is at least what the folder takes, once it has been measured.
	used     int64
	measured bool
}

// GetDiskUsage implements vfs.FS.
func (d *Disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	size, taken := d.Limits()
	if size == 0 {
		return d.FS.GetDiskUsage(path)
	}
	used := min(diskuse.Allocated(d.Dir)+taken, size)
	return vfs.DiskUsage{TotalBytes: uint64(size), UsedBytes: uint64(used), AvailBytes: uint64(size - used)}, nil
}

// grow runs an operation that adds so many bytes, if they fit.
func (d *Disk) grow(name string, bytes int64, op func() error) error {
	size, taken := d.Limits()
	if size == 0 || bytes <= 0 {
		return op()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.measured || d.used+bytes > size-taken {
		d.used, d.measured = diskuse.Allocated(d.Dir), true
	}
	if d.used+bytes > size-taken {
		return &fs.PathError{Op: "write", Path: name, Err: syscall.ENOSPC}
	}
	d.used += bytes
	return op()
}

// Create implements vfs.FS.
func (d *Disk) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, c)
	return d.opened(f, name, err)
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(name string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, c, opts...)
	return d.opened(f, name, err)
}

// Unwrap implements vfs.FS.
func (d *Disk) Unwrap() vfs.FS { return d.FS }

func (d *Disk) opened(f vfs.File, name string, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &file{File: f, disk: d, name: name}, nil
}

type file struct {
	vfs.File
	disk   *Disk
	name   string
	offset int64 // of the next Write
}

// extend runs an operation after which the file has blocks up to end.
func (f *file) extend(end int64, op func() error) error {
	if size, _ := f.disk.Limits(); size == 0 {
		return op()
	}
	var stat syscall.Stat_t
	if err := syscall.Fstat(int(f.Fd()), &stat); err != nil {
		return err
	}
	const blockSize = 512
	return f.disk.grow(f.name, end-stat.Blocks*blockSize, op)
}

func (f *file) Write(p []byte) (n int, err error) {
	err = f.extend(f.offset+int64(len(p)), func() (err error) {
		n, err = f.File.Write(p)
		return err
	})
	f.offset += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.extend(offset+int64(len(p)), func() (err error) {
		n, err = f.File.WriteAt(p, offset)
		return err
	})
	return n, err
}

// WritePartsAt implements gather.Writer.
func (f *file) WritePartsAt(parts [][]byte, offset int64) error {
	return f.extend(offset+int64(gather.Size(parts)), func() error { return gather.WriteAt(f.File, parts, offset) })
}

func (f *file) Preallocate(offset, length int64) error {
	return f.extend(offset+length, func() error { return f.File.Preallocate(offset, length) })
}

package sized

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/diskuse"
)

// WithRoot is a Disk with a share for root, as ext4 has. While that is overdrawn, no block that is freed can be had again.
type WithRoot struct {
	*Disk
	Overdrawn atomic.Bool
}

// NewWithRoot returns a disk that has size bytes for others than root.
func NewWithRoot(fs vfs.FS, dir string, size int64) *WithRoot {
	d := &WithRoot{}
	d.Disk = &Disk{FS: fs, Dir: dir, Limits: func() (_, taken int64) {
		if d.Overdrawn.Load() {
			return size, size
		}
		return size, 0
	}}
	return d
}

// GetDiskUsage implements vfs.FS.
func (d *WithRoot) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := d.Disk.GetDiskUsage(path)
	usage.TotalBytes += usage.TotalBytes / 8
	usage.UsedBytes = uint64(diskuse.Allocated(d.Dir))
	return usage, err
}

package space

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
)

type endlessDisk struct {
	vfs.FS
	size uint64
}

func (d endlessDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: d.size, AvailBytes: d.size}, nil
}

func TestADiskWithoutEndHasRoom(t *testing.T) {
	for _, size := range []uint64{0, 1 << 63, math.MaxUint64} {
		r := newRig(t)
		r.FS = endlessDisk{vfs.Default, size}
		if d := r.look(); d.State != cluster.DiskOK || d.Room < 1<<40 || d.Size < d.Room {
			t.Errorf("a disk that reports %d bytes is %+v", size, d)
		}
	}
}

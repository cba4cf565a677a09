package replica

import (
	"context"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/storage/space"
	"example.com/catena/internal/storage/store"
)

const testDiskSize = 1 << 40

// imaginedDisk has the free space that a test says, and keeps the reserve in memory.
type imaginedDisk struct {
	vfs.FS
	node *testNode
}

func (d imaginedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: testDiskSize, AvailBytes: uint64(testDiskSize - d.node.taken.Load())}, nil
}

// account tells the replicas nothing, so a test calls Measured itself.
func (n *testNode) account(ctx context.Context) *space.Account {
	a := space.New(ctx, space.Options{FS: imaginedDisk{vfs.NewMem(), n}, Dir: "node", IsTable: store.IsTable, Logger: slog.New(slog.DiscardHandler)})
	n.rig.must(a.Start(space.Books{
		Survey: func() space.Survey { return space.Survey{} }, Unwritten: func() int64 { return 0 }, Measured: func(*cluster.Disk) {},
	}))
	return a
}

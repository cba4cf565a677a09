package membership

import (
	"context"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/group"
	"example.com/catena/internal/storage/space"
)

// snapshotAfter bounds the log that a restart replays. A start writes that log
// anew, so it must also stay well below the reserve.
const snapshotAfter = 8 << 20

// folder is a member's open folder. Writes through files can use its reserve.
type folder struct {
	*group.Group
	files vfs.FS
}

// openGroup opens the member's folder, and keeps a reserve in it until ctx ends.
// A write that finds the disk full takes from that, and then waits for space.
func openGroup(ctx context.Context, o *Options, disk vfs.FS, hears func(asked []cluster.NodeName) group.Hearing, logger *slog.Logger) (*folder, error) {
	// No write to a Raft log can be put off, so none counts as a table's.
	account := space.New(ctx, space.Options{FS: disk, Dir: o.Dir, IsTable: func(string) bool { return false }, LongestLog: 2 * snapshotAfter, Logger: logger})
	g, err := group.Open(group.Options{
		Name: o.Name, Dir: o.Dir, Address: o.Advertise, Peers: o.Peers, Settings: o.settings(), FirstLevel: o.FirstLevel,
		SnapshotAfter: snapshotAfter, FS: account.Files(), Network: &o.Network, Logger: logger, Hears: hears,
		OutOfSpace: func() bool { return account.Disk().State == cluster.DiskExhausted },
	})
	if err != nil {
		return nil, err
	}
	// A member has no databases, and nothing that it could refuse for want of room.
	err = account.Start(space.Books{
		Survey:    func() space.Survey { return space.Survey{} },
		Unwritten: func() int64 { return 0 },
		Measured:  func(*cluster.Disk) {},
	})
	if err != nil {
		g.Close()
		return nil, err
	}
	return &folder{g, account.Files()}, nil
}

package room

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/fault/sized"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/wal"
	"example.com/catena/internal/storage/space"
	"example.com/catena/internal/storage/store/engine"
)

// The pieces of this disk's reserve are smaller than a usual first segment.
func TestALogOpensOnASmallDiskThatRootHasFilled(t *testing.T) {
	r, dir := &rig{T: t}, t.TempDir()
	disk := sized.NewWithRoot(vfs.Default, dir, 240*mib)
	ctx, cancel := context.WithTimeout(t.Context(), patience/4)
	defer cancel()
	account := space.New(ctx, space.Options{FS: disk, Dir: dir, IsTable: engine.IsTable, Logger: slog.New(slog.DiscardHandler)})
	r.must(account.Start(space.Books{
		Survey: func() space.Survey { return space.Survey{} }, Unwritten: func() int64 { return 0 }, Measured: func(*cluster.Disk) {},
	}))
	pool, err := rounds.Start(1)
	r.must(err)
	defer pool.Close()
	for range 2 {
		log, err := wal.Open(wal.Options{
			FS: account.Files(), Dir: filepath.Join(dir, "log"), Rounds: pool, Fatal: func(err error) { t.Error(err) },
			SizeCap: 32 * mib, FlushAfter: 16 * mib, FirstSegment: space.PieceSize(account.Disk().Size),
		})
		r.must(err)
		r.must(log.Close())
		disk.Overdrawn.Store(true)
	}
}

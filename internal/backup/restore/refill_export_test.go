package restore

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/record"
)

// PendingIn returns the holds and decisions of a backup.
func PendingIn(ctx context.Context, o format.Options) (*cross.Table, error) {
	r, err := control.BeginReading(ctx, o)
	if err != nil {
		return nil, err
	}
	table := new(cross.Table)
	for i := range r.Manifest.Shards {
		for _, piece := range r.Manifest.PiecesOf(cluster.ShardID(i)) {
			err = errors.Join(err, r.EachRow(ctx, piece, new(atomic.Int64), func(row *record.Row, _ []byte) error {
				switch row.Kind {
				case record.HoldRow:
					return table.LoadHold(row.Value.Bytes)
				case record.DecisionRow:
					return table.LoadDecision(row.Value.Bytes)
				}
				return nil
			}))
		}
	}
	return table, err
}

// InterruptRefill stops one from an archive once the backup is loaded, and returns the path of that backup's manifest.
func InterruptRefill(t *testing.T, c *control.Cluster, dir string) string {
	a, err := format.OpenArchive(t.Context(), format.Options{Parallel: 2, Progress: io.Discard, Target: target.Folder(dir)})
	succeed(t, err)
	r, to, err := beginReplay(t.Context(), c, a.Options, a)
	succeed(t, err)
	succeed(t, r.takeUp(t.Context(), to))
	succeed(t, r.loadBase(t.Context()))
	return target.Path(r.Target, format.ManifestFile)
}

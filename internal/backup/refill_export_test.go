package backup

import (
	"context"
	"errors"
	"sync/atomic"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store"
)

// PendingIn returns the holds and decisions of a backup.
func PendingIn(ctx context.Context, o Options) (*cross.Table, error) {
	r, err := beginReading(ctx, o)
	if err != nil {
		return nil, err
	}
	table := new(cross.Table)
	for i := range r.manifest.Shards {
		for _, piece := range r.manifest.PiecesOf(cluster.ShardID(i)) {
			err = errors.Join(err, r.eachRow(ctx, piece, new(atomic.Int64), func(row *store.Row, _ []byte) error {
				switch row.Kind {
				case store.HoldRow:
					return table.LoadHold(row.Value.Bytes)
				case store.DecisionRow:
					return table.LoadDecision(row.Value.Bytes)
				}
				return nil
			}))
		}
	}
	return table, err
}

// CheckRowsForLevel0 checks a backup as if its manifest asked for no level.
func CheckRowsForLevel0(ctx context.Context, o Options) error {
	r, err := beginReading(ctx, o)
	if err != nil {
		return err
	}
	r.manifest.Level = 0
	return r.checkLevel(ctx, 0)
}

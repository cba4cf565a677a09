package store

import (
	"crypto/sha256"
	"time"

	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/txn"
)

// The copy of a partition brings the effects of expiring IDs that the shard may not know. It leaves a stand-in for each ID,
// so that none runs again. That is a tombstone which counts only where the shard has no verdict.

// StandIn returns the row for an expiring ID.
func StandIn(partition, id []byte, window time.Duration) txn.Write {
	return txn.Write{Key: standInName(partition, id), Value: standInAt(ids.TimeOf(id), window)}
}

// StandInBefore returns the row for all the expiring IDs before the edge of the source's window, which no longer knew them.
func StandInBefore(partition []byte, edge ids.Millis, window time.Duration) txn.Write {
	return txn.Write{Key: standInName(partition, nil), Value: standInAt(edge-1, window)}
}

// standInMark follows the bytes of a tombstone.
const standInMark = 1

func standInAt(at ids.Millis, window time.Duration) wire.Value {
	v := tombstoneAt(at, window)
	v.Bytes = append(v.Bytes, standInMark)
	return v
}

// IsStandIn reports whether the row of a named ID with this value is one.
func IsStandIn(v *wire.Value) bool { return copiedIn(v) != 0 }

// copiedIn returns the first time past the IDs of a stand-in, or zero for any other row.
func copiedIn(v *wire.Value) ids.Millis {
	if at, rest := timeOfTombstone(v); len(rest) > 0 {
		return at + 1
	}
	return 0
}

func standInName(partition, id []byte) []byte {
	return new(sha256.Sum256(append(wire.AppendBytes([]byte("copied ID"), partition), id...)))[:]
}

// standInNames returns the rows that may stand in for a request's ID. Most calls have none to read.
func (m *meta) standInNames(r *request) [][]byte {
	if len(r.Name) > 0 || ids.TimeOf(r.Expiring[:]) >= m.copied {
		return nil
	}
	return [][]byte{standInName(r.Partition, r.Expiring[:]), standInName(r.Partition, nil)}
}

func (v *view) wantStandIn(r *request) {
	for _, name := range v.shard.overlay.meta.standInNames(r) {
		v.want(spaceNamed, name, true)
	}
}

// hasStandIn is for a request whose ID has no verdict.
func (x *execution) hasStandIn(r *request) (bool, error) {
	for _, name := range x.overlay.meta.standInNames(r) {
		var row wire.Value
		if err := x.view.get(new(x.view.partition.Key(spaceNamed, name)), true, &row); err != nil || ids.TimeOf(r.Expiring[:]) < copiedIn(&row) {
			return err == nil, err
		}
	}
	return false, nil
}

// passStandIn goes with the end of a row, and covers tombstones too. The ID would outlast
// either where the window's edge stands still, as in an idle shard, or where the window is longer.
func (x *execution) passStandIn(row *wire.Value) {
	horizon := x.overlay.meta.horizon
	if at, _ := timeOfTombstone(row); IsTombstone(row) && horizon.Edge <= at {
		horizon.Edge = at + 1
		x.logAs(&newHorizon{horizon}, 0)
	}
}

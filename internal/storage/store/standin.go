package store

import (
	"crypto/sha256"
	"time"

	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/txn"
)

// The copy or import of a partition brings the effects of expiring IDs that the shard may not know. It leaves a stand-in for
// each ID, so that none runs again. So does the check after a loss. That is a tombstone which never counts over an applied outcome of the shard's own.

// StandIn returns the row for an expiring ID that has this verdict in the source.
func StandIn(partition, id, verdict []byte, window time.Duration) txn.Write {
	mark := mayHaveApplied
	if !IsApplied(verdict) {
		mark = notApplied
	}
	return txn.Write{Key: standInName(partition, id), Value: standInAt(ids.TimeOf(id), window, mark, id)}
}

// StandInBefore returns the row for all the expiring IDs before the edge of the source's window, which no longer knew them.
func StandInBefore(partition []byte, edge ids.Millis, window time.Duration) txn.Write {
	return txn.Write{Key: standInName(partition, nil), Value: standInAt(edge-1, window, mayHaveApplied, nil)}
}

// standInMark follows the bytes of a tombstone. After it comes the ID, unless the row is for many or from release 0.7.0.
type standInMark byte

// The numbers are stored.
const (
	mayHaveApplied standInMark = iota + 1
	notApplied
)

func standInAt(at ids.Millis, window time.Duration, mark standInMark, id []byte) wire.Value {
	v := tombstoneAt(at, window)
	v.Bytes = append(append(v.Bytes, byte(mark)), id...)
	return v
}

// standInParts returns zero values for any other row.
func standInParts(v *wire.Value) (_ standInMark, id []byte) {
	if _, rest := timeOfTombstone(v); len(rest) > 0 {
		return standInMark(rest[0]), rest[1:]
	}
	return 0, nil
}

// barsMore reports whether a row is a stand-in that must replace the present one of its name.
func barsMore(row, present *wire.Value) bool {
	mark, _ := standInParts(row)
	presentMark, _ := standInParts(present)
	return copiedIn(row) > copiedIn(present) || copiedIn(row) == copiedIn(present) && mark < presentMark
}

// renamedStandIn returns its name in the row's partition. One that lacks its ID must stand for all up to its time.
func (r *Row) renamedStandIn() *Row {
	_, id := standInParts(&r.Value)
	return &Row{r.Kind, r.Partition, standInName(r.Partition, id), r.Value}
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
func (r *request) standInNames(m *meta) [][]byte {
	if len(r.Name) > 0 || ids.TimeOf(r.Expiring[:]) >= m.copied {
		return nil
	}
	return [][]byte{standInName(r.Partition, r.Expiring[:]), standInName(r.Partition, nil)}
}

func (v *view) wantStandIn(r *request) {
	for _, name := range r.standInNames(&v.shard.overlay.meta) {
		v.want(spaceNamed, name, true)
	}
}

// hasStandIn is for a request whose ID has no applied outcome. A refusal counts unless the commit may have applied in the source.
func (x *execution) hasStandIn(r *request, refused bool) (bool, error) {
	for _, name := range r.standInNames(&x.overlay.meta) {
		var row wire.Value
		if err := x.view.get(new(x.view.partition.Key(spaceNamed, name)), true, &row); err != nil {
			return false, err
		}
		if mark, _ := standInParts(&row); ids.TimeOf(r.Expiring[:]) < copiedIn(&row) && (!refused || mark == mayHaveApplied) {
			return true, nil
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

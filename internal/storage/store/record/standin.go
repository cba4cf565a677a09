package record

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
	mark := MayHaveApplied
	if !IsApplied(verdict) {
		mark = notApplied
	}
	return txn.Write{Key: StandInName(partition, id), Value: standInAt(ids.TimeOf(id), window, mark, id)}
}

// StandInBefore returns the row for all the expiring IDs before the edge of the source's window, which no longer knew them.
func StandInBefore(partition []byte, edge ids.Millis, window time.Duration) txn.Write {
	return txn.Write{Key: StandInName(partition, nil), Value: standInAt(edge-1, window, MayHaveApplied, nil)}
}

// standInMark follows the bytes of a tombstone. After it comes the ID, unless the row is for many or from release 0.7.0.
type standInMark byte

// The numbers are stored.
const (
	MayHaveApplied standInMark = iota + 1
	notApplied
)

func standInAt(at ids.Millis, window time.Duration, mark standInMark, id []byte) wire.Value {
	v := tombstoneAt(at, window)
	v.Bytes = append(append(v.Bytes, byte(mark)), id...)
	return v
}

// StandInParts returns zero values for any other row.
func StandInParts(v *wire.Value) (_ standInMark, id []byte) {
	if _, rest := TimeOfTombstone(v); len(rest) > 0 {
		return standInMark(rest[0]), rest[1:]
	}
	return 0, nil
}

// BarsMore reports whether a row is a stand-in that must replace the present one of its name.
func BarsMore(row, present *wire.Value) bool {
	mark, _ := StandInParts(row)
	presentMark, _ := StandInParts(present)
	return CopiedIn(row) > CopiedIn(present) || CopiedIn(row) == CopiedIn(present) && mark < presentMark
}

// renamedStandIn returns its name in the row's partition. One that lacks its ID must stand for all up to its time.
func (r *Row) renamedStandIn() *Row {
	_, id := StandInParts(&r.Value)
	return &Row{r.Kind, r.Partition, StandInName(r.Partition, id), r.Value}
}

// IsStandIn reports whether the row of a named ID with this value is one.
func IsStandIn(v *wire.Value) bool { return CopiedIn(v) != 0 }

// CopiedIn returns the first time past the IDs of a stand-in, or zero for any other row.
func CopiedIn(v *wire.Value) ids.Millis {
	if at, rest := TimeOfTombstone(v); len(rest) > 0 {
		return at + 1
	}
	return 0
}

// StandInName returns that of the row for an expiring ID, or with nil for all IDs before a time.
func StandInName(partition, id []byte) []byte {
	return new(sha256.Sum256(append(wire.AppendBytes([]byte("copied ID"), partition), id...)))[:]
}

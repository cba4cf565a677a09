package record

import (
	"crypto/sha256"
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/txn"
)

// The copy or import of a partition brings the effects of expiring IDs that the shard may not know. It leaves a marker for
// each ID, so that none runs again. So does the check after a loss. That is a tombstone which never counts over an applied outcome of the shard's own.

// Marker returns the row for an expiring ID that has this verdict in the source.
func Marker(partition, id, verdict []byte, window time.Duration) txn.Write {
	kind := MayHaveApplied
	if !IsApplied(verdict) {
		kind = notApplied
	}
	return txn.Write{Key: MarkerName(partition, id), Value: markerAt(ids.TimeOf(id), window, kind, id)}
}

// MarkerBefore returns the row for all the expiring IDs before the edge of the source's window, which no longer knew them.
func MarkerBefore(partition []byte, edge ids.Millis, window time.Duration) txn.Write {
	return txn.Write{Key: MarkerName(partition, nil), Value: markerAt(edge-1, window, MayHaveApplied, nil)}
}

// markerKind follows the bytes of a tombstone. After it comes the ID, unless the row is for many or from release 0.7.0.
type markerKind byte

// The numbers are stored.
const (
	MayHaveApplied markerKind = iota + 1
	notApplied
)

func markerAt(at ids.Millis, window time.Duration, kind markerKind, id []byte) wire.Value {
	v := tombstoneAt(at, window)
	v.Bytes = append(append(v.Bytes, byte(kind)), id...)
	return v
}

// MarkerParts returns zero values for any other row.
func MarkerParts(v *wire.Value) (_ markerKind, id []byte) {
	if _, rest := TimeOfTombstone(v); len(rest) > 0 {
		return markerKind(rest[0]), rest[1:]
	}
	return 0, nil
}

// BarsMore reports whether a row is a marker that must replace the present one of its name.
func BarsMore(row, present *wire.Value) bool {
	kind, _ := MarkerParts(row)
	presentKind, _ := MarkerParts(present)
	return CopiedIn(row) > CopiedIn(present) || CopiedIn(row) == CopiedIn(present) && kind < presentKind
}

// renamedMarker returns its name in the row's partition. One that lacks its ID must stand for all up to its time.
func (r *Row) renamedMarker() *Row {
	_, id := MarkerParts(&r.Value)
	return &Row{r.Kind, r.Partition, MarkerName(r.Partition, id), r.Value}
}

// IsMarker reports whether the row of a named ID with this value is one.
func IsMarker(v *wire.Value) bool { return CopiedIn(v) != 0 }

// CopiedIn returns the first time past the IDs of a marker, or zero for any other row.
func CopiedIn(v *wire.Value) ids.Millis {
	if at, rest := TimeOfTombstone(v); len(rest) > 0 {
		return at + 1
	}
	return 0
}

// MarkerName returns that of the row for an expiring ID, or with nil for all IDs before a time.
func MarkerName(partition, id []byte) []byte {
	return new(sha256.Sum256(append(wire.AppendBytes([]byte("copied ID"), partition), id...)))[:]
}

package record

import (
	"bytes"
	"crypto/sha256"
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/txn"
)

// The verdict of an expiring ID can be neither changed nor removed. So the restore of a partition leaves a tombstone for
// each whose commit it has undone, and the ID no longer answers that it was applied. Like a remnant, that is a row among the named IDs.

// tombstoneSlack is for how long a tombstone outlasts its ID's window.
const tombstoneSlack = ids.Millis(time.Hour / time.Millisecond)

// tombstoneVerdict is one that no call leaves.
var tombstoneVerdict = AppendVerdict(nil, &wire.Request{Kind: wire.KindUpdate}, &wire.Outcome{Status: wire.TooOld, Reason: wire.ReasonCancelled})

// IsTombstone reports whether the row of a named ID with this value is one, or a marker.
func IsTombstone(v *wire.Value) bool { return bytes.HasPrefix(v.Bytes, tombstoneVerdict) }

// IsTombstone reports whether the row is a tombstone or a marker.
func (r *Row) IsTombstone() bool { return r.Kind == NamedIDRow && IsTombstone(&r.Value) }

// Undoable reports whether a verdict is that of a commit which the restore of its partition can undo as a whole.
func Undoable(verdict []byte) bool { return IsApplied(verdict) && GuestsIn(verdict) == nil }

// IsApplied reports whether a verdict is that of an applied commit.
func IsApplied(verdict []byte) bool {
	return WellFormed(verdict) && wire.Status(OutcomeIn(verdict)[0]) == wire.Applied
}

// Tombstone returns the row for an expiring ID.
func Tombstone(partition, id []byte, window time.Duration) txn.Write {
	return txn.Write{Key: TombstoneName(partition, id), Value: tombstoneAt(ids.TimeOf(id), window)}
}

func tombstoneAt(at ids.Millis, window time.Duration) wire.Value {
	return wire.Value{Kind: wire.Bytes, Bytes: appendUvarints(bytes.Clone(tombstoneVerdict), uint64(at)), Deadline: wire.Deadline(tombstoneEnd(at, window))}
}

// ForWindow returns a row among the named IDs as a cluster with this window must keep it.
// The end of a tombstone or marker takes the whole shard's edge past its ID, so it must not come inside that window.
func ForWindow(row wire.Value, window time.Duration) wire.Value {
	if at, _ := TimeOfTombstone(&row); IsTombstone(&row) {
		row.Deadline = max(row.Deadline, wire.Deadline(tombstoneEnd(at, window)))
	}
	return row
}

// TimeOfTombstone returns that of its ID, and the bytes after that. Any other row has neither.
func TimeOfTombstone(v *wire.Value) (ids.Millis, []byte) {
	if !IsTombstone(v) {
		return 0, nil
	}
	d := wire.NewDecoder(v.Bytes[len(tombstoneVerdict):])
	return decodeMillis(&d), d.Rest()
}

// TombstoneName returns that of the row for an expiring ID.
func TombstoneName(partition, id []byte) []byte {
	return new(sha256.Sum256(append(wire.AppendBytes([]byte("undone ID"), partition), id...)))[:]
}

func tombstoneEnd(at ids.Millis, window time.Duration) ids.Millis {
	return at + ids.Millis(window.Milliseconds()) + tombstoneSlack
}

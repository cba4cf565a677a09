package record

import (
	"bytes"
	"cmp"
	"crypto/sha256"

	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
)

// A named ID that ends or is erased leaves a mark, which turns away the calls with that name that may have begun while it was known.
// It is a row among the named IDs, so moves, backups, exports and the sweep treat it as one. It has only a hash of the name, and no outcome.
//
// A mark that goes raises the shard's earliest call, which then stands for it. That stops no undated call, so the mark of one stays for good.

// markVerdict is one that no call leaves under a named ID. A mark of level 1 has nothing else, and any other its times.
var markVerdict = AppendVerdict(nil, &wire.Request{Kind: wire.KindResolve}, &wire.Outcome{Status: wire.TooOld})

// IsMark reports whether the row of a named ID with this value is a mark.
func IsMark(v *wire.Value) bool { return MarkIn(v) != ids.Mark{} }

// IsMark reports whether the row is the mark of an ID that has ended.
func (r *Row) IsMark() bool { return r.Kind == NamedIDRow && IsMark(&r.Value) }

// LevelOfID returns the least level at which every head heeds a row among the named IDs.
func LevelOfID(v *wire.Value) release.Level {
	if IsTombstone(v) || IsTimedFence(v) || IsMark(v) && len(v.Bytes) > len(markVerdict) {
		return release.Level2
	} else if WellFormed(v.Bytes) && StampIn(v.Bytes) != (ids.Stamp{}) {
		return release.Level1
	}
	return release.Level0
}

// MarkIn returns the zero value for a row that is no mark.
func MarkIn(v *wire.Value) ids.Mark {
	rest, is := bytes.CutPrefix(v.Bytes, markVerdict)
	if !is {
		return ids.Mark{}
	} else if len(rest) == 0 {
		return ids.Erasure(ids.Millis(v.Deadline) - ids.MarkLife)
	}
	d := wire.NewDecoder(rest)
	if fence := (ids.Fence{Gone: decodeMillis(&d), From: decodeMillis(&d)}); d.Err() == nil && !d.More() {
		return ids.Mark{Fence: fence, Until: cmp.Or(ids.Millis(v.Deadline), ids.Never)}
	}
	return ids.Mark{}
}

// MarkValue returns the row that stores a mark.
func MarkValue(m ids.Mark) wire.Value {
	v := wire.Value{Kind: wire.Bytes, Bytes: appendUvarints(bytes.Clone(markVerdict), uint64(m.Gone), uint64(m.From))}
	if m.Until != ids.Never {
		v.Deadline = wire.Deadline(m.Until)
	}
	return v
}

// EarliestIn returns the least that meta.earliest must be in a shard that is given this mark. One with an end may be dropped on its way.
func EarliestIn(v *wire.Value) ids.Millis {
	if m := MarkIn(v); m.IsErasure() || m.Until != ids.Never {
		return m.Passes()
	}
	return 0
}

// EarliestCallRow returns the mark of every ID in a partition. It takes a shard's earliest call to whichever shard adopts it.
func EarliestCallRow(partition []byte, earliest ids.Millis) *Row {
	return &Row{NamedIDRow, partition, MarkName(nil), MarkValueAt(ids.Erasure(earliest), release.Level1)}
}

// noName is that of a mark which no call looks for.
var noName = new(sha256.Sum256([]byte("the mark of no ID")))[:]

// BareEarliestCallRow returns the mark of no ID. It is enough where the marks of the last hour go along.
func BareEarliestCallRow(partition []byte, earliest ids.Millis) *Row {
	row := EarliestCallRow(partition, earliest)
	row.Name = noName
	return row
}

// Renamed returns what stands for a row among the named IDs, which has been given another partition's name.
// A mark of level 1 cannot be found there, and does not tell its ID, so it becomes that of all.
func (r *Row) Renamed() *Row {
	if bytes.Equal(r.Value.Bytes, markVerdict) && !bytes.Equal(r.Name, noName) {
		return EarliestCallRow(r.Partition, EarliestIn(&r.Value))
	} else if IsStandIn(&r.Value) {
		return r.renamedStandIn()
	}
	return r
}

// MarkName returns that of the row which has the mark of a named ID.
// It leaves out the partition, so that a mark holds after an import under another name.
func MarkName(name []byte) []byte {
	return new(sha256.Sum256(append([]byte("the mark of an ID"), name...)))[:]
}

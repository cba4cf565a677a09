package record

import (
	"bytes"
	"cmp"
	"crypto/sha256"

	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
)

// A named ID that ends or is erased leaves a remnant, which turns away the calls with that name that may have begun while it was known.
// It is a row among the named IDs, so moves, backups, exports and the sweep treat it as one. It has only a hash of the name, and no outcome.
//
// A remnant that goes raises the shard's earliest call, which then stands for it. That stops no undated call, so the remnant of one stays for good.

// remnantVerdict is one that no call leaves under a named ID. A remnant of level 1 has nothing else, and any other its times.
var remnantVerdict = AppendVerdict(nil, &wire.Request{Kind: wire.KindResolve}, &wire.Outcome{Status: wire.TooOld})

// IsRemnant reports whether the row of a named ID with this value is a remnant.
func IsRemnant(v *wire.Value) bool { return RemnantIn(v) != ids.Remnant{} }

// IsRemnant reports whether the row is the remnant of an ID that has ended.
func (r *Row) IsRemnant() bool { return r.Kind == NamedIDRow && IsRemnant(&r.Value) }

// LevelOfID returns the least level at which every head heeds a row among the named IDs.
func LevelOfID(v *wire.Value) release.Level {
	if IsTombstone(v) || IsTimedFence(v) || IsRemnant(v) && len(v.Bytes) > len(remnantVerdict) {
		return release.Level2
	} else if WellFormed(v.Bytes) && StampIn(v.Bytes) != (ids.Stamp{}) {
		return release.Level1
	}
	return release.Level0
}

// RemnantIn returns the zero value for a row that is no remnant.
func RemnantIn(v *wire.Value) ids.Remnant {
	rest, is := bytes.CutPrefix(v.Bytes, remnantVerdict)
	if !is {
		return ids.Remnant{}
	} else if len(rest) == 0 {
		return ids.Erasure(ids.Millis(v.Deadline) - ids.RemnantLife)
	}
	d := wire.NewDecoder(rest)
	m := ids.Remnant{Fence: ids.Fence{Gone: decodeMillis(&d), From: decodeMillis(&d)}, Until: cmp.Or(ids.Millis(v.Deadline), ids.Never)}
	if d.Err() != nil || d.More() {
		return ids.Remnant{}
	} else if m.Until == ids.Never && rest[len(rest)-1] != 0 {
		m.Erased = m.From
	}
	return m
}

// RemnantValue returns the row that stores a remnant. That has its Erased only if that is its From: see ErasureRow.
//
// In release 0.7.0 the From of every remnant lifts traces, and a name that it has freed by one for good must stay free.
// So one that erases nothing has a last byte of zero, which that release reads as a part of the number.
func RemnantValue(m ids.Remnant) wire.Value {
	v := wire.Value{Kind: wire.Bytes, Bytes: appendUvarints(bytes.Clone(remnantVerdict), uint64(m.Gone), uint64(m.From))}
	if m.Until != ids.Never {
		v.Deadline = wire.Deadline(m.Until)
	} else if m.Erased < m.From {
		v.Bytes[len(v.Bytes)-1] |= 0x80
		v.Bytes = append(v.Bytes, 0)
	}
	return v
}

// RemnantRow returns the record that stores a name's remnant.
func RemnantRow(partition, name []byte, m ids.Remnant) *NamedID {
	m.Erased = 0
	return &NamedID{partition, RemnantName(name), RemnantValue(m)}
}

// ErasureRow returns the record that stores the Erased of a name's remnant. It is a second remnant, which no fence replaces.
func ErasureRow(partition, name []byte, erased ids.Millis) *NamedID {
	return &NamedID{partition, ErasureName(name), RemnantValue(ids.Remnant{Fence: ids.Fence{From: erased}, Until: ids.Never, Erased: erased})}
}

// ErasureName returns that of the ErasureRow. Only a name whose remnant is for good has one. An import makes it from the RemnantName.
func ErasureName(name []byte) []byte {
	return new(sha256.Sum256(append([]byte("the erasure of an ID"), name...)))[:]
}

// EarliestIn returns the least that meta.earliest must be in a shard that is given this remnant. One with an end may be dropped on its way.
func EarliestIn(v *wire.Value) ids.Millis {
	if m := RemnantIn(v); m.IsErasure() || m.Until != ids.Never {
		return m.Passes()
	}
	return 0
}

// EarliestCallRow returns the remnant of every ID in a partition. It takes a shard's earliest call to whichever shard adopts it.
func EarliestCallRow(partition []byte, earliest ids.Millis) *Row {
	return &Row{NamedIDRow, partition, RemnantName(nil), RemnantValueAt(ids.Erasure(earliest), release.Level1)}
}

// noName is that of a remnant which no call looks for.
var noName = new(sha256.Sum256([]byte("the mark of no ID")))[:]

// BareEarliestCallRow returns the remnant of no ID. It is enough where the remnants of the last hour go along.
func BareEarliestCallRow(partition []byte, earliest ids.Millis) *Row {
	row := EarliestCallRow(partition, earliest)
	row.Name = noName
	return row
}

// Renamed returns what stands for a row among the named IDs, which has been given another partition's name.
// A remnant of level 1 cannot be found there, and does not tell its ID, so it becomes that of all.
func (r *Row) Renamed() *Row {
	if bytes.Equal(r.Value.Bytes, remnantVerdict) && !bytes.Equal(r.Name, noName) {
		return EarliestCallRow(r.Partition, EarliestIn(&r.Value))
	} else if IsMarker(&r.Value) {
		return r.renamedMarker()
	}
	return r
}

// RemnantName returns that of the row which has the remnant of a named ID.
// The hashed text is part of the stored format. It leaves out the partition, so that a remnant holds after an import under another name.
func RemnantName(name []byte) []byte {
	return new(sha256.Sum256(append([]byte("the mark of an ID"), name...)))[:]
}

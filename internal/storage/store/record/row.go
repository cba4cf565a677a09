package record

import (
	"encoding/binary"

	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/rows"
)

// RowKind says what a Row is. The numbers are part of the backup format.
type RowKind byte

// The kinds of row.
const (
	KeyRow RowKind = iota + 1
	NamedIDRow
	ExpiringIDRow
	// These are named by their attempt, and have their encoding as bytes.
	HoldRow
	DecisionRow
)

// Row is a key, a request ID, a hold or a decision, in a form that depends on no shard and no database.
type Row struct {
	Kind      RowKind
	Partition []byte
	// Name is the key, the caller's ID or the bytes of a UUID.
	Name []byte
	// Value is the key's. For an ID, its Bytes are the verdict.
	Value wire.Value
}

// Append encodes r.
func (r *Row) Append(b []byte) []byte {
	return r.Value.Append(wire.AppendBytes(wire.AppendBytes(append(b, byte(r.Kind)), r.Partition), r.Name))
}

// Decode reads a row, which points into the input. It fails on one that a shard could not hold.
func (r *Row) Decode(d *wire.Decoder) {
	r.Kind, r.Partition, r.Name = RowKind(d.Byte()), d.Bytes(), d.Bytes()
	if r.Value.Decode(d); !r.valid() {
		d.Fail()
	}
}

// HasGuests reports whether the row is the ID of a call over several partitions.
func (r *Row) HasGuests() bool {
	return (r.Kind == NamedIDRow || r.Kind == ExpiringIDRow) && GuestsIn(r.Value.Bytes) != nil
}

// Needs returns the least level at which a shard logs the row of another cluster. That is the last guard
// of its log: commands go by the level of the cluster that the row has left.
func (r *Row) Needs() (level release.Level) {
	if r.IsTrace() {
		level = release.Level2
	} else if r.Kind == NamedIDRow {
		level = LevelOfID(&r.Value)
	} else if r.Kind == HoldRow {
		var held cross.Hold
		if held.Decode(new(wire.NewDecoder(r.Value.Bytes))); held.Life != (cross.Life{}) || held.IsLock() && len(held.Notes) > 0 {
			level = release.Level2
		}
	}
	if r.Kind > ExpiringIDRow || r.Value.Deadline != 0 || r.HasGuests() {
		level = max(level, release.Level1)
	}
	return level
}

// isName reports whether the bytes may name a partition, a key or an ID, given its limit.
func isName(name []byte, longest int) bool { return len(name) > 0 && len(name) <= longest }

func (r *Row) valid() bool {
	if !isName(r.Partition, wire.MaxPartition) || len(r.Name) == 0 {
		return false
	}
	const lengths = 8 // the most that ids.Record adds to its fields
	verdict := WellFormed(r.Value.Bytes) && lengths+len(r.Partition)+len(r.Name)+len(r.Value.Bytes) <= ids.MaxRecord
	switch r.Kind {
	case KeyRow:
		return r.Value.Version > 0 && len(r.Name) <= wire.MaxKey && len(r.Value.Bytes) <= wire.MaxValue
	case NamedIDRow:
		return verdict && len(r.Name) <= wire.MaxID
	case ExpiringIDRow:
		return verdict && r.Value.Deadline == 0 && len(r.Name) == len(wire.UUID{})
	case HoldRow, DecisionRow:
		return r.LoadInto(new(cross.Table)) == nil
	}
	return false
}

// EachRow visits encoded rows up to the first that is malformed.
func EachRow(encoded []byte, visit func(*Row)) error {
	var row Row
	d := wire.NewDecoder(encoded)
	for d.More() {
		if row.Decode(&d); d.Err() == nil {
			visit(&row)
		}
	}
	return d.Err()
}

// Each sets r to each record in one pair of the database in turn, and reports whether visit wants more.
func (r *Row) Each(key, value []byte, edge ids.Millis, visit func(*Row) bool) (bool, error) {
	switch rows.Space(key[0]) {
	case spaceMeta:
		return r.eachPending(value, visit)
	case SpaceStray, SpaceTimely:
		return EachExpiringID(key, value, edge, func(id *ids.Record) (bool, error) {
			if *r = (Row{ExpiringIDRow, id.Partition, id.ID, wire.Value{Kind: wire.Bytes, Bytes: id.Verdict}}); !r.valid() {
				return false, Corrupt("the record of a request ID")
			}
			return visit(r), nil
		})
	case SpaceNamed:
		r.Kind = NamedIDRow
	default:
		r.Kind = KeyRow
	}
	d := wire.NewDecoder(key[1:])
	if length := d.Fixed(2); length != nil {
		r.Partition, r.Name = d.Fixed(uint64(binary.BigEndian.Uint16(length))), d.Rest()
	}
	if d.Err() != nil || DecodeValue(value, &r.Value) != nil || !r.valid() {
		return false, Corrupt("a stored row")
	}
	return visit(r), nil
}

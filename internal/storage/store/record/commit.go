package record

import (
	"encoding/binary"
	"slices"

	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/ring"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/store/rows"
	"example.com/catena/internal/storage/txn"
)

// DeletedPrefix follows the kinds of value, as what a change can be.
const DeletedPrefix = wire.Counter + 1

// Change is a row with its new value, or a deleted prefix, or an ID whose value's Bytes are its verdict.
type Change struct {
	Key   rows.Key
	Value wire.Value
}

// KeptChanges is the most for which a list keeps its room between entries, and by which it grows at once.
const KeptChanges = 8192

// AppendChange returns the value for the caller to fill in. Building a change elsewhere and copying it takes several times as long.
func AppendChange(changes []Change, partition *rows.Partition, space rows.Space, name []byte) ([]Change, *wire.Value) {
	if len(changes) == cap(changes) {
		// By itself a long list grows by quarters, which leaves four times its size in garbage.
		changes = slices.Grow(changes, min(len(changes), KeptChanges))
	}
	changes = append(changes, Change{})
	c := &changes[len(changes)-1]
	c.Key.Partition, c.Key.Name, c.Key.Space, c.Key.Hash = partition.Name, name, space, partition.Hash(space, name)
	return changes, &c.Value
}

// AppendCommit adds the record of a request: its ID with the verdict, and its effects. Only one that is applied
// has a version, unless there is a change feed.
func (h *Header) AppendCommit(payload []byte, id *ids.Record, result *txn.Result, version wire.Version) []byte {
	if len(result.Notes) == 0 {
		return appendEffects(id.Append(h.appendTag(payload, kindCommit, version)), result.Prefixes, result.Writes)
	}
	payload = id.Append(h.appendTag(payload, kindCommit|hasNotes, version))
	return wire.AppendBytes(appendEffects(payload, result.Prefixes, result.Writes), result.Notes)
}

// Decoded has the changes of the entries that a head has executed, which spares it decoding their commits again.
type Decoded struct {
	Changes []Change
	// commits has those that are not yet applied.
	commits ring.Queue[knownCommit]
}

// knownCommit is what decoding a commit has found. Its changes are those of a decoded from first up to end.
type knownCommit struct{ size, idSize, first, end uint32 }

// readCommit appends the ID and then the effects. A head copies those that it has decoded for its overlay.
func (r *Reader) readCommit(changes []Change) []Change {
	r.meta.Origin.use()
	if l := r.CopyFrom; l != nil {
		c := l.commits.PopFront()
		r.ID, r.Version = r.Rest.Fixed(uint64(c.size))[:c.idSize], l.Changes[c.first].Value.Version
		return append(changes, l.Changes[c.first:c.end]...)
	}
	left, first := r.Rest.Len(), len(changes)
	if changes = r.decodeCommit(changes); r.NoteIn != nil {
		r.NoteIn.commits.PushBack(knownCommit{uint32(left - r.Rest.Len()), uint32(len(r.ID)), uint32(first), uint32(len(changes))})
	}
	return changes
}

func (r *Reader) decodeCommit(changes []Change) []Change {
	var id ids.Record
	d := &r.Rest
	encoded := d.Unread()
	id.Decode(d)
	r.ID = encoded[:len(encoded)-d.Len()]
	if !WellFormed(id.Verdict) || len(r.ID) > ids.MaxRecord || len(id.Partition) > wire.MaxPartition || len(id.ID) > wire.MaxID {
		d.Fail()
		return changes
	}
	if r.Level == release.Level0 {
		r.Version = versionInVerdict(id.Verdict)
	}
	partition, space := rows.NewPartition(id.Partition), SpaceTimely
	if id.Named {
		space = SpaceNamed
	}
	changes, verdict := AppendChange(changes, &partition, space, id.ID)
	verdict.Kind, verdict.Version, verdict.Bytes = wire.Bytes, r.Version, id.Verdict
	return decodeEffects(d, changes, &partition, r.Version)
}

// Effects is a record that changes a partition with no request ID. First the prefixes are deleted, then the writes take place.
type Effects struct {
	Partition []byte
	Prefixes  [][]byte
	Writes    []txn.Write
	// Notes are as txn.Result.Notes. They end the body.
	Notes []byte
}

func (*Effects) kind() recordKind { return kindEffects }

func (e *Effects) append(payload []byte) []byte {
	return append(appendEffects(wire.AppendBytes(payload, e.Partition), e.Prefixes, e.Writes), e.Notes...)
}

func (e *Effects) decode(body *wire.Decoder) {
	if e.Partition = body.Bytes(); len(e.Partition) == 0 || len(e.Partition) > wire.MaxPartition {
		body.Fail()
	}
	const anyVersion = 1
	var few [8]Change
	changes := decodeEffects(body, few[:0], new(rows.NewPartition(e.Partition)), anyVersion)
	e.Prefixes, e.Writes, e.Notes = nil, slices.Grow(e.Writes[:0], len(changes)), nil
	for _, c := range changes {
		if c.Value.Kind == DeletedPrefix {
			e.Prefixes = append(e.Prefixes, c.Key.Name)
		} else {
			e.Writes = append(e.Writes, txn.Write{Key: c.Key.Name, Value: c.Value})
		}
	}
	if body.More() {
		e.Notes = body.Rest()
	}
}

func (e *Effects) apply(r *Reader) {
	partition := rows.NewPartition(e.Partition)
	add := func(name []byte, value wire.Value) {
		value.Version = r.Version
		r.changes = append(r.changes, Change{partition.Key(rows.Data, name), value})
	}
	for _, prefix := range e.Prefixes {
		add(prefix, wire.Value{Kind: DeletedPrefix})
	}
	for _, write := range e.Writes {
		add(write.Key, write.Value)
	}
	r.notes = e.Notes
	r.meta.Origin.use()
}

func appendEffects(payload []byte, prefixes [][]byte, writes []txn.Write) []byte {
	b := binary.AppendUvarint(payload, uint64(len(prefixes)+len(writes)))
	for _, prefix := range prefixes {
		b = wire.AppendBytes(append(b, byte(DeletedPrefix)), prefix)
	}
	for i := range writes {
		w := &writes[i]
		b = wire.AppendBytes(wire.AppendKind(b, w.Value.Kind, w.Value.Deadline), w.Key)
		switch w.Value.Kind {
		case wire.Bytes:
			if b = wire.AppendBytes(b, w.Value.Bytes); len(w.Value.Bytes) >= packs.Least {
				b[FlagsAt] |= hasLargeValues
			}
		case wire.Counter:
			b = binary.AppendVarint(b, w.Value.Counter)
		}
	}
	return b
}

func decodeEffects(d *wire.Decoder, changes []Change, partition *rows.Partition, version wire.Version) []Change {
	for n := d.Uvarint(); n > 0 && d.Err() == nil; n-- {
		kind, deadline := wire.ValueKind(d.Byte()), wire.Deadline(0)
		if kind&wire.HasDeadline != 0 {
			kind, deadline = d.KindFrom(kind)
		}
		name := d.Bytes()
		var value *wire.Value
		changes, value = AppendChange(changes, partition, rows.Data, name)
		value.Kind, value.Version, value.Deadline = kind, version, deadline
		switch kind {
		case wire.Bytes:
			value.Bytes = d.Bytes()
		case wire.Counter:
			value.Counter = d.Varint()
		}
		if kind > DeletedPrefix || version == 0 || len(name) > wire.MaxKey || len(value.Bytes) > wire.MaxValue {
			d.Fail()
		}
	}
	return changes
}

// Footprint returns the keys and ranges that it writes.
func (e *Effects) Footprint() (uses cross.Footprint) {
	for _, prefix := range e.Prefixes {
		uses = append(uses, cross.Use{Mode: cross.Writes, Ranged: true, Key: prefix, End: wire.PrefixEnd(prefix)})
	}
	for i := range e.Writes {
		uses = append(uses, cross.Use{Mode: cross.Writes, Key: e.Writes[i].Key})
	}
	return uses
}

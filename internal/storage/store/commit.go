package store

import (
	"encoding/binary"
	"slices"

	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/ring"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/store/rows"
	"example.com/catena/internal/storage/txn"
)

// deletedPrefix follows the kinds of value, as what a change can be.
const deletedPrefix = wire.Counter + 1

// change is a row with its new value, or a deleted prefix, or an ID whose value's Bytes are its verdict.
type change struct {
	key   rows.Key
	value wire.Value
}

// keptChanges is the most for which a list keeps its room between entries, and by which it grows at once.
const keptChanges = 8192

// appendChange returns the value for the caller to fill in. Building a change elsewhere and copying it takes several times as long.
func appendChange(changes []change, partition *rows.Partition, space rows.Space, name []byte) ([]change, *wire.Value) {
	if len(changes) == cap(changes) {
		// By itself a long list grows by quarters, which leaves four times its size in garbage.
		changes = slices.Grow(changes, min(len(changes), keptChanges))
	}
	changes = append(changes, change{})
	c := &changes[len(changes)-1]
	c.key.Partition, c.key.Name, c.key.Space, c.key.Hash = partition.Name, name, space, partition.Hash(space, name)
	return changes, &c.value
}

// appendCommit adds the record of a request: its ID with the verdict, and its effects. Only one that is applied
// has a version, unless there is a change feed.
func (h *entryHeader) appendCommit(payload []byte, id *ids.Record, result *txn.Result, version wire.Version) []byte {
	if len(result.Notes) == 0 {
		return appendEffects(id.Append(h.appendTag(payload, kindCommit, version)), result.Prefixes, result.Writes)
	}
	payload = id.Append(h.appendTag(payload, kindCommit|hasNotes, version))
	return wire.AppendBytes(appendEffects(payload, result.Prefixes, result.Writes), result.Notes)
}

// decoded has the changes of the entries that a head has executed, which spares it decoding their commits again.
type decoded struct {
	changes []change
	// commits has those that are not yet applied.
	commits ring.Queue[knownCommit]
}

// knownCommit is what decoding a commit has found. Its changes are those of a decoded from first up to end.
type knownCommit struct{ size, idSize, first, end uint32 }

// readCommit appends the ID and then the effects. A head copies those that it has decoded for its overlay.
func (r *entryReader) readCommit(changes []change) []change {
	r.meta.origin.use()
	if l := r.copyFrom; l != nil {
		c := l.commits.PopFront()
		r.id, r.version = r.rest.Fixed(uint64(c.size))[:c.idSize], l.changes[c.first].value.Version
		return append(changes, l.changes[c.first:c.end]...)
	}
	left, first := r.rest.Len(), len(changes)
	if changes = r.decodeCommit(changes); r.noteIn != nil {
		r.noteIn.commits.PushBack(knownCommit{uint32(left - r.rest.Len()), uint32(len(r.id)), uint32(first), uint32(len(changes))})
	}
	return changes
}

func (r *entryReader) decodeCommit(changes []change) []change {
	var id ids.Record
	d := &r.rest
	encoded := d.Unread()
	id.Decode(d)
	r.id = encoded[:len(encoded)-d.Len()]
	if !wellFormed(id.Verdict) || len(r.id) > ids.MaxRecord || len(id.Partition) > wire.MaxPartition || len(id.ID) > wire.MaxID {
		d.Fail()
		return changes
	}
	if r.level == release.Level0 {
		r.version = versionInVerdict(id.Verdict)
	}
	partition, space := rows.NewPartition(id.Partition), spaceTimely
	if id.Named {
		space = spaceNamed
	}
	changes, verdict := appendChange(changes, &partition, space, id.ID)
	verdict.Kind, verdict.Version, verdict.Bytes = wire.Bytes, r.version, id.Verdict
	return decodeEffects(d, changes, &partition, r.version)
}

// Effects is a record that changes a partition with no request ID. First the prefixes are deleted, then the writes take place.
type Effects struct {
	Partition []byte
	Prefixes  [][]byte
	Writes    []txn.Write
	// notes are as txn.Result.Notes. They end the body.
	notes []byte
}

func (*Effects) kind() recordKind { return kindEffects }

func (e *Effects) append(payload []byte) []byte {
	return append(appendEffects(wire.AppendBytes(payload, e.Partition), e.Prefixes, e.Writes), e.notes...)
}

func (e *Effects) decode(body *wire.Decoder) {
	if e.Partition = body.Bytes(); len(e.Partition) == 0 || len(e.Partition) > wire.MaxPartition {
		body.Fail()
	}
	const anyVersion = 1
	var few [8]change
	changes := decodeEffects(body, few[:0], new(rows.NewPartition(e.Partition)), anyVersion)
	e.Prefixes, e.Writes, e.notes = nil, slices.Grow(e.Writes[:0], len(changes)), nil
	for _, c := range changes {
		if c.value.Kind == deletedPrefix {
			e.Prefixes = append(e.Prefixes, c.key.Name)
		} else {
			e.Writes = append(e.Writes, txn.Write{Key: c.key.Name, Value: c.value})
		}
	}
	if body.More() {
		e.notes = body.Rest()
	}
}

func (e *Effects) apply(r *entryReader) {
	partition := rows.NewPartition(e.Partition)
	add := func(name []byte, value wire.Value) {
		value.Version = r.version
		r.changes = append(r.changes, change{partition.Key(rows.Data, name), value})
	}
	for _, prefix := range e.Prefixes {
		add(prefix, wire.Value{Kind: deletedPrefix})
	}
	for _, write := range e.Writes {
		add(write.Key, write.Value)
	}
	r.notes = e.notes
	r.meta.origin.use()
}

func appendEffects(payload []byte, prefixes [][]byte, writes []txn.Write) []byte {
	b := binary.AppendUvarint(payload, uint64(len(prefixes)+len(writes)))
	for _, prefix := range prefixes {
		b = wire.AppendBytes(append(b, byte(deletedPrefix)), prefix)
	}
	for i := range writes {
		w := &writes[i]
		b = wire.AppendBytes(wire.AppendKind(b, w.Value.Kind, w.Value.Deadline), w.Key)
		switch w.Value.Kind {
		case wire.Bytes:
			if b = wire.AppendBytes(b, w.Value.Bytes); len(w.Value.Bytes) >= packs.Least {
				b[flagsAt] |= hasLargeValues
			}
		case wire.Counter:
			b = binary.AppendVarint(b, w.Value.Counter)
		}
	}
	return b
}

func decodeEffects(d *wire.Decoder, changes []change, partition *rows.Partition, version wire.Version) []change {
	for n := d.Uvarint(); n > 0 && d.Err() == nil; n-- {
		kind, deadline := wire.ValueKind(d.Byte()), wire.Deadline(0)
		if kind&wire.HasDeadline != 0 {
			kind, deadline = d.KindFrom(kind)
		}
		name := d.Bytes()
		var value *wire.Value
		changes, value = appendChange(changes, partition, rows.Data, name)
		value.Kind, value.Version, value.Deadline = kind, version, deadline
		switch kind {
		case wire.Bytes:
			value.Bytes = d.Bytes()
		case wire.Counter:
			value.Counter = d.Varint()
		}
		if kind > deletedPrefix || version == 0 || len(name) > wire.MaxKey || len(value.Bytes) > wire.MaxValue {
			d.Fail()
		}
	}
	return changes
}

package store

import (
	"encoding/binary"
	"slices"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/store/rows"
)

// mayFreeze reports whether the tables have all that is applied. If not, they soon will, and wake comes then.
func (h *latches) mayFreeze() bool {
	h.draining = h.deferred > 0
	return !h.draining
}

// readThatDefers returns the long read for which a record's changes must be deferred, or nil.
func (h *latches) readThatDefers(changes []record.Change) *longCall {
	l := h.on(changes[0].Key.Partition)
	if l == nil || !l.read {
		return nil
	}
	inSpan := func(c record.Change) bool {
		return c.Key.Space == rows.Data && (l.span.Has(c.Key.Name) || c.Value.Kind == record.DeletedPrefix && l.span.HasUnder(c.Key.Name))
	}
	if l.defers() || slices.ContainsFunc(changes, inSpan) {
		return l
	}
	return nil
}

// deferFor keeps the changes rather than their record, which might mean something else on a later meta.
func (h *latches) deferFor(l *longCall, changes []record.Change) {
	b := l.deferred
	for i := range changes {
		k, v := &changes[i].Key, &changes[i].Value
		b = wire.AppendBytes(wire.AppendBytes(append(b, byte(k.Space)), k.Name), v.Bytes)
		b = binary.AppendVarint(binary.AppendUvarint(wire.AppendKind(b, v.Kind, v.Deadline), uint64(v.Version)), v.Counter)
	}
	h.deferred += len(b) - len(l.deferred)
	l.deferred = b
}

func (h *latches) applyDeferred(partition string, deferred []byte) {
	w := takeScratch()
	defer w.release()
	p, d := rows.NewPartition([]byte(partition)), wire.NewDecoder(deferred)
	for w.changes = w.changes[:0]; d.More(); {
		var v *wire.Value
		w.changes, v = record.AppendChange(w.changes, &p, rows.Space(d.Byte()), d.Bytes())
		v.Bytes = d.Bytes()
		v.Kind, v.Deadline = d.Kind()
		v.Version, v.Counter = wire.Version(d.Uvarint()), d.Varint()
		if len(w.changes) >= touchAhead || !d.More() {
			h.shard.applyChanges(w)
		}
	}
	// Evicting is left to Poll, since a reply may still point into the tables.
	h.shard.Wake()
}

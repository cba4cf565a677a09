package txn

import (
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/wire"
)

// MaxOld is the length of the longest old value that a note has.
const MaxOld = 256

// read is a value that the state has given in full.
type read struct {
	key   []byte
	value wire.Value
}

// noteRead keeps e.value, unless its bytes are long or may have been left out.
func (e *Executor) noteRead(key []byte, content bool) {
	if v := &e.value; v.Kind != wire.Bytes || content && len(v.Bytes) <= MaxOld {
		e.reads = append(e.reads, read{key, *v})
	}
}

// takeNotes gives the result one for each write. Nothing is read for them.
func (e *Executor) takeNotes() {
	r := &e.result
	e.notes = e.notes[:0]
	for i := range r.Writes {
		e.notes = append(e.notes, changes.Note{From: r.Writes[i].from})
	}
	for _, known := range e.reads {
		if i := e.find(known.key); i >= 0 {
			known.value.Version = 0
			e.notes[i].Old, e.notes[i].HasOld = known.value, true
		}
	}
	for i := range e.notes {
		r.Notes = e.notes[i].AppendNote(r.Notes)
	}
}

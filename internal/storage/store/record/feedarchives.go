package record

import (
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/wire"
)

// SetSlot is the record that moves an archive's time on. With a time of zero it releases what the feed keeps for that archive.
type SetSlot struct{ changes.Slot }

func (*SetSlot) kind() recordKind { return kindSlot }

func (s *SetSlot) append(payload []byte) []byte { return s.Slot.Append(payload) }

func (s *SetSlot) decode(body *wire.Decoder) { s.Slot.Decode(body) }

func (s *SetSlot) apply(r *Reader) {
	if m := r.meta; s.Time == 0 {
		m.Feed.Release(s.Archive)
	} else {
		m.Feed.NoteSlot(s.Slot, int64(m.Time))
	}
}

// ArchivedUpTo is the record of feed.State.NoteArchived.
type ArchivedUpTo struct{ Time, Ahead int64 }

func (*ArchivedUpTo) kind() recordKind { return kindArchived }

func (a *ArchivedUpTo) apply(r *Reader) { r.meta.Feed.NoteArchived(a.Time, a.Ahead) }

func (a *ArchivedUpTo) append(payload []byte) []byte {
	return appendUnlessZero(appendUvarints(payload, uint64(a.Time)), uint64(a.Ahead))
}

func (a *ArchivedUpTo) decode(body *wire.Decoder) {
	if *a = (ArchivedUpTo{Time: int64(decodeMillis(body))}); body.More() {
		a.Ahead = int64(decodeMillis(body))
	}
}

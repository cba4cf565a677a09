package store

import (
	"fmt"
	"time"

	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
)

// SetSlot is the record that moves an archive's time on. With a time of zero it releases what the feed keeps for that archive.
type SetSlot struct{ changes.Slot }

func (*SetSlot) kind() recordKind               { return kindSlot }
func (s *SetSlot) append(payload []byte) []byte { return s.Slot.Append(payload) }
func (s *SetSlot) decode(body *wire.Decoder)    { s.Slot.Decode(body) }

// admitSetSlot replaces any word of the archive's command that the head has yet to log, which would undo a release.
func (x *execution) admitSetSlot(s *SetSlot) (done bool, _ error) {
	x.NoteArchived(s.Slot)
	return false, nil
}

func (s *SetSlot) apply(r *entryReader) {
	if m := r.meta; s.Time == 0 {
		m.feed.Release(s.Archive)
	} else {
		m.feed.NoteSlot(s.Slot, int64(m.time))
	}
}

// archivedUpTo is the record of feed.State.NoteArchived.
type archivedUpTo struct{ time, ahead int64 }

func (*archivedUpTo) kind() recordKind       { return kindArchived }
func (a *archivedUpTo) apply(r *entryReader) { r.meta.feed.NoteArchived(a.time, a.ahead) }

func (a *archivedUpTo) append(payload []byte) []byte {
	return appendUnlessZero(appendUvarints(payload, uint64(a.time)), uint64(a.ahead))
}

func (a *archivedUpTo) decode(body *wire.Decoder) {
	if *a = (archivedUpTo{time: int64(decodeMillis(body))}); body.More() {
		a.ahead = int64(decodeMillis(body))
	}
}

// leastLeap is far more than the members' time goes back by itself.
const leastLeap = ids.Millis(time.Minute / time.Millisecond)

// tendArchived logs what the head has heard from the archives' commands, and what those would miss while they are away.
func (x *execution) tendArchived(heard []changes.Slot) {
	state, now := &x.overlay.meta.feed, x.header.time
	if !state.On() {
		return
	}
	var (
		news  archivedUpTo
		slots []changes.Slot
	)
	for _, slot := range heard {
		slot.Time = min(slot.Time, int64(now))
		if x.header.level < release.Level3 {
			news.time = max(news.time, slot.Time)
		} else if had := state.TimeOf(slot.Archive); slot.Time > had {
			slots = append(slots, slot)
			// A new archive's command asks for its slot, so one that is first heard of is from before level 3. It takes its own place over.
			if unnamed := state.TimeOf(""); had == 0 && unnamed != 0 && slot.Time >= unnamed {
				slots = append(slots, changes.Slot{})
			}
		}
	}
	if state.Archived != 0 && !x.now.Stamp.IsZero() && now > clockAt(x.now.Stamp)+leastLeap {
		news.ahead = int64(now)
	}
	// A leap begins at the archives' time from before this entry.
	if news.time > state.Archived || news.ahead > state.Leap.Until {
		x.logAs(&news, 0)
	}
	for _, slot := range slots {
		x.logAs(&SetSlot{slot}, 0)
	}
}

// NoteArchived tells a head how far an archive has come. Any goroutine may call it.
func (s *tenant) NoteArchived(news changes.Slot) { s.database().tail.Hear(news) }

// Backlog returns the archive that is furthest behind as of the last entry applied, unless all keep up.
func (s *Shard) Backlog() (_ changes.ArchiveID, behind bool) {
	m := &s.applied
	archive, behind := m.feed.Backlog(int64(m.time))
	if !behind {
		return "", false
	}
	// No archive's command comes to a shard that has given all its ranges away. A node knows the founders only once it has a map.
	owners := s.ownersIn(m)
	return archive, owners.Founders > 0 && len(owners.RangesOf(s.id, cluster.AllHashes)) > 0
}

// shortage is the error of a write that a full disk turns away.
func (x *execution) shortage() error {
	if archive, behind := x.Backlog(); behind {
		return fmt.Errorf("%w; %s", x.now.Shortage, archive.Remedy())
	}
	return x.now.Shortage
}

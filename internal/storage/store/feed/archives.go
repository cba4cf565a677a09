package feed

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/wire"
)

// What an archive lacks is data: it goes only for its age, whatever the feed's size and the disks' room.

// slots returns a new list of all. Below level 3 only Archived is stored, which stands for an archive without a name.
func (s *State) slots() []changes.Slot {
	if s.Archived > newest(s.Slots) {
		return withSlot(s.Slots, changes.Slot{Time: s.Archived})
	}
	return slices.Clone(s.Slots)
}

func withSlot(slots []changes.Slot, to changes.Slot) []changes.Slot {
	return append(slices.DeleteFunc(slices.Clone(slots), func(slot changes.Slot) bool { return slot.Archive == to.Archive }), to)
}

// Awaiting returns the archives that the feed keeps records for, the one furthest behind first.
func (s *State) Awaiting(now int64) []changes.Slot {
	slots := slices.DeleteFunc(s.slots(), func(slot changes.Slot) bool { return slot.Time < s.keptSince(now) })
	slices.SortStableFunc(slots, func(a, b changes.Slot) int { return cmp.Compare(a.Time, b.Time) })
	return slots
}

// behindAfter is several times the lag of an archive that keeps up.
const behindAfter = 10 * time.Second

// Backlog returns the archive that is furthest behind, unless all keep up.
func (s *State) Backlog(now int64) (_ changes.ArchiveID, behind bool) {
	if s.Archived == 0 {
		return "", false
	}
	since, oldest := s.keptSince(now), changes.Slot{Time: now - behindAfter.Milliseconds()}
	consider := func(slot changes.Slot) {
		if since <= slot.Time && slot.Time < oldest.Time {
			oldest, behind = slot, true
		}
	}
	for _, slot := range s.Slots {
		consider(slot)
	}
	consider(changes.Slot{Time: s.Archived})
	return oldest.Archive, behind
}

func newest(slots []changes.Slot) (time int64) {
	for _, slot := range slots {
		time = max(time, slot.Time)
	}
	return time
}

// TimeOf returns zero for an archive that has no slot.
func (s *State) TimeOf(archive changes.ArchiveID) int64 {
	for _, slot := range s.slots() {
		if slot.Archive == archive {
			return slot.Time
		}
	}
	return 0
}

// NoteSlot moves an archive's time on, and forgets the archives that are too far behind.
func (s *State) NoteSlot(to changes.Slot, now int64) {
	if !s.On() {
		return
	}
	to.Time = max(to.Time, s.TimeOf(to.Archive))
	s.Slots = withSlot(slices.DeleteFunc(s.slots(), func(slot changes.Slot) bool { return slot.Time < s.keptSince(now) }), to)
	s.Archived = newest(s.Slots)
}

// Release forgets an archive, until its command is heard again.
func (s *State) Release(archive changes.ArchiveID) {
	s.forget(func(slot changes.Slot) bool { return slot.Archive == archive })
}

func (s *State) forget(gone func(changes.Slot) bool) {
	s.Slots = slices.DeleteFunc(s.slots(), gone)
	if s.Archived = newest(s.Slots); s.Archived == 0 {
		s.Slots, s.Leap = nil, Leap{}
	}
}

// NoteArchived takes the time of an archive without a name, and the shard's if that is ahead of the clocks. Nothing
// tells when it leapt, but until the archive's time its command would have seen that by its own clock.
func (s *State) NoteArchived(time, ahead int64) {
	if !s.On() {
		return
	}
	if ahead > s.Leap.Until && s.Archived != 0 {
		if s.Archived >= s.Leap.Until {
			s.Leap.From = s.Archived
		}
		s.Leap.Until = ahead
	}
	s.Archived = max(s.Archived, time)
}

// AppendArchived encodes what Append leaves out of the archives, if there are any.
func (s *State) AppendArchived(b []byte) []byte {
	if s.Archived == 0 {
		return b
	}
	return AppendSlots(binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(b, s.Archived), s.Leap.From), s.Leap.Until), s.Slots)
}

// DecodeArchived reads all that is left.
func (s *State) DecodeArchived(d *wire.Decoder) {
	s.Archived, s.Leap = d.Varint(), Leap{d.Varint(), d.Varint()}
	s.Slots = DecodeSlots(d)
}

// AppendSlots adds nothing for none.
func AppendSlots(b []byte, slots []changes.Slot) []byte {
	for _, slot := range slots {
		b = slot.Append(b)
	}
	return b
}

// DecodeSlots reads all that is left.
func DecodeSlots(d *wire.Decoder) (slots []changes.Slot) {
	for d.More() {
		var slot changes.Slot
		slot.Decode(d)
		slots = append(slots, slot)
	}
	return slots
}

package feed

import (
	"cmp"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/wire"
)

// Milestone is the end of one of a replica's tables. A floor rises from milestone to milestone, since only whole tables are deleted.
type Milestone struct {
	// Version and Time are those of its last record.
	Version wire.Version
	Time    int64
	// Bytes is the table's size, and ValueBytes that of its records' large values.
	Bytes, ValueBytes int64
}

// Room is what the fullest disk of a chain can spare for one shard.
type Room struct {
	// Scarce says that Bytes is known. A disk with plenty of room does not tell.
	Scarce bool
	Bytes  int64
}

// Held returns the bytes of the records and of the large values above the floors.
func (s *State) Held(milestones []Milestone) (records, values int64) {
	for _, m := range milestones {
		if m.Version > s.Floors.Records {
			records += m.Bytes
		}
		if m.Version > s.Floors.Values {
			values += m.ValueBytes
		}
	}
	return records, values
}

// Records stay for half as long again as they must, up to mostGrace. With one part in sizeInGrace of
// the size, that is the head start of a consumer which begins at the oldest.
const (
	mostGrace   = time.Minute
	sizeInGrace = 16
)

// keptSince returns the time before which records go for their age.
func (s *State) keptSince(now int64) int64 {
	keep := s.kept().Keep
	return now - (keep + min(keep/2, mostGrace)).Milliseconds()
}

// Oldest returns where a consumer can begin without being overtaken by the floors at once.
func (s *State) Oldest(milestones []Milestone, now int64) Floors {
	return s.Whole().orAbove(s.floorsWithin(milestones, now-s.Keep.Milliseconds(), changes.Now, s.Size-s.Size/sizeInGrace, s.Size))
}

// Due returns the floors that the settings and the room call for, and whether the room does. A head asks once a second.
//
// Where room is scarce, history may take as much as it leaves free. What it frees counts for the room only a few seconds
// later, so unless the disk is full it gives up at most a quarter at a time, beside what those seconds have brought.
func (s *State) Due(milestones []Milestone, now int64, room Room) (due Floors, pressed bool) {
	kept, since := s.kept(), s.keptSince(now)
	if s.Began != (Floors{}) && !slices.ContainsFunc(milestones, func(m Milestone) bool { return m.Version > s.Began.Records && m.Time < since }) {
		// The parts from before the feed keep their own time until a later record is due, which cannot go without them.
		since = min(since, now-partsKept.Keep.Milliseconds())
	}
	needed := int64(changes.Now)
	if awaiting := s.Awaiting(now); len(awaiting) > 0 {
		needed = awaiting[0].Time
	}
	due = s.floorsWithin(milestones, since, needed, kept.Size, kept.Size)
	if !room.Scarce {
		return due, false
	}
	milestones = s.withLeftValues(milestones)
	records, values := s.Held(milestones)
	const lately = 2 * time.Second
	older, _ := slices.BinarySearchFunc(milestones, now-lately.Milliseconds(), func(m Milestone, at int64) int { return cmp.Compare(m.Time, at) })
	olderRecords, olderValues := s.Held(milestones[:older])
	fits := func(older int64) int64 {
		if room.Bytes <= 0 {
			return 0
		}
		return max(room.Bytes/2, older-older/4)
	}
	mostRecords, mostValues := fits(olderRecords), fits(olderValues)
	return due.orAbove(s.floorsWithin(milestones, 0, needed, mostRecords, mostValues)), records > mostRecords || values > mostValues
}

// floorsWithin returns the lowest that leave no table which ends before a time, and at most so many bytes.
// They stay below any table that reaches the needed time.
// Large values have no age of their own: nothing records when one was replaced.
func (s *State) floorsWithin(milestones []Milestone, since, needed, mostRecords, mostValues int64) Floors {
	due := s.Floors
	records, values := s.Held(milestones)
	for _, m := range milestones {
		if m.Time >= needed {
			break
		}
		if m.Version > due.Records && (m.Time < since || records > mostRecords) {
			due.Records, due.Time, records = m.Version, m.Time+1, records-m.Bytes
		}
		if m.Version > due.Values && (m.Version <= due.Records || values > mostValues) {
			due.Values, values = m.Version, values-m.ValueBytes
		}
	}
	return due
}

// The tables of a quiet shard are small, and would be very many. So a replica joins them, this many at a time.
const joinedAtOnce = 16

// Joinable returns adjacent tables that are worth making one of, if there are any. The floors must still find a milestone near where they are due.
func (s *State) Joinable(milestones []Milestone) (from, to int) {
	kept := s.kept()
	for from = 0; from+joinedAtOnce <= len(milestones); from++ {
		group := milestones[from : from+joinedAtOnce]
		var size, largest int64
		for _, m := range group {
			size, largest = size+m.Bytes, max(largest, m.Bytes)
		}
		// No table is rewritten unless that doubles it.
		if span := group[len(group)-1].Time - group[0].Time; size <= min(fullTable, kept.Size/16) && 2*largest <= size && span <= kept.Keep.Milliseconds()/8 {
			return from, from + joinedAtOnce
		}
	}
	return 0, 0
}

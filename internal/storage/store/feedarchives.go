package store

import (
	"fmt"
	"time"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// admitSetSlot replaces any word of the archive's command that the head has yet to log, which would undo a release.
func (x *recordExecution) admitSetSlot(s *record.SetSlot) (done bool, _ error) {
	x.NoteArchived(s.Slot)
	return false, nil
}

// leastLeap is far more than the members' time goes back by itself.
const leastLeap = ids.Millis(time.Minute / time.Millisecond)

// tendArchived logs what the head has heard from the archives' commands, and what those would miss while they are away.
func (x *callExecution) tendArchived(heard []changes.Slot) {
	state, now := &x.overlay.Meta.Feed, x.header.Time
	if !state.On() {
		return
	}
	var (
		news  record.ArchivedUpTo
		slots []changes.Slot
	)
	for _, slot := range heard {
		slot.Time = min(slot.Time, int64(now))
		if x.header.Level < release.Level3 {
			news.Time = max(news.Time, slot.Time)
		} else if slot.Time > state.TimeOf(slot.Archive) {
			slots = append(slots, slot)
		}
	}
	if state.Archived != 0 && !x.now.Stamp.IsZero() && now > record.ClockAt(x.now.Stamp)+leastLeap {
		news.Ahead = int64(now)
	}
	// A leap begins at the archives' time from before this entry.
	if news.Time > state.Archived || news.Ahead > state.Leap.Until {
		x.logAs(&news, 0)
	}
	for _, slot := range slots {
		x.logAs(&record.SetSlot{Slot: slot}, 0)
	}
}

// Backlog returns the archive that is furthest behind as of the last entry applied, unless all keep up.
func (s *Shard) Backlog() (_ changes.ArchiveID, behind bool) {
	m := &s.applied
	archive, behind := m.Feed.Backlog(int64(m.Time))
	if !behind {
		return "", false
	}
	// No archive's command comes to a shard that has given all its ranges away. A node knows the founders only once it has a map.
	owners := s.ownersIn(m)
	return archive, owners.Founders > 0 && len(owners.RangesOf(s.ID, cluster.AllHashes)) > 0
}

// shortage is the error of a write that a full disk turns away.
func (x *execution) shortage() error {
	if archive, behind := x.Backlog(); behind {
		return fmt.Errorf("%w; %s", x.now.Shortage, archive.Remedy())
	}
	return x.now.Shortage
}

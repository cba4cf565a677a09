package feed

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
)

func TestWhichArchivesAFeedKeepsRecordsFor(t *testing.T) {
	const now = int64(100 * time.Hour / time.Millisecond)
	keeping := func(keep time.Duration) changes.Settings {
		return changes.Settings{Keep: keep, KeepValues: keep, Size: 1}
	}
	slow, quick, unnamed := changes.Slot{Archive: "slow", Time: now - 600_000}, changes.Slot{Archive: "quick", Time: now - 1000}, changes.Slot{Time: now - 500}
	for name, c := range map[string]struct {
		change func(*State)
		want   []changes.Slot
	}{
		"both":            {func(*State) {}, []changes.Slot{slow, quick}},
		"a late word":     {func(s *State) { s.NoteSlot(changes.Slot{Archive: "quick", Time: now - 5000}, now) }, []changes.Slot{slow, quick}},
		"slow released":   {func(s *State) { s.Release("slow") }, []changes.Slot{quick}},
		"quick released":  {func(s *State) { s.Release("quick") }, []changes.Slot{slow}},
		"both released":   {func(s *State) { s.Release("slow"); s.Release("quick") }, nil},
		"one has no name": {func(s *State) { s.NoteArchived(unnamed.Time, 0); s.Release("quick") }, []changes.Slot{slow, unnamed}},
		"one without a name is overtaken": {func(s *State) {
			s.NoteArchived(unnamed.Time, 0)
			s.NoteSlot(changes.Slot{Archive: "quick", Time: now}, now)
		}, []changes.Slot{slow, unnamed, {Archive: "quick", Time: now}}},
		"a short keep, and then a long one": {func(s *State) {
			s.Set(keeping(time.Minute), 1, now, release.Level3)
			s.Set(keeping(time.Hour), 1, now, release.Level3)
		}, []changes.Slot{quick}},
	} {
		s := State{Settings: keeping(time.Hour)}
		s.NoteSlot(quick, now)
		s.NoteSlot(slow, now)
		c.change(&s)
		if got := s.Awaiting(now); !slices.Equal(got, c.want) {
			t.Errorf("%s: it awaits %v; want %v", name, got, c.want)
		}
		if archive, behind := s.Backlog(now); behind != slices.Contains(c.want, slow) || behind && archive != slow.Archive {
			t.Errorf("%s: the backlog is for %v (%v)", name, archive, behind)
		}
		read := State{Settings: s.Settings}
		if d := wire.NewDecoder(s.AppendArchived(nil)); d.More() {
			read.DecodeArchived(&d)
		}
		if !reflect.DeepEqual(read, s) {
			t.Errorf("%s: %+v is stored as %+v", name, s, read)
		}
	}
}

package packs

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const playersInDraft = 200

// draftedSavesDB has one pack, which has a second name in the folder log.
func draftedSavesDB(t *testing.T) (s *savesDB, log string) {
	dir, log := filepath.Join(t.TempDir(), "db"), t.TempDir()
	s = newSavesDBIn(t, vfs.Default, dir)
	s.save(0, playersInDraft, 1)
	tables, err := filepath.Glob(filepath.Join(dir, "*.sst"))
	must(t, err)
	for _, table := range tables {
		must(t, os.Link(table, filepath.Join(log, filepath.Base(table))))
	}
	return s, log
}

// age dates the folder's files.
func age(t *testing.T, dir string, by time.Duration) {
	files, err := filepath.Glob(filepath.Join(dir, "*"))
	must(t, err)
	for _, file := range files {
		must(t, os.Chtimes(file, time.Time{}, time.Now().Add(-by)))
	}
}

func TestAPackIsNotCopiedWhileThatWouldFreeNothing(t *testing.T) {
	for name, release := range map[string]func(log string){
		"the log lets go":       func(log string) { must(t, os.RemoveAll(log)) },
		"it has waited so long": func(log string) { age(t, log, longestHold+time.Minute) },
		"the clock is set back": func(log string) { age(t, log, -time.Hour) },
	} {
		s, log := draftedSavesDB(t)
		draft := s.packs()[0]
		s.save(playersInDraft/3, playersInDraft, 1)
		// However slow the machine is, the pack is young.
		age(t, log, -longestHold)
		must(t, s.Collect(t.Context()))
		if s.packs()[0].Size != draft.Size || s.shared.Debt() > 0 || !s.holds.Load() {
			t.Fatalf("%s: the pack was not held, and the debt is %d", name, s.shared.Debt())
		}
		release(log)
		if due, err := s.due(t.Context(), false); !due || err != nil {
			t.Fatalf("%s: no collection is due without a flush: %v", name, err)
		}
		must(t, s.collect(t.Context()))
		if live := int64(playersInDraft * saveSize); s.size() > live+live/8 || s.holds.Load() {
			t.Errorf("%s: %d bytes of packs are left for %d of values", name, s.size(), live)
		}
	}
}

func TestAPackThatIsNearlyDeadIsNotHeld(t *testing.T) {
	s, _ := draftedSavesDB(t)
	draft := s.packs()[0]
	s.save(1, playersInDraft, 1)
	must(t, s.Collect(t.Context()))
	if first := s.packs()[0]; !bytes.Equal(first.First, draft.First) || bytes.Equal(first.Last, draft.Last) {
		t.Error("the pack is still there, or its live value is not")
	}
}

func TestNoRunOfPacksIncludesOneThatIsHeld(t *testing.T) {
	small := usage{live: 1 << 10, dead: 1 << 10}
	packs := []usage{small, {live: 1 << 10, dead: FullPack, held: true}, small, small}
	if from, to := choose(packs); from != 2 || to != 4 {
		t.Errorf("the packs from %d up to %d are chosen", from, to)
	}
	if _, waste := total(packs[1:2]); waste != 0 {
		t.Errorf("a held pack has %d bytes of waste", waste)
	}
}

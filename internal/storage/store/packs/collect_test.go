package packs

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/background"
	"example.com/catena/internal/storage/store/disk"
)

const saveSize = 32 << 10

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// savesDB is a database of saves, whose collector runs only when it is called.
type savesDB struct {
	*Collector
	t       *testing.T
	writer  Writer
	version wire.Version
}

func newSavesDB(t *testing.T) *savesDB {
	scheduler, sizes := background.NewScheduler(), disk.Sizes{Blocks: 1 << 20, Lookups: 16 << 20, Tables: 64 << 20}
	shared := disk.NewShared(vfs.NewMem(), sizes, scheduler, scheduler.NewClass(background.Steady(1e12)), slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	t.Cleanup(shared.Close)
	db, err := shared.Open("db", disk.Create, func(err error) { t.Error(err) })
	must(t, err)
	t.Cleanup(func() { must(t, db.Close()) })
	latest := NewLatest(NewShared(scheduler, ledger.New(16<<20)))
	return &savesDB{Collector: NewCollector(db, latest, Kept{Above: 1 << 62}), t: t, writer: Writer{latest: latest}}
}

// save flushes a pack with the saves of every step-th player from first up to end.
func (s *savesDB) save(first, end, step int) {
	content := make([]byte, saveSize)
	must(s.t, s.db.Write(func(b *disk.Batch) (err error) {
		for player := first; player < end; player += step {
			s.version++
			row := fmt.Appendf(nil, "d%05d", player)
			p := s.writer.Add(row, s.version, saveSize, func(*[]byte) []byte { return content })
			must(s.t, b.Set(row, p.Append(nil)))
		}
		_, size, err := s.writer.Write(b, nil)
		s.Changed(size)
		return err
	}))
	s.writer.Stored()
}

func (s *savesDB) packs() []disk.Table {
	tables, err := listPacks(s.db)
	must(s.t, err)
	return tables
}

func TestAJumpOfTheVersionsDoesNotHaveFullPacksCopied(t *testing.T) {
	const inPack, players = 300, 900
	s := newSavesDB(t)
	for first := 0; first < players; first += inPack {
		s.save(first, first+inPack, 1)
	}
	old := s.packs()
	s.version += 1 << 40
	// A fifth of the old saves die, and all of the young ones but the last.
	for range 5 {
		s.save(0, players, 5)
	}
	must(t, s.Collect(t.Context()))
	after := s.packs()
	for i, pack := range old {
		if after[i].Size != pack.Size {
			t.Errorf("pack %d has been rewritten", i)
		}
	}
	if len(after) >= len(old)+5 {
		t.Error("nothing has been collected")
	}
}

package packs

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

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
	// reads counts those of all files.
	reads *atomic.Int64
	// cramp makes the disk nearly full.
	cramp func()
}

func newSavesDB(t *testing.T) *savesDB {
	scheduler, sizes := background.NewScheduler(), disk.Sizes{Blocks: 1 << 20, Lookups: 16 << 20, Tables: 64 << 20}
	reads := new(atomic.Int64)
	counted := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads.Add(1)
		}
		return nil
	}))
	shared := disk.NewShared(counted, sizes, scheduler, scheduler.NewClass(background.Steady(1e12)), slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	t.Cleanup(shared.Close)
	var cramped atomic.Bool
	shared.LimitMerges(func(int64) bool { return !cramped.Load() })
	db, err := shared.Open("db", disk.Create, func(err error) { t.Error(err) })
	must(t, err)
	t.Cleanup(func() { must(t, db.Close()) })
	latest := NewLatest(NewShared(scheduler, ledger.New(16<<20)))
	return &savesDB{Collector: NewCollector(db, latest, Kept{Above: 1 << 62}), t: t, writer: Writer{latest: latest}, reads: reads, cramp: func() { cramped.Store(true) }}
}

func rowOf(player int) []byte { return fmt.Appendf(nil, "d%05d", player) }

// save flushes a pack with the saves of every step-th player from first up to end.
func (s *savesDB) save(first, end, step int) {
	content := make([]byte, saveSize)
	must(s.t, s.db.Write(func(b *disk.Batch) (err error) {
		for player := first; player < end; player += step {
			s.version++
			row := rowOf(player)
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

func (s *savesDB) size() (bytes int64) {
	for _, pack := range s.packs() {
		bytes += pack.Size
	}
	return bytes
}

// restart leaves the collector as a start does, when Latest knows no row.
func (s *savesDB) restart() {
	s.latest.Close()
	must(s.t, s.Collect(s.t.Context()))
}

// loadedSavesDB has so many packs of 50 saves.
func loadedSavesDB(t *testing.T, packs int) (_ *savesDB, players int) {
	const inPack = 50
	s := newSavesDB(t)
	for i := range packs {
		s.save(i*inPack, (i+1)*inPack, 1)
	}
	s.restart()
	return s, packs * inPack
}

func TestAnUpdateOfTheCensusReadsOnlyTheNewPacks(t *testing.T) {
	// The reads are counted in a bubble, where Pebble's own have ended before.
	synctest.Test(t, func(t *testing.T) {
		s, players := loadedSavesDB(t, 40)
		s.save(0, players/5, 1)
		synctest.Wait()
		before := s.reads.Load()
		must(t, s.census.update(t.Context(), s.keptAbove()))
		if reads := s.reads.Load() - before; reads >= 20 {
			t.Errorf("it took %d reads", reads)
		}
		for i, u := range s.census.usage {
			if replaced := i < 8; replaced != (u.live == 0) || !replaced && u.dead > 0 {
				t.Errorf("pack %d counts as having %d live bytes and %d dead ones", i, u.live, u.dead)
			}
		}
	})
}

func TestSavesThatDieUnseenAreCollected(t *testing.T) {
	for name, kill := range map[string]func(s *savesDB, end int){
		"by a deleted range": func(s *savesDB, end int) {
			must(t, s.db.Write(func(b *disk.Batch) error { return b.DeleteRange(rowOf(0), rowOf(end)) }))
		},
		"by saves that Latest has forgotten": func(s *savesDB, end int) {
			s.save(0, end, 1)
			s.latest.Close()
		},
	} {
		s, players := loadedSavesDB(t, 20)
		kill(s, players*3/4)
		before := s.size()
		must(t, s.collect(t.Context()))
		if freed := before - s.size(); freed < int64(players)*saveSize/4 {
			t.Errorf("%s: %d of %d bytes are freed", name, freed, before)
		}
	}
}

func TestARewriteKeepsEveryLiveSaveAndNotJustTheProbed(t *testing.T) {
	// Each pack has more live saves than probes, and so few that no sample can miss the waste.
	const inPack, players, liveOneIn = 300, 900, 10
	s := newSavesDB(t)
	for first := 0; first < players; first += inPack {
		s.save(first, first+inPack, 1)
	}
	s.restart()
	must(t, s.db.Write(func(b *disk.Batch) error {
		for player := 0; player < players; player += liveOneIn {
			must(t, b.DeleteRange(rowOf(player+1), rowOf(player+liveOneIn)))
		}
		return nil
	}))
	before := s.size()
	must(t, s.Collect(t.Context()))
	for player := 0; player < players; player += liveOneIn {
		var p Pointer
		must(t, s.db.Read(func(r *disk.Reader) error {
			stored, err := r.Get(rowOf(player))
			must(t, err)
			return p.Decode(stored)
		}))
		must(t, Read(s.db, rowOf(player), &p, func(value []byte) {
			if len(value) != saveSize {
				t.Errorf("the save of player %d has %d bytes", player, len(value))
			}
		}))
	}
	if after := s.size(); after >= before {
		t.Errorf("the packs have %d bytes, and had %d", after, before)
	}
}

// sixthDead has eight packs, in each of which every sixth save is deleted, on a disk that is nearly full.
func sixthDead(t *testing.T) (_ *savesDB, dead int64) {
	const inPack, players = 100, 800
	s := newSavesDB(t)
	for first := 0; first < players; first += inPack {
		s.save(first, first+inPack, 1)
	}
	must(t, s.db.Write(func(b *disk.Batch) error {
		for player := 0; player < players; player += 6 {
			must(t, b.Delete(rowOf(player)))
			dead += saveSize
		}
		return nil
	}))
	s.latest.Close()
	s.cramp()
	return s, dead
}

func TestACensusOfAFewPacksIsCloseToTheirWaste(t *testing.T) {
	s, dead := sixthDead(t)
	const censuses = 400
	var squares float64
	for range censuses {
		n := newCensus(s.db, s.latest, s.limit(), s.keeps)
		must(t, n.update(t.Context(), s.keptAbove()))
		var found int64
		for _, u := range n.usage {
			found += u.dead
		}
		squares += math.Pow(float64(found-dead)/float64(dead), 2)
	}
	// It is about 0.07, and so many censuses measure that to within 0.003.
	if deviation := math.Sqrt(squares / censuses); deviation > 0.11 {
		t.Errorf("a census is off by %.2f of the dead bytes", deviation)
	}
}

// On crowded cores, a class gets no more than it asks for.
func TestCollectionAsksForThePaceThatItsCopyingTakes(t *testing.T) {
	s, _ := sixthDead(t)
	var asked, debt float64
	s.Keep(Kept{Above: s.keptAbove(), Also: func([]byte, wire.Version) bool {
		if debt == 0 {
			asked, debt = s.shared.need().PerSecond*collectWithin.Seconds(), float64(s.shared.Debt())
		}
		return false
	}})
	if must(t, s.Collect(t.Context())); debt == 0 || asked < 2*debt {
		t.Errorf("it has asked to copy %.0f bytes, to free %.0f from packs of which a sixth is dead", asked, debt)
	}
}

func TestSmallPacksThatTheFeedKeepsAreJoinedAndLoseNoValue(t *testing.T) {
	const flushes = 128
	s := newSavesDB(t)
	s.Keep(Kept{})
	for range flushes {
		s.save(0, 1, 1)
	}
	ctx, stop := context.WithCancel(t.Context())
	s.Changed(0)
	var running sync.WaitGroup
	running.Go(func() { _ = s.Run(ctx) })
	for deadline := time.Now().Add(time.Minute); len(s.packs()) > flushes/leastJoined && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	stop()
	if running.Wait(); len(s.packs()) > flushes/leastJoined {
		t.Fatalf("%d packs are left", len(s.packs()))
	}
	must(t, s.db.Read(func(r *disk.Reader) error {
		for version := range wire.Version(flushes) {
			if value, err := r.Get(Name(rowOf(0), version+1)); err != nil || len(value) != saveSize {
				t.Errorf("the save of version %d has %d bytes: %v", version+1, len(value), err)
			}
		}
		return nil
	}))
	s.Keep(Kept{Above: s.version})
	if must(t, s.Collect(t.Context())); s.size() > 2*saveSize {
		t.Errorf("%d bytes are left once the floor has passed them", s.size())
	}
}

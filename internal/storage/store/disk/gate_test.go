package disk

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOpenDoesNotWaitForACompaction(t *testing.T) {
	failed := func(err error) { t.Error(err) }
	s := NewShared(vfs.NewMem(), Sizes{Blocks: 1 << 20}, func() float64 { return 0 }, slog.New(slog.DiscardHandler), failed)
	defer s.Close()
	release := make(chan struct{})
	s.compactions = newPacer(func() float64 {
		<-release
		return 0
	})
	source, err := s.Open("source", Create, failed)
	must(t, err)
	for range deepAt + 2 {
		must(t, source.Write(func(b *Batch) error { return b.Set([]byte("key"), make([]byte, 4*paceStep)) }))
	}
	must(t, source.Checkpoint("copy"))

	copied, err := s.Open("copy", Existing, failed)
	must(t, err)
	close(release)
	// The compaction that was due starts without any further write.
	<-copied.gate.roomy
	must(t, copied.Close())
	must(t, source.Close())
}

func TestLayersAreMergedWhenTheySlowReads(t *testing.T) {
	d := openTestDB(t, vfs.NewMem(), Create, 1<<20)
	for range deepAt - 1 {
		must(t, d.Write(func(b *Batch) error { return b.Set([]byte("key"), []byte("value")) }))
	}
	if d.gate.measure(d.db); d.gate.depth.Load() < deepAt-3 {
		t.Fatalf("with no reads, level 0 was merged down to %d layers", d.gate.depth.Load())
	}
	for range mergeCost * d.gate.baseSize / scanCost / compactAt {
		must(t, d.Read(func(r *Reader) error {
			return r.Scan([]byte("a"), []byte("z"), func(_, _ []byte) (bool, error) { return true, nil })
		}))
	}
	for d.gate.depth.Load() >= compactAt {
		<-d.gate.roomy
	}
}

func TestDatabasesTakeTurnsToCompact(t *testing.T) {
	failed := func(err error) { t.Error(err) }
	s := NewShared(vfs.NewMem(), Sizes{Blocks: 1 << 20}, func() float64 { return 0 }, slog.New(slog.DiscardHandler), failed)
	defer s.Close()
	for s.turns.running.TryAcquire(1) {
	}
	var databases []*DB
	for _, dir := range []string{"kept", "closed"} {
		d, err := s.Open(dir, Create, failed)
		must(t, err)
		for range hurryAt + 2 {
			must(t, d.Write(func(b *Batch) error { return b.Set([]byte("key"), []byte("value")) }))
		}
		must(t, d.WaitForRoom(t.Context()))
		databases = append(databases, d)
	}
	if lagging := s.turns.lagging.Load(); lagging != 2 {
		t.Fatalf("with no turn free, %d of 2 databases lag", lagging)
	}
	must(t, databases[1].Close())
	s.turns.running.Release(1)
	for s.turns.lagging.Load() > 0 {
		<-databases[0].gate.roomy
	}
	must(t, databases[0].Close())
}

func TestLayersOfLargeValuesAreMergedEarly(t *testing.T) {
	d := openTestDB(t, vfs.NewMem(), Create, 1<<20)
	layers := func() int32 { return d.db.Metrics().Levels[0].Sublevels }
	for range deepAt - 1 {
		must(t, d.WaitForRoom(t.Context()))
		must(t, d.Write(func(b *Batch) error { return b.Set([]byte("key"), make([]byte, 1<<20)) }))
		if layers() > deepAt/2 {
			t.Fatalf("level 0 has %d layers", layers())
		}
	}
}

package disk

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/wake"
	"example.com/catena/internal/storage/background"
)

func TestOpenDoesNotWaitForACompaction(t *testing.T) {
	failed := func(err error) { t.Error(err) }
	s := newTestShared(vfs.NewMem(), Sizes{Blocks: 1 << 20}, failed)
	defer s.Close()
	release := make(chan struct{})
	s.merges = background.NewScheduler().NewClass(func() background.Need {
		<-release
		return background.Need{}
	})
	source, err := s.Open("source", Create, failed)
	must(t, err)
	for range deepAt + 2 {
		// One large value would have the source merge at full speed, and leave the copy nothing to do.
		must(t, source.Write(func(b *Batch) error {
			for n := range 16 {
				must(t, b.Set(testKey(n), make([]byte, 16<<10)))
			}
			return nil
		}))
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

func TestCloseAbandonsACompaction(t *testing.T) {
	failed := func(err error) { t.Error(err) }
	s := newTestShared(vfs.NewMem(), Sizes{Blocks: 1 << 20}, failed)
	defer s.Close()
	d, err := s.Open("db", Create, failed)
	must(t, err)
	begun := wake.New()
	const valueSize = 64 << 10
	s.merges = background.NewScheduler().NewClass(func() background.Need {
		begun.Raise()
		<-d.open.Done()
		return background.Need{}
	})
	for layer := range deepAt + 2 {
		must(t, d.Write(func(b *Batch) error {
			return errors.Join(b.Set(testKey(0), nil), b.Set(testKey(1+layer), make([]byte, valueSize)))
		}))
	}
	<-begun
	must(t, d.Close())

	d, err = s.Open("db", Inspect, failed)
	must(t, err)
	if layers := d.db.Metrics().Levels[0].TablesCount; layers < compactAt {
		t.Errorf("%d layers are left, so the merge ran to its end", layers)
	}
	must(t, d.Read(func(r *Reader) error {
		for layer := range deepAt + 2 {
			if value, err := r.Get(testKey(1 + layer)); err != nil || len(value) != valueSize {
				return fmt.Errorf("key %d has %d bytes: %w", 1+layer, len(value), err)
			}
		}
		return nil
	}))
	must(t, d.Close())
}

func TestLayersAreMergedWhenTheySlowReads(t *testing.T) {
	d := openTestDB(t, vfs.NewMem(), Create, 1<<20)
	// The gate asks for a slot while level 0 is shallow, and gets it once that is deep.
	slots := d.gate.slots.running
	must(t, slots.Acquire(t.Context(), compactionSlots()))
	for range deepAt - 1 {
		must(t, d.Write(func(b *Batch) error { return b.Set([]byte("key"), []byte("value")) }))
	}
	slots.Release(compactionSlots())
	must(t, slots.Acquire(t.Context(), compactionSlots()))
	slots.Release(compactionSlots())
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

func TestDatabasesShareSlotsToCompact(t *testing.T) {
	failed := func(err error) { t.Error(err) }
	s := newTestShared(vfs.NewMem(), Sizes{Blocks: 1 << 20}, failed)
	defer s.Close()
	must(t, s.slots.running.Acquire(t.Context(), compactionSlots()))
	var databases []*DB
	for _, dir := range []string{"kept", "closed"} {
		d, err := s.Open(dir, Create, failed)
		must(t, err)
		for range hurryAt + 2 {
			must(t, d.Write(func(b *Batch) error { return b.Set([]byte("key"), []byte("value")) }))
		}
		must(t, d.WaitForRoom(t.Context(), func() {}))
		databases = append(databases, d)
	}
	if lagging := s.slots.behind[len(s.slots.behind)-1].Load(); lagging != 2 || s.slots.pressure() != 1 {
		t.Fatalf("with no slot free, %d of 2 databases lag", lagging)
	}
	must(t, databases[1].Close())
	s.slots.running.Release(1)
	for s.slots.pressure() > 0 {
		<-databases[0].gate.roomy
	}
	must(t, databases[0].Close())
}

func TestLayersOfLargeValuesAreMergedEarly(t *testing.T) {
	d := openTestDB(t, vfs.NewMem(), Create, 1<<20)
	layers := func() int32 { return d.db.Metrics().Levels[0].Sublevels }
	for range deepAt - 1 {
		must(t, d.WaitForRoom(t.Context(), func() {}))
		must(t, d.Write(func(b *Batch) error { return b.Set([]byte("key"), make([]byte, 1<<20)) }))
		if layers() > deepAt/2 {
			t.Fatalf("level 0 has %d layers", layers())
		}
	}
}

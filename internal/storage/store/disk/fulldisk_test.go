package disk

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/base/wake"
)

func TestDeletesFreeSpaceBehindAMergeThatDoesNotFit(t *testing.T) {
	const (
		// free is the longest table that a merge can write.
		free = 64 << 10
		// Pebble's own merge leaves out the newer layers once it would pass 100 MiB.
		largeLayer = 52 << 20
		// hopeless is how many writes may find no space after the deletes.
		hopeless = 12
	)
	var failures atomic.Int64
	failed := wake.New()
	d := openWithoutSurveys(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && HoldsData(op.Path) && op.Offset >= free {
			failures.Add(1)
			failed.Raise()
			return syscall.ENOSPC
		}
		return nil
	})))
	addSmallLayer := func() { must(t, d.Write(func(b *Batch) error { return fill(b, 1) })) }
	// No merge starts before all layers are there.
	slots := d.gate.slots.running
	must(t, slots.Acquire(t.Context(), compactionSlots()))
	// The first layer goes to the last level. The second keeps Pebble from moving a large one down as it is.
	addSmallLayer()
	addSmallLayer()
	value := make([]byte, largeLayer/testKeys)
	for range 2 {
		writeEach(t, d, func(b *Batch, n int) error { return b.Set(testKey(n), value) })
	}
	for range compactAt - 2 {
		addSmallLayer()
	}
	// Pebble would drop, with no merge, a table that one range covers whole.
	must(t, d.Write(func(b *Batch) error { return b.DeleteRange(testKey(1), testKey(testKeys-1)) }))

	// An order stands until the gate has stopped, so the survey ends only with the database.
	var surveying sync.WaitGroup
	surveyed, stopGate := make(chan struct{}), d.stopGate
	d.stopGate = func() { stopGate(); surveying.Wait() }
	slots.Release(compactionSlots())
	surveying.Go(func() {
		defer close(surveyed)
		(&reclaimer{DB: d, full: true}).survey(d.open)
	})
	for waiting, patience := true, time.After(time.Minute); waiting; {
		select {
		case <-failed:
			waiting = failures.Load() < hopeless
		case <-patience:
			waiting = false
		case <-surveyed:
			waiting = false
		}
	}
	if size := tablesSize(d); size > largeLayer {
		t.Fatalf("all keys but two are deleted, %d writes of merges have found no space, and the tables take %d bytes", failures.Load(), size)
	}
}

// Each delete on a full disk may add a layer, and only the last may leave a merge little enough to write.
func TestALevel0ThatNoMergeFitsStillTakesDeletes(t *testing.T) {
	d := openTestDB(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && HoldsData(op.Path) {
			return syscall.ENOSPC
		}
		return nil
	})), Create, 1<<20)
	d.shared.SetFull(true)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for d.db.Metrics().Levels[0].Sublevels < stallAt+3 {
		must(t, d.WaitForRoom(ctx, func() {}))
		must(t, d.Write(func(b *Batch) error { return errors.Join(fill(b, 0), b.Delete(testKey(1))) }))
	}
}

package engine

import (
	"context"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/storage/store/record"
)

// leastStores is about the part of the least budget that the stores get.
const leastStores = 52 << 20

// openTenants returns some that have databases and no tables.
func openTenants(t *testing.T, count int) (tenants []*Tenant) {
	e, err := NewEnv(Options{FS: vfs.NewMem(), Memory: leastStores, Fatal: func(err error) { t.Errorf("fatal: %v", err) }})
	check(t, err)
	t.Cleanup(func() { check(t, e.Close()) })
	for i := range count {
		s := new(e.NewTenant(strconv.Itoa(i), 0, func() {}))
		check(t, s.AttachFolder(func(*Database, record.Meta) {}))
		t.Cleanup(func() { check(t, s.CloseDatabase()) })
		tenants = append(tenants, s)
	}
	return tenants
}

func TestAFlushSlotGoesFirstToAShardThatWaitsAndThenToTheLargest(t *testing.T) {
	shards := openTenants(t, 100)
	slots, began := &flushSlots{}, time.Now().Add(-time.Hour)
	wait := func(shard int, bytes int64, since time.Time) *waitingFlush {
		w := &waitingFlush{shards[shard], since, make(chan struct{})}
		w.shard.env.Memory.Record(w.shard, 0, bytes, 0, 0)
		slots.waiting = append(slots.waiting, w)
		return w
	}
	small, large, starved := wait(0, leastMemtable, began), wait(1, 2<<20, began.Add(time.Minute)), wait(2, 400_000, began.Add(2*time.Minute))
	old := wait(3, 0, began.Add(-10_000*time.Hour))
	awaited, ended := wait(4, leastMemtable, began.Add(3*time.Minute)), make(chan struct{})
	defer close(ended)
	for range 2 {
		awaited.shard.Database().Enqueue(func() error { <-ended; return nil })
	}
	starved.shard.Use.starved.Store(true)
	defer starved.shard.Use.starved.Store(false)
	for i, next := range []*waitingFlush{old, starved, awaited, large, small} {
		if slots.release(); slices.Contains(slots.waiting, next) {
			t.Fatalf("slot %d went to another flush", i)
		}
	}
}

func TestAFlushThatIsCalledOffLosesNoSlot(t *testing.T) {
	s := openTenants(t, 1)[0]
	slots := &flushSlots{free: 2}
	var flushes sync.WaitGroup
	for i := range 2000 {
		ctx, cancel := context.WithCancel(t.Context())
		flushes.Go(func() {
			if slots.acquire(ctx, s) == nil {
				runtime.Gosched()
				slots.release()
			}
		})
		if i%2 == 0 {
			flushes.Go(cancel)
		}
		defer cancel()
	}
	if flushes.Wait(); slots.free != 2 || len(slots.waiting) > 0 {
		t.Fatalf("%d slots are free, and %d flushes wait", slots.free, len(slots.waiting))
	}
}

package store

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

var indexStart, indexEnd = []byte{byte(record.SpaceDeadlines)}, []byte{byte(record.SpaceDeadlines), 0xff}

// awaitAtMost waits for background work to bring a count down.
func (r *replica) awaitAtMost(most int, what string, count func() int) {
	r.t.Helper()
	// On a slow machine each page of the index is a step, after which a pass takes its longest rest.
	const rests = 40 * engine.RestsPerPruneStep * 10 * engine.PruneStep
	for deadline := time.Now().Add(patience + rests); count() > most; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("there are %d %s, want at most %d", count(), what, most)
		}
	}
}

func (r *replica) awaitItems(want int) {
	r.t.Helper()
	r.awaitAtMost(want, "items in the index", func() int { return len(r.indexedDeadlines()) })
	if items := len(r.indexedDeadlines()); items != want {
		r.t.Fatalf("the index has %d items, want %d", items, want)
	}
}

func (r *replica) indexTables() int { return len(must(r.Database().Disk.Tables(indexStart, indexEnd))) }

func (r *replica) wantAllToExpireIn(d time.Duration) {
	r.t.Helper()
	r.chill()
	r.wait(d + time.Minute)
	if r.sweepAll(); len(r.keys()) > 0 {
		r.t.Fatalf("%d keys have not expired", len(r.keys()))
	}
}

func TestALongIndexLosesItsOrphansAfterARestartAndItsOtherKeysExpire(t *testing.T) {
	t.Parallel()
	const keys = 10 * engine.PrunePage
	r := expiringReplica(t)
	r.env.SetFull(true)
	// Each key has two items.
	for _, lifetime := range []time.Duration{2 * time.Hour, time.Hour} {
		for i := range keys {
			r.write(putFor(fmt.Sprint("gone/", i), lifetime), putFor(fmt.Sprint("kept/", i), lifetime))
		}
		r.flush()
	}
	r.write(wire.Op{Code: wire.OpDeletePrefix, Key: []byte("gone/")})
	r.chill()
	if items := len(r.indexedDeadlines()); items != 4*keys {
		t.Fatalf("on a full disk, so few bytes are not worth a file, but the index has gone to %d items", items)
	}
	r.write(putFor("gone/0", time.Hour))
	r.env.SetFull(false)
	r.awaitItems(keys)
	r.wantAllToExpireIn(time.Hour)
}

func TestRenewedKeysLeaveOneItemEachEvenOnAFullDisk(t *testing.T) {
	t.Parallel()
	const keys = engine.PrunePage / 4
	for _, full := range []bool{false, true} {
		r := expiringReplica(t)
		r.env.SetFull(full)
		// So many of these fit in a page that even a step of one page is worth a file.
		name := func(i int) string { return fmt.Sprintf("%01024d", i) }
		for range 40 {
			for i := range keys {
				r.write(putFor(name(i), time.Hour))
			}
			r.flush()
			r.wait(time.Second)
		}
		r.awaitAtMost(keys+engine.PrunePage, "items in the index", func() int { return len(r.indexedDeadlines()) })
		r.wantAllToExpireIn(time.Hour)
	}
}

func TestRisingDeadlinesLeaveNoTableForEachFlush(t *testing.T) {
	t.Parallel()
	const flushes = 150
	r := expiringReplica(t)
	for i := range flushes {
		r.write(putFor(fmt.Sprint(i), time.Hour))
		r.flush()
		r.wait(time.Second)
	}
	if tables := r.indexTables(); tables > flushes/2 {
		t.Errorf("the index has %d tables", tables)
	}
	r.wantAllToExpireIn(time.Hour)
}

func TestAnIndexOfManySmallTablesIsWrittenAnewAtAStart(t *testing.T) {
	t.Parallel()
	const keys = engine.PrunePage
	r := expiringReplica(t)
	for i := range keys {
		r.write(putFor(fmt.Sprint(i), time.Hour))
	}
	r.flush()
	db := r.Database().Disk
	check(t, db.Replace(t.Context(), indexStart, indexEnd, r.env.Classes.Checksums, func(b *disk.Batch) error {
		return db.Read(func(from *disk.Reader) error {
			return from.Scan(indexStart, indexEnd, func(key, _ []byte) (bool, error) {
				check(t, b.Set(bytes.Clone(key), nil))
				return true, b.EndFile()
			})
		})
	}))
	if tables := r.indexTables(); tables != keys {
		t.Fatalf("the pile has %d tables", tables)
	}
	r.reopen()
	r.awaitAtMost(2, "tables of the index", r.indexTables)
	r.awaitItems(keys)
	r.wantAllToExpireIn(time.Hour)
}

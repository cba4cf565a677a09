package disk

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const reclaimValue = 500

// openWithoutSurveys is for a test that makes them itself. The database's own come at
// random moments, and each takes the count of what was written since the last.
func openWithoutSurveys(t *testing.T, fs vfs.FS) *DB {
	d := openTestDB(t, fs, Create, 1<<20)
	d.stopGate()
	d.open, d.abandon = context.WithCancelCause(context.Background())
	var running sync.WaitGroup
	running.Go(func() { d.gate.run(d.open, d.db) })
	d.stopGate = func() { d.abandon(errAbandoned); running.Wait() }
	return d
}

// writeEach makes one batch of what change does to each test key.
func writeEach(t *testing.T, d *DB, change func(b *Batch, n int) error) {
	t.Helper()
	must(t, d.Write(func(b *Batch) error {
		for n := range testKeys {
			must(t, change(b, n))
		}
		return nil
	}))
}

func fill(b *Batch, n int) error { return b.Set(testKey(n), make([]byte, reclaimValue)) }

func tablesSize(d *DB) int64 { return d.db.Metrics().Total().TablesSize }

func TestDeadDataGivesItsSpaceBack(t *testing.T) {
	deleteOne := func(b *Batch, n int) error { return b.Delete(testKey(n)) }
	for name, c := range map[string]struct {
		chosen func(n int) bool
		change func(b *Batch, n int) error
		// left is the size of a chosen key's value afterwards.
		left int
	}{
		"all keys":          {func(int) bool { return true }, deleteOne, 0},
		"two keys in three": {func(n int) bool { return n%3 > 0 }, deleteOne, 0},
		"one stretch":       {func(n int) bool { return n/2000 == 4 }, deleteOne, 0},
		"small ranges": {func(n int) bool { return n%100 < 90 }, func(b *Batch, n int) error {
			if n%10 > 0 {
				return nil
			}
			return b.DeleteRange(testKey(n), testKey(n+10))
		}, 0},
		"smaller values": {func(int) bool { return true }, func(b *Batch, n int) error { return b.Set(testKey(n), make([]byte, 5)) }, 5},
	} {
		t.Run(name, func(t *testing.T) {
			d := openWithoutSurveys(t, vfs.NewMem())
			writeEach(t, d, fill)
			writeEach(t, d, func(b *Batch, n int) error {
				if !c.chosen(n) {
					return nil
				}
				return c.change(b, n)
			})
			// The first survey finds the database busy.
			r := reclaimer{DB: d}
			r.survey(t.Context())
			r.survey(t.Context())

			const rowOverhead = 25
			var live int64
			must(t, d.Read(func(r *Reader) error {
				for n := range testKeys {
					want := reclaimValue
					if c.chosen(n) {
						want = c.left
					}
					if value, err := r.Get(testKey(n)); err != nil || !bytes.Equal(value, make([]byte, want)) {
						t.Fatalf("key %d has %d bytes, not %d: %v", n, len(value), want, err)
					} else if want > 0 {
						live += int64(want) + rowOverhead
					}
				}
				return nil
			}))
			if size := tablesSize(d); size > live+live/50+leastDead {
				t.Errorf("the tables take %d bytes for %d live ones", size, live)
			}
		})
	}
}

func TestASurveyLeavesAloneWhatIsNotWorthACompaction(t *testing.T) {
	d := openWithoutSurveys(t, vfs.NewMem())
	r := reclaimer{DB: d}
	expectNone := func(why string) {
		t.Helper()
		before := tablesSize(d)
		if r.survey(t.Context()); tablesSize(d) != before {
			t.Fatalf("the tables were compacted although %s", why)
		}
	}
	writeEach(t, d, fill)
	expectNone("nothing is dead")
	writeEach(t, d, func(b *Batch, n int) error {
		if n%100 > 0 {
			return nil
		}
		return b.Delete(testKey(n))
	})
	expectNone("little is dead")
	for range 2 {
		writeEach(t, d, fill)
		expectNone("the writes go on")
	}
}

// The gate and the reclaimer run as Open starts them, but with no wait for a survey.
func TestADatabaseClosesDuringAReclaim(t *testing.T) {
	failed := func(err error) { t.Error(err) }
	for round := range 150 {
		s := newTestShared(vfs.NewMem(), Sizes{Blocks: 1 << 20, Lookups: 1 << 20}, failed)
		dbs := make([]*DB, 16)
		for i := range dbs {
			d, err := s.Open(fmt.Sprint("db", i), Create, failed)
			must(t, err)
			for range 2 {
				must(t, d.Write(func(b *Batch) error { return fill(b, 0) }))
			}
			dbs[i] = d
		}
		for _, d := range dbs {
			d.stopGate()
			ctx, cancel := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() { d.gate.run(ctx, d.db) })
			running.Go(func() { (&reclaimer{DB: d}).compact(ctx, []pebble.KeyRange{{Start: []byte{}, End: []byte{Apart}}}) })
			d.stopGate = func() { cancel(); running.Wait() }
		}
		time.Sleep(time.Duration(round%10) * 30 * time.Microsecond)
		var closing sync.WaitGroup
		for _, d := range dbs {
			closing.Go(func() { must(t, d.Close()) })
		}
		closing.Wait()
		s.Close()
	}
}

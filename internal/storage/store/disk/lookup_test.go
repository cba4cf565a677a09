package disk

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/storage/background"
	"example.com/catena/internal/storage/store/disk/lookup"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func unhurried() *background.Class { return background.NewScheduler().NewClass(background.Steady(0)) }

func newTestShared(fs vfs.FS, sizes Sizes, fatal func(error)) *Shared {
	return NewShared(fs, sizes, background.NewScheduler(), unhurried(), slog.New(slog.DiscardHandler), fatal)
}

func openTestDB(t *testing.T, fs vfs.FS, mode Mode, lookupSize int64) *DB {
	failed := func(err error) { t.Error(err) }
	s := newTestShared(fs, Sizes{Blocks: 1 << 20, Lookups: lookupSize}, failed)
	d, err := s.Open("db", mode, failed)
	must(t, err)
	t.Cleanup(func() {
		must(t, d.Close())
		s.Close()
	})
	return d
}

const testKeys = 20000

func testKey(n int) []byte { return fmt.Appendf(nil, "key-%05d", n) }

// writeRandom writes sets, deletes and perhaps a deleted range, in a random part of the keys.
func writeRandom(b *Batch, random *rand.Rand, truth map[int][]byte) error {
	first := random.IntN(testKeys) * random.IntN(2)
	if random.IntN(4) == 0 {
		start := random.IntN(testKeys)
		end := start + 1 + random.IntN(500)
		maps.DeleteFunc(truth, func(n int, _ []byte) bool { return start <= n && n < end })
		if err := b.DeleteRange(testKey(start), testKey(end)); err != nil {
			return err
		}
	}
	for n, step := first, 1+random.IntN(1+random.IntN(400)); n < testKeys; n += 1 + random.IntN(step) {
		var err error
		if random.IntN(5) == 0 {
			delete(truth, n)
			err = b.Delete(testKey(n))
		} else {
			truth[n] = bytes.Repeat([]byte{byte(random.Int())}, 1+random.IntN(1+random.IntN(300)))
			err = b.Set(testKey(n), truth[n])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Compactions run meanwhile, so tables move between levels and vanish under the lookups.
func TestLookupsAgainstAMap(t *testing.T) {
	t.Parallel()
	for seed, room := range []int64{0, 40 << 10, 64 << 20} {
		d := openTestDB(t, vfs.NewMem(), Create, room)
		random, truth := rand.New(rand.NewPCG(uint64(seed), 7)), map[int][]byte{}
		var buffer lookup.Buffer
		results := map[lookup.Result]int{}
		for range 3 * deepAt {
			must(t, d.Write(func(b *Batch) error { return writeRandom(b, random, truth) }))
			must(t, d.Read(func(r *Reader) error {
				for range 500 {
					n := random.IntN(testKeys + 10)
					_, result := d.tables.Get(d.db, testKey(n), &buffer)
					results[result]++
					if got, err := r.Get(testKey(n)); err != nil || !bytes.Equal(got, truth[n]) {
						return fmt.Errorf("with room %d, key %d is %x (%w), want %x", room, n, got, err, truth[n])
					}
				}
				return nil
			}))
		}
		if unsure := results[lookup.Unsure]; unsure == 0 || unsure > min(results[lookup.Found], results[lookup.Absent]) {
			t.Fatalf("with room %d, the results were %v", room, results)
		}
	}
}

func TestLookupsSeeEachWriteThatHasReturned(t *testing.T) {
	d := openTestDB(t, vfs.NewMem(), Create, 1<<20)
	const writes = 200
	var (
		written atomic.Int32
		readers sync.WaitGroup
	)
	for range 3 {
		readers.Go(func() {
			for least := int32(0); least < writes && !t.Failed(); least = written.Load() {
				err := d.Read(func(r *Reader) error {
					got, err := r.Get(testKey(0))
					if least > 0 && (got == nil || int32(got[0]) < least) {
						t.Errorf("got %v after write %d", got, least)
					}
					return err
				})
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	defer readers.Wait()
	defer written.Store(writes)
	for n := range int32(writes) {
		must(t, d.Write(func(b *Batch) error { return b.Set(testKey(0), []byte{byte(n + 1)}) }))
		written.Store(n + 1)
	}
}

func TestColumnarTablesAreStillRead(t *testing.T) {
	fs := vfs.NewMem()
	o := &pebble.Options{FS: fs, FormatMajorVersion: pebble.FormatTableFormatV6, DisableWAL: true}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	old, err := pebble.Open("db", o)
	must(t, err)
	for n := range 3 {
		must(t, old.Set(testKey(n), []byte("old"), pebble.NoSync))
	}
	must(t, old.Flush())
	must(t, old.Close())

	d := openTestDB(t, fs, Existing, 1<<20)
	must(t, d.Write(func(b *Batch) error { return b.Set(testKey(1), []byte("new")) }))
	var got []string
	must(t, d.Read(func(r *Reader) error {
		for n := range 4 {
			value, err := r.Get(testKey(n))
			must(t, err)
			got = append(got, string(value))
		}
		return nil
	}))
	if want := []string{"old", "new", "old", ""}; !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func TestSmallValuesAreReadWithoutTheirLargeNeighbours(t *testing.T) {
	d := openTestDB(t, vfs.NewMem(), Create, 1<<20)
	must(t, d.Write(func(b *Batch) error {
		for n := range 40 {
			must(t, b.Set(testKey(n), make([]byte, 40+n%4/3*75000)))
		}
		return nil
	}))
	var buffer lookup.Buffer
	for n := 0; n < 40; n += 2 {
		if value, _ := d.tables.Get(d.db, testKey(n), &buffer); len(value) != 40 || buffer.Size() > 8<<10 {
			t.Fatalf("got %d bytes from a block of %d", len(value), buffer.Size())
		}
	}
}

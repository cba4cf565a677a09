package disk

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/check/testsize"
)

// A large database has several levels of many tables, deleted ranges that span
// tables, and tables that are only part of a file. Tiny levels give all of that to a small one.
func TestLookupsThroughManyLevelsAndVirtualTables(t *testing.T) {
	t.Parallel()
	for seed := range testsize.Of(uint64(3)) {
		failed := func(err error) { t.Error(err) }
		s := newTestShared(vfs.NewMem(), Sizes{Blocks: 1 << 20, Lookups: 1 << 20}, failed)
		s.baseSize = 8 << 10
		d, err := s.Open("db", Create, failed)
		must(t, err)
		random, truth := rand.New(rand.NewPCG(seed, 11)), map[int][]byte{}
		var most shape
		for round := range 150 {
			must(t, changeSomeKeys(d, random, truth))
			most.widen(t, d)
			must(t, d.Read(func(r *Reader) error {
				for range 400 {
					n := random.IntN(testKeys)
					if got, err := r.Get(testKey(n)); err != nil || !bytes.Equal(got, truth[n]) {
						return fmt.Errorf("seed %d, round %d: key %d is %x (%w), want %x", seed, round, n, got, err, truth[n])
					}
				}
				return nil
			}))
		}
		if most.levels < 3 || most.tablesInLevel < 3 || !most.virtual {
			t.Errorf("seed %d reached only %+v", seed, most)
		}
		must(t, d.Close())
		s.Close()
	}
}

// changeSomeKeys works in a narrow span, so that tables lie side by side.
func changeSomeKeys(d *DB, random *rand.Rand, truth map[int][]byte) error {
	start := random.IntN(testKeys)
	end := start + 1 + random.IntN(testKeys/8)
	forget := func() { maps.DeleteFunc(truth, func(n int, _ []byte) bool { return start <= n && n < end }) }
	kind := random.IntN(15)
	if kind == 0 {
		forget()
		defer d.tables.Changed()
		return d.db.Excise(context.Background(), pebble.KeyRange{Start: testKey(start), End: testKey(end)})
	}
	return d.Write(func(b *Batch) (err error) {
		if kind < 3 {
			forget()
			err = b.DeleteRange(testKey(start), testKey(end))
		}
		for n := start; n < end && err == nil; n += 1 + random.IntN(4) {
			if random.IntN(5) == 0 {
				delete(truth, n)
				err = b.Delete(testKey(n))
			} else {
				truth[n] = fmt.Appendf(nil, "%0*d", random.IntN(200), random.Int())
				err = b.Set(testKey(n), truth[n])
			}
		}
		return err
	})
}

// shape is the most that a database has had below level 0.
type shape struct {
	levels, tablesInLevel int
	virtual               bool
}

func (s *shape) widen(t *testing.T, d *DB) {
	all, err := d.db.SSTables()
	must(t, err)
	levels := 0
	for _, level := range all[1:] {
		levels += min(len(level), 1)
		s.tablesInLevel = max(s.tablesInLevel, len(level))
		for i := range level {
			s.virtual = s.virtual || level[i].Virtual
		}
	}
	s.levels = max(s.levels, levels)
}

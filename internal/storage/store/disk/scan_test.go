package disk

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Compactions run meanwhile. Ranges are of all lengths, and some scans stop early.
func TestShortScansAgainstAMap(t *testing.T) {
	t.Parallel()
	for seed, room := range []int64{0, 40 << 10, 64 << 20} {
		d := openTestDB(t, vfs.NewMem(), Create, room)
		random, truth := rand.New(rand.NewPCG(uint64(seed), 8)), map[int][]byte{}
		scans, forgotten := 0, 0
		for range 3 * deepAt {
			must(t, d.Write(func(b *Batch) error { return writeRandom(b, random, truth) }))
			for range 40 {
				first, limit := random.IntN(testKeys), 1+random.IntN(1<<random.IntN(13))
				end := first + random.IntN(1<<random.IntN(15))
				var got, want []string
				for n := first; n < end && len(want) < limit; n++ {
					if truth[n] != nil {
						want = append(want, string(testKey(n))+string(truth[n]))
					}
				}
				scans++
				must(t, d.Read(func(r *Reader) error {
					return r.ScanShort(testKey(first), testKey(end), func() { got = nil; forgotten++ }, func(key, value []byte) (bool, error) {
						got = append(got, string(key)+string(value))
						return len(got) < limit, nil
					})
				}))
				if !slices.Equal(got, want) {
					t.Fatalf("with room %d, a scan from %d to %d gave %d rows, which are not the %d wanted", room, first, end, len(got), len(want))
				}
			}
		}
		if forgotten == 0 || forgotten > scans/2 {
			t.Fatalf("with room %d, Pebble made %d of %d scans", room, forgotten, scans)
		}
	}
}

// An index may name a table's last block by a key that lies far into the next table.
func TestShortScansCrossTheTablesOfALevel(t *testing.T) {
	d := openTestDB(t, vfs.NewMem(), Create, 1<<20)
	const tables, keysInTable = 5, 300
	must(t, d.Write(func(b *Batch) error {
		for n := range tables * keysInTable {
			if must(t, b.Set(testKey(n), fmt.Appendf(nil, "%100d", n))); n%keysInTable == keysInTable-1 {
				must(t, b.EndFile())
			}
		}
		return nil
	}))
	for first := 0; first < tables*keysInTable; first += 50 {
		next, end := first, min(first+2*keysInTable+1, tables*keysInTable)
		must(t, d.Read(func(r *Reader) error {
			return r.ScanShort(testKey(first), testKey(end), func() { t.Error("Pebble had to scan") }, func(key, _ []byte) (bool, error) {
				if !slices.Equal(key, testKey(next)) {
					t.Fatalf("got %s, want %s", key, testKey(next))
				}
				next++
				return true, nil
			})
		}))
		if next != end {
			t.Fatalf("a scan from %d to %d ended at %d", first, end, next)
		}
	}
}

package disk

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// randomRows draws a batch in stretches, and applies it to truth. A nil value is a delete.
func randomRows(random *rand.Rand, truth map[string][]byte) (prefixes [][]byte, changes map[string][]byte) {
	drawn := map[string]bool{}
	for range random.IntN(3) * random.IntN(30) {
		key := testKey(random.IntN(testKeys))
		drawn[string(key[:len(key)-random.IntN(4)])] = true
	}
	for _, prefix := range slices.Sorted(maps.Keys(drawn)) {
		if len(prefixes) == 0 || !strings.HasPrefix(prefix, string(prefixes[len(prefixes)-1])) {
			prefixes = append(prefixes, []byte(prefix))
			maps.DeleteFunc(truth, func(key string, _ []byte) bool { return strings.HasPrefix(key, prefix) })
		}
	}
	changes = map[string][]byte{}
	for range 30 {
		value, step := [][]byte{nil, {byte(random.Int())}}[random.IntN(2)], 1+random.IntN(2)*random.IntN(300)
		for n, left := random.IntN(testKeys), random.IntN(1000); left > 0 && n < testKeys; n, left = n+step, left-1 {
			changes[string(testKey(n))] = value
		}
	}
	maps.Copy(truth, changes)
	maps.DeleteFunc(truth, func(_ string, value []byte) bool { return value == nil })
	return prefixes, changes
}

func TestRowWriterAgainstAMap(t *testing.T) {
	t.Parallel()
	t.Run("in one file", func(t *testing.T) { writeAgainstAMap(t, 0) })
	t.Run("in small files", func(t *testing.T) { writeAgainstAMap(t, 4<<10) })
}

func writeAgainstAMap(t *testing.T, largestFile int64) {
	d := openTestDB(t, vfs.NewMem(), Create, 1<<20)
	d.shared.LimitFiles(func() int64 { return largestFile })
	random, truth := rand.New(rand.NewPCG(1, 1)), map[string][]byte{}
	for round := range 90 {
		prefixes, changes := randomRows(random, truth)
		// A slow disk uses up the time for reading at once, partway, or never.
		slowFrom := []int{0, random.IntN(len(changes)), -1}[round%3]
		must(t, d.Write(func(b *Batch) error {
			return b.WriteRows(prefixes, func(w *RowWriter) error {
				w.mostReading = time.Hour
				for i, key := range slices.Sorted(maps.Keys(changes)) {
					if i == slowFrom {
						w.mostReading = 0
					}
					if value := changes[key]; value == nil {
						must(t, w.Delete([]byte(key)))
					} else {
						must(t, w.Set([]byte(key), value))
					}
				}
				return nil
			})
		}))
		got := map[string][]byte{}
		must(t, d.Read(func(r *Reader) error {
			return r.Scan(nil, []byte{0xff}, func(key, value []byte) (bool, error) {
				got[string(key)] = bytes.Clone(value)
				return true, nil
			})
		}))
		if !maps.EqualFunc(got, truth, bytes.Equal) {
			t.Fatalf("after batch %d the database has %d keys, and should have %d", round, len(got), len(truth))
		}
	}
}

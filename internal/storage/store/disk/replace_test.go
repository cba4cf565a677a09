package disk

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// whileChanging calls look again and again, while change is called for so many rounds.
func whileChanging(t *testing.T, rounds int, change func(round int) error, look func() error) {
	var done atomic.Bool
	var lookers sync.WaitGroup
	for range 2 {
		lookers.Go(func() {
			for ; !done.Load(); runtime.Gosched() {
				if err := look(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	defer lookers.Wait()
	defer done.Store(true)
	for round := 0; round < rounds && !t.Failed(); round++ {
		must(t, change(round))
	}
}

// lacks looks for a key both by a lookup and by a scan.
func (d *DB) lacks(key []byte) error {
	return d.Read(func(r *Reader) error {
		value, err := r.Get(key)
		scanned := false
		err = errors.Join(err, r.Scan(key, after(key), func(_, _ []byte) (bool, error) { scanned = true; return false, nil }))
		if err == nil && (value == nil || !scanned) {
			return errors.New("a reader did not find " + string(key))
		}
		return err
	})
}

func TestAKeyThatIsWrittenAgainIsNeverMissing(t *testing.T) {
	d, key := openTestDB(t, vfs.NewMem(), Create, 1<<20), []byte{Apart, '1'}
	write := func(b *Batch) error { return b.Set(key, []byte("value")) }
	must(t, d.Write(write))
	replace := func(int) error { return d.Replace(t.Context(), key, after(key), unhurried(), write) }
	whileChanging(t, 1000, replace, func() error { return d.lacks(key) })
}

// Otherwise a collection would take a new pack's values for dead, since it could not yet see their rows.
func TestAListedTableCanBeRead(t *testing.T) {
	d := openTestDB(t, vfs.NewMem(), Create, 1<<20)
	write := func(round int) error {
		return d.Write(func(b *Batch) error { return b.Set(append([]byte{Apart}, testKey(round)...), []byte("value")) })
	}
	whileChanging(t, 300, write, func() error {
		tables, err := d.Tables([]byte{Apart}, []byte{Apart + 1})
		if err != nil || len(tables) == 0 {
			return err
		}
		return d.lacks(tables[len(tables)-1].Last)
	})
}

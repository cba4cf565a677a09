package disk

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The reads come from within the ingestion, so one that waited for it would never end.
func TestReadersSeeTheEarlierStateUntilAnIngestionHasEnded(t *testing.T) {
	d, apart := openTestDB(t, vfs.NewMem(), Create, 1<<20), []byte{Apart, '1'}
	expect := func(want string, wantApart int) {
		t.Helper()
		must(t, d.Read(func(r *Reader) error {
			value, err := r.Get(testKey(1))
			if string(value) != want {
				t.Errorf("a lookup found %q, not %q", value, want)
			}
			var scanned []byte
			err = errors.Join(err, r.Scan(testKey(0), testKey(2), func(_, value []byte) (bool, error) {
				scanned = bytes.Clone(value)
				return true, nil
			}))
			if string(scanned) != want {
				t.Errorf("a scan found %q, not %q", scanned, want)
			}
			return err
		}))
		if t.Failed() {
			return
		}
		if tables, err := d.Tables(apart, after(apart)); err != nil || len(tables) != wantApart {
			t.Errorf("%d tables are listed, not %d: %v", len(tables), wantApart, err)
		}
	}
	must(t, d.Write(func(b *Batch) error { return b.Set(testKey(1), []byte("old")) }))
	b := &Batch{db: d, job: unhurried().NewJob(context.Background())}
	must(t, b.commit(func(b *Batch) error {
		return errors.Join(b.Set(testKey(1), []byte("new")), b.EndFile(), b.Set(apart, []byte("value")))
	}, func() error {
		must(t, d.db.Ingest(t.Context(), b.paths))
		must(t, d.db.Compact(t.Context(), testKey(0), testKey(2), false))
		expect("old", 0)
		return nil
	}))
	expect("new", 1)
}

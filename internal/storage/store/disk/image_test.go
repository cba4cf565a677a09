package disk

import (
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// imageOfDeletedRows returns an image whose tables the database has given up. It was made while nothing could be written.
func imageOfDeletedRows(t *testing.T, fs vfs.FS) (d *DB, _ *Image, table string) {
	var full atomic.Bool
	failed := func(err error) { t.Error(err) }
	s := newTestShared(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	})), Sizes{Blocks: 1 << 20, Lookups: 1 << 20}, failed)
	t.Cleanup(s.Close)
	d, err := s.Open("db", Create, failed)
	must(t, err)
	writeEach(t, d, fill)
	d.db.TestOnlyWaitForCleaning()
	full.Store(true)
	image, err := d.Image()
	must(t, err)
	full.Store(false)

	must(t, d.Replace(t.Context(), []byte("k"), []byte("l"), unhurried(), func(b *Batch) error { return b.Set(testKey(0), nil) }))
	for d.images.removed.Load() == 0 {
		// A reader of the database's own may have had the table.
		d.db.TestOnlyWaitForCleaning()
	}
	return d, image, "db/" + image.Names[slices.IndexFunc(image.Names, HoldsData)]
}

func TestAnImageTakesNoSpaceAndKeepsItsTablesUntilItIsDiscarded(t *testing.T) {
	fs, other := vfs.NewMem(), vfs.NewMem()
	d, image, table := imageOfDeletedRows(t, fs)
	defer d.Close()
	must(t, other.MkdirAll("db", 0o700))
	var size int64
	for _, name := range image.Names {
		from, err := image.Open("db/" + name)
		must(t, err)
		to, err := other.Create("db/"+name, vfs.WriteCategoryUnspecified)
		must(t, err)
		n, err := io.Copy(to, from)
		must(t, errors.Join(err, from.Close(), to.Close()))
		size += n
	}
	if size != image.Size || d.Passing() < size-image.Memory {
		t.Errorf("the image has %d bytes and says %d, and %d are passing", size, image.Size, d.Passing())
	}
	must(t, openTestDB(t, other, Existing, 1<<20).Read(func(r *Reader) error {
		for n := range testKeys {
			if value, err := r.Get(testKey(n)); len(value) != reclaimValue {
				t.Fatalf("key %d of the copy has %d bytes: %v", n, len(value), err)
			}
		}
		return nil
	}))
	must(t, image.Discard())
	if _, err := fs.Stat(table); err == nil || d.images.removed.Load() != 0 {
		t.Error("the table outlasts the image")
	}
}

func TestAnImageLeavesTheNextDatabaseInItsFolderAlone(t *testing.T) {
	fs := vfs.NewMem()
	d, image, table := imageOfDeletedRows(t, fs)
	must(t, d.Close())
	if _, err := fs.Stat(table); err == nil {
		t.Error("the table outlasts the database")
	}
	next, err := fs.Create(table, vfs.WriteCategoryUnspecified)
	must(t, err)
	must(t, next.Close())
	if f, err := image.Open(table); err == nil && f.Close() == nil {
		t.Error("the image passes another's table off as its own")
	}
	must(t, image.Discard())
	_, err = fs.Stat(table)
	must(t, err)
}

package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// damagedTable is a database whose newer table hides every key of the older.
type damagedTable struct {
	fs      *vfs.MemFS
	path    string
	content []byte
	truth   [][]byte
}

func newDamagedTable(t *testing.T) *damagedTable {
	const keys, cut = 3, 1
	dt := &damagedTable{fs: vfs.NewCrashableMem(), truth: make([][]byte, keys)}
	d := openTestDB(t, dt.fs, Create, 1<<20)
	must(t, d.Write(func(b *Batch) error {
		for n := range keys {
			must(t, b.Set(testKey(n), []byte("old")))
		}
		return nil
	}))
	must(t, d.Write(func(b *Batch) error {
		must(t, b.DeleteRange(testKey(0), testKey(cut)))
		must(t, b.Delete(testKey(cut)))
		for n := cut + 1; n < keys; n++ {
			dt.truth[n] = fmt.Appendf(nil, "new %d", n)
			must(t, b.Set(testKey(n), dt.truth[n]))
		}
		return nil
	}))
	names, err := dt.fs.List("db")
	must(t, err)
	dt.path = "db/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !HoldsData(name) }))
	f, err := dt.fs.Open(dt.path)
	must(t, err)
	dt.content, err = io.ReadAll(f)
	must(t, errors.Join(err, f.Close()))
	return dt
}

// try changes one byte of the newer table. It returns an error unless every use is right or reports damage.
func (dt *damagedTable) try(t *testing.T, offset int, flips byte) error {
	fs, content := dt.fs.CrashClone(vfs.CrashCloneCfg{}), bytes.Clone(dt.content)
	content[offset] ^= flips
	f, err := fs.Create(dt.path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.Write(content)
	must(t, errors.Join(err, f.Close()))

	s := NewShared(fs, Sizes{Blocks: 1 << 20, Lookups: 1 << 20}, func() float64 { return 0 }, slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	defer s.Close()
	d, err := s.Open("db", Existing, func(error) {})
	must(t, err)
	defer func() { _ = d.Close() }()
	results := []error{s.Verify(dt.path)}
	for n, want := range dt.truth {
		var got, scanned []byte
		getErr := d.Read(func(r *Reader) error {
			value, err := r.Get(testKey(n))
			got = bytes.Clone(value)
			return err
		})
		scanErr := d.Read(func(r *Reader) error {
			return r.Scan(testKey(n), testKey(n+1), func(_, value []byte) (bool, error) {
				scanned = bytes.Clone(value)
				return true, nil
			})
		})
		if getErr == nil && !bytes.Equal(got, want) || scanErr == nil && !bytes.Equal(scanned, want) {
			return fmt.Errorf("key %d is %q, and %q in a scan, want %q", n, got, scanned, want)
		}
		results = append(results, getErr, scanErr)
	}
	return errors.Join(slices.DeleteFunc(results, IsCorrupt)...)
}

func TestDamageToATableGivesNoWrongAnswer(t *testing.T) {
	dt := newDamagedTable(t)
	for offset := 0; offset < len(dt.content); offset += 3 {
		if err := dt.try(t, offset, 1<<(offset%8)); err != nil {
			t.Errorf("byte %d of %d: %v", offset, len(dt.content), err)
		}
	}
}

// No checksum covers the footer of a table of rows.
func TestDamageToATablesFooterGivesNoWrongAnswer(t *testing.T) {
	const footerSize = 53
	dt := newDamagedTable(t)
	for offset := len(dt.content) - footerSize; offset < len(dt.content); offset++ {
		for _, flips := range []byte{1, 2, 3, 5, 6, 7, 4, 8, 16, 32, 64, 128} {
			if err := dt.try(t, offset, flips); err != nil {
				t.Errorf("byte %d of %d, flipped by %d: %v", offset, len(dt.content), flips, err)
			}
		}
	}
}

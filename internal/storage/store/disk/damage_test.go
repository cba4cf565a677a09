package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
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
	dt.path = newestTable(t, dt.fs)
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

	s := newTestShared(fs, Sizes{Blocks: 1 << 20, Lookups: 1 << 20}, func(err error) { t.Error(err) })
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
	t.Parallel()
	dt := newDamagedTable(t)
	for offset := 0; offset < len(dt.content); offset += 3 {
		if err := dt.try(t, offset, 1<<(offset%8)); err != nil {
			t.Errorf("byte %d of %d: %v", offset, len(dt.content), err)
		}
	}
}

// No checksum covers the footer of a table of rows.
func TestDamageToATablesFooterGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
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

// The error is the package's own, which shows that Pebble has not searched the block for the flipped bit.
func TestDamageToALargeBlockIsFoundWithoutASearch(t *testing.T) {
	for name, c := range map[string]struct {
		keys, size int
		block      func(*sstable.Layout) block.Handle
	}{
		"a value":  {1, 1 << 20, func(l *sstable.Layout) block.Handle { return l.Data[0].Handle }},
		"a filter": {50_000, 1, func(l *sstable.Layout) block.Handle { return l.Filter[0].Handle }},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			s := newTestShared(fs, Sizes{Blocks: 1 << 20, Lookups: 1 << 20}, func(err error) { t.Error(err) })
			defer s.Close()
			d, err := s.Open("db", Create, func(error) {})
			must(t, err)
			defer func() { _ = d.Close() }()
			// Only a table above another has its filter read.
			must(t, d.Write(func(b *Batch) error { return b.Set(testKey(0), nil) }))
			must(t, d.Write(func(b *Batch) error {
				for n := range c.keys {
					must(t, b.Set(testKey(n), make([]byte, c.size)))
				}
				return nil
			}))
			path := newestTable(t, fs)
			f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			must(t, err)
			readable, err := sstable.NewSimpleReadable(f)
			must(t, err)
			r, err := sstable.NewReader(t.Context(), readable, d.options.MakeReaderOptions())
			must(t, err)
			layout, err := r.Layout()
			must(t, err)
			handle := c.block(layout)
			_, err = f.WriteAt([]byte("damage"), int64(handle.Offset+handle.Length/2))
			must(t, errors.Join(err, r.Close()))

			get := d.Read(func(r *Reader) error {
				_, err := r.Get(testKey(0))
				return err
			})
			for _, err := range []error{get, s.Verify(path)} {
				if !IsCorrupt(err) || !strings.Contains(err.Error(), "fails its check") {
					t.Errorf("got %v", err)
				}
			}
		})
	}
}

func newestTable(t *testing.T, fs vfs.FS) string {
	names, err := fs.List("db")
	must(t, err)
	return "db/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !HoldsData(name) }))
}

// A manifest may lose its end, and so take the database back. It must not make look-ups and scans disagree.
func TestACutManifestGivesOneStateOrNone(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := newTestShared(fs, Sizes{Blocks: 1 << 20, Lookups: 1 << 20}, func(err error) { t.Error(err) })
	defer s.Close()
	for _, mode := range []Mode{Create, Existing} {
		d, err := s.Open("db", mode, func(error) {})
		must(t, err)
		must(t, errors.Join(d.Write(func(b *Batch) error { return b.Set(testKey(0), []byte{byte(mode)}) }), d.Close()))
	}
	names, err := fs.List("db")
	must(t, err)
	path := "db/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST") }))
	manifest, err := durable.ReadFile(fs, path)
	must(t, err)
	for length := range len(manifest) + 1 {
		// Under the race detector, a MemFS garbles the bytes that it was given.
		must(t, durable.ReplaceFile(fs, path, bytes.Clone(manifest[:length])))
		d, err := s.Open("db", Inspect, func(error) {})
		if err == nil && d.CheckSequence() != nil {
			err = errors.Join(d.CheckSequence(), d.Close())
		}
		if IsCorrupt(err) && length < len(manifest) {
			continue
		}
		must(t, err)
		var got, scanned []byte
		must(t, d.Read(func(r *Reader) error {
			value, err := r.Get(testKey(0))
			got = bytes.Clone(value)
			return errors.Join(err, r.Scan(testKey(0), testKey(1), func(_, value []byte) (bool, error) {
				scanned = bytes.Clone(value)
				return true, nil
			}))
		}))
		if must(t, d.Close()); !bytes.Equal(got, scanned) {
			t.Fatalf("with %d of %d bytes, a look-up gives %v and a scan %v", length, len(manifest), got, scanned)
		}
	}
}

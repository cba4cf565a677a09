package disk

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/storage/store/disk/lookup"
)

const bareKeys = 120

func bareKey(i int) []byte   { return fmt.Appendf([]byte{Apart}, "%03d", i) }
func bareValue(i int) []byte { return bytes.Repeat(bareKey(i), 250+i) }

func writeAt(t *testing.T, fs vfs.FS, path string, content []byte, offset int) {
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.WriteAt(content, int64(offset))
	must(t, err)
	must(t, f.Close())
}

// bareDatabase returns a copy of one that release 0.6.0 wrote. Its table has two thirds of the values without keys and backwards, and padding before its footer.
func bareDatabase(t *testing.T) vfs.FS {
	fs := vfs.NewMem()
	_, err := vfs.Clone(vfs.Default, fs, "testdata/bare-0.6.0", "db")
	must(t, err)
	return fs
}

func TestEveryReaderFindsValuesWithoutTheirKeysInAPaddedTable(t *testing.T) {
	d := openTestDB(t, bareDatabase(t), Existing, 1<<20)
	must(t, d.shared.Verify(d.tableFiles()[0]))
	var buffer lookup.Buffer
	for i := range 2 * bareKeys {
		if got, result := d.tables.Get(d.db, bareKey(i/2), &buffer); result != lookup.Found || !bytes.Equal(got, bareValue(i/2)) {
			t.Fatalf("the lookup of key %d gives %d and %.20q", i/2, result, got)
		}
	}
	seen := 0
	visit := func(key, value []byte) (bool, error) {
		if i := seen % bareKeys; !bytes.Equal(key, bareKey(i)) || !bytes.Equal(value, bareValue(i)) {
			t.Fatalf("row %d of a scan is %q with %.20q", i, key, value)
		}
		seen++
		return true, nil
	}
	must(t, d.Read(func(r *Reader) error { return r.Scan([]byte{Apart}, []byte{Apart + 1}, visit) }))
	must(t, d.Read(func(r *Reader) error { return r.ScanShort([]byte{Apart}, []byte{Apart + 1}, func() {}, visit) }))
	if seen != 2*bareKeys {
		t.Errorf("two scans saw %d rows", seen)
	}
}

func TestDamageToAValueWithoutItsKeyIsFound(t *testing.T) {
	fs := bareDatabase(t)
	s := newTestShared(fs, Sizes{Blocks: 1 << 20, Lookups: 1 << 20}, func(err error) { t.Error(err) })
	defer s.Close()
	d, err := s.Open("db", Existing, func(error) {})
	must(t, err)
	defer func() { must(t, d.Close()) }()
	path := d.tableFiles()[0]
	content, err := durable.ReadFile(fs, path)
	must(t, err)
	const harmed = 100
	writeAt(t, fs, path, []byte("?"), bytes.Index(content, slices.Repeat(bareKey(harmed), 2)))
	if err := s.Verify(path); !IsCorrupt(err) {
		t.Errorf("a check of the file gives %v", err)
	}
	if err := d.Read(func(r *Reader) error { _, err := r.Get(bareKey(harmed)); return err }); !IsCorrupt(err) {
		t.Errorf("a read gives %v", err)
	}
}

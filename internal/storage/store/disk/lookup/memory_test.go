package lookup

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestMemoryIsBoundedAndGivenBack(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	o := &pebble.Options{FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatTableFormatV6, DisableWAL: true}
	o.Experimental.EnableColumnarBlocks = func() bool { return false }
	o.Levels[0] = pebble.LevelOptions{
		BlockSize: 256, IndexBlockSize: 1024, FilterPolicy: Filter{},
		Compression: func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	o.EnsureDefaults()
	db, err := pebble.Open("db", o)
	must(err)
	defer func() { must(db.Close()) }()
	const keys, room = 10000, 32 << 10
	key := func(n int) []byte { return fmt.Appendf(nil, "key-%05d", n) }
	for n := range keys {
		must(db.Set(key(n), key(-n), pebble.NoSync))
	}
	must(db.Flush())

	m := NewMemory(room)
	m.nextSweep.Store(1 << 62)
	tables := NewTables(o.FS, "db", o.MakeReaderOptions(), m)
	readAll := func() {
		var b Buffer
		for n := range keys {
			if value, result := tables.Get(db, key(n), &b); result != Found || string(value) != string(key(-n)) {
				t.Fatalf("key %d: %q with result %d", n, value, result)
			}
		}
		if used := m.used.Load(); used < room/2 || used > room {
			t.Fatalf("%d of %d bytes are used", used, room)
		}
	}
	readAll()
	if m.sweep(); m.used.Load() == 0 {
		t.Fatal("a table that is being read lost its memory")
	}
	if m.sweep(); m.used.Load() != 0 {
		t.Fatalf("an unread table keeps %d bytes", m.used.Load())
	}
	readAll()
	if tables.Close(); m.used.Load() != 0 || len(m.open) != 0 {
		t.Fatalf("%d bytes and %d tables are left", m.used.Load(), len(m.open))
	}
}

package lookup

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

const keys = 10000

func key(n int) []byte { return fmt.Appendf(nil, "key-%05d", n) }

// fixture is a database whose first layer has all keys. It counts the reads of its lookups.
type fixture struct {
	*Tables
	db    *pebble.DB
	reads int
}

func newFixture(t *testing.T, m *Memory) *fixture { return newFixtureWith(t, m, Filter{}) }

func newFixtureWith(t *testing.T, m *Memory, filter Filter) *fixture {
	o := &pebble.Options{FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatTableFormatV6, DisableWAL: true, DisableAutomaticCompactions: true}
	o.Experimental.EnableColumnarBlocks = func() bool { return false }
	o.Levels[0] = pebble.LevelOptions{
		BlockSize: 256, IndexBlockSize: 1024, FilterPolicy: filter,
		Compression: func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	o.EnsureDefaults()
	db, err := pebble.Open("db", o)
	must(t, err)
	t.Cleanup(func() { must(t, db.Close()) })
	f := &fixture{db: db}
	counted := errorfs.Wrap(o.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			f.reads++
		}
		return nil
	}))
	m.nextSweep.Store(1 << 62)
	f.Tables = NewTables(counted, "db", o.MakeReaderOptions(), m)
	f.addLayer(t, 1)
	return f
}

// addLayer writes one key in every step.
func (f *fixture) addLayer(t *testing.T, step int) {
	for n := 0; n < keys; n += step {
		must(t, f.db.Set(key(n), key(-n), pebble.NoSync))
	}
	must(t, f.db.Flush())
	f.Changed()
}

// read looks up one key in every step, and returns how many blocks that took.
func (f *fixture) read(t *testing.T, step int) int {
	before := f.reads
	var b Buffer
	for n := 0; n < keys; n += step {
		if value, result := f.Get(f.db, key(n), &b); result != Found || string(value) != string(key(-n)) {
			t.Fatalf("key %d: %q with result %d", n, value, result)
		}
	}
	return f.reads - before
}

func TestNeighboursShareARead(t *testing.T) {
	if reads := newFixture(t, NewMemory(1<<20)).read(t, 1); reads > keys/4 {
		t.Errorf("%d keys in a row took %d reads", keys, reads)
	}
}

func TestASampleKeepsNoFilter(t *testing.T) {
	f := newFixture(t, NewMemory(1<<20))
	f.addLayer(t, 2)
	if samples := f.Sample(f.db, []byte{0xff}, 1<<10, func() {}); len(samples) < 100 {
		t.Fatalf("there are %d samples", len(samples))
	}
	if used := f.memory.used.Load(); used >= keys/2*filterBitsPerKey/8 {
		t.Errorf("%d bytes are kept", used)
	}
}

func TestDeepFiltersMakeWayForThoseOfLevel0(t *testing.T) {
	const layers, step = 10, 37
	f := newFixture(t, NewMemory(1<<20))
	f.read(t, step)
	// The table moves to the last level with its filter, and the memory is full.
	must(t, f.db.Compact(t.Context(), key(0), key(keys), false))
	f.Changed()
	f.read(t, step)
	f.memory.limit = f.memory.used.Load()
	for range layers {
		f.addLayer(t, 20)
	}
	f.read(t, step)
	if reads := f.read(t, step); reads > 2*keys/step {
		t.Errorf("%d lookups took %d reads", keys/step, reads)
	}
	if used := f.memory.used.Load(); used > f.memory.limit {
		t.Errorf("%d of %d bytes are used", used, f.memory.limit)
	}
	if f.Close(); f.memory.used.Load() != 0 {
		t.Errorf("%d bytes are left", f.memory.used.Load())
	}
}

func TestAnEmptyFilterIsNeitherReadNorKept(t *testing.T) {
	f := newFixtureWith(t, NewMemory(1<<20), Filter{OnlyFor: 'n'})
	f.read(t, 37)
	for table := range f.memory.open {
		if filter := table.open.Load().filter.content(); filter != nil {
			t.Errorf("a filter of %d bytes is kept", len(filter))
		}
	}
}

func TestAFilterThatMadeWayDoesNotComeAndGoWithLevel0(t *testing.T) {
	const step = 37
	m := NewMemory(1 << 20)
	deep := newFixture(t, m)
	must(t, deep.db.Compact(t.Context(), key(0), key(keys), false))
	deep.Changed()
	deep.read(t, step)
	usual := deep.read(t, step)
	m.limit = m.used.Load() + 100
	for range 5 {
		shallow := newFixture(t, m)
		shallow.read(t, keys)
		shallow.Close()
		if reads := deep.read(t, step); reads > usual {
			t.Fatalf("the lookups took %d reads, and %d before", reads, usual)
		}
	}
	m.limit *= 2
	if reads := deep.read(t, step); reads != usual+1 {
		t.Errorf("with room for the filter the lookups took %d reads, and %d before", reads, usual)
	}
}

func TestMemoryIsBoundedAndGivenBack(t *testing.T) {
	const room = 32 << 10
	m := NewMemory(room)
	tables := newFixture(t, m)
	readAll := func() {
		tables.read(t, 1)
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

func TestTablesWithLongKeysKeepToTheLimit(t *testing.T) {
	const tables, keysInTable, limit = 48, 500, 2 * leastMaps
	m := NewMemory(limit)
	f := newFixture(t, m)
	long := func(n int) []byte { return fmt.Appendf(nil, "long-%01000d", n) }
	for n := 0; n < 2*tables*keysInTable; n += 2 {
		must(t, f.db.Set(long(n), key(n), pebble.NoSync))
		if n%(2*keysInTable) == 0 {
			must(t, f.db.Flush())
		}
	}
	must(t, f.db.Flush())
	f.Changed()
	b := Buffer{passing: true}
	for n := 0; n < 2*tables*keysInTable; n += 37 {
		b.Forget()
		value, result := f.Get(f.db, long(n), &b)
		if n%2 == 0 && (result != Found || string(value) != string(key(n))) || n%2 == 1 && result != Absent {
			t.Fatalf("key %d: %q with result %d", n, value, result)
		}
		if used := m.used.Load(); used > limit/2 {
			t.Fatalf("the tables take %d bytes", used)
		}
	}
}

func TestSamplesReachAllOfATableWithLongKeys(t *testing.T) {
	const count = 2000
	f := newFixture(t, NewMemory(1<<20))
	for n := range count {
		must(t, f.db.Set(fmt.Appendf(nil, "long-%01000d", n), key(n), pebble.NoSync))
	}
	must(t, f.db.Flush())
	f.Changed()
	// Each row is a block, and several times as long as the step.
	sampled := map[string]bool{}
	for _, s := range f.Sample(f.db, []byte("z"), 200, func() {}) {
		if s.Key[0] == 'l' {
			sampled[string(s.Key)] = true
		}
	}
	if len(sampled) != count {
		t.Fatalf("the samples have %d of %d keys", len(sampled), count)
	}
}

func TestTheTablesAreListedOnceForAllThatAMergeDeletes(t *testing.T) {
	f := newFixture(t, NewMemory(1<<20))
	f.addLayer(t, 2)
	f.addLayer(t, 3)
	levels, err := f.List(f.db)
	must(t, err)
	must(t, f.db.Compact(t.Context(), key(0), key(keys), false))
	before := f.views
	for _, merged := range levels[0] {
		f.Deleted(merged.FileNum)
		f.read(t, 37)
	}
	if len(levels[0]) < 3 || f.views != before+1 {
		t.Errorf("the deletion of %d tables had them listed %d times", len(levels[0]), f.views-before)
	}
}

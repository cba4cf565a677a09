// Package lookup finds single keys and short ranges in the tables of a Pebble database.
//
// Pebble's iterator reads a block in every layer that may have a key, the last
// level always among them, and each block that it reads pushes another out of
// its cache. Rows are cached above this package, so those blocks are seldom
// read twice. A lookup here keeps only filters and indexes in memory, stops at
// the newest layer that has the key, and reads that one block into a buffer.
// A scan reads into buffers too, and takes adjacent blocks at once.
//
// It answers only the plain case. Whatever else it meets (a deleted range, a
// table in another format, a file that is gone, a failed read, a bad checksum)
// it calls Unsure, and the caller asks Pebble. So Pebble alone judges errors and damage.
//
// It relies on a database with no memtable, no snapshots and no merge operator.
package lookup

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

// Result is what a lookup learned.
type Result int

// The results.
const (
	Unsure Result = iota
	Found
	Absent
	// deeper says that one table has nothing on the key.
	deeper
)

// Tables follows the tables of one database. It is safe for concurrent use.
type Tables struct {
	fs      vfs.FS
	dir     string
	options sstable.ReaderOptions
	memory  *Memory

	// view is nil until a lookup needs it, and after each change.
	view atomic.Pointer[view]

	mu    sync.Mutex
	known map[pebble.TableNum]*table
	// held keeps the view, even once some of its files are gone.
	held bool
	// views counts those that have been made. incomplete says that the last may have files that known lacks.
	views      int
	incomplete bool
}

// view is the tables at one moment. It never changes.
type view struct {
	// A layer's tables are in order and do not overlap. The newest layer comes first.
	layers [][]*table
	// levels and err are what Pebble answered when it was asked for the tables.
	levels [][]pebble.SSTableInfo
	err    error
}

// NewTables follows the database in dir.
func NewTables(fs vfs.FS, dir string, options sstable.ReaderOptions, memory *Memory) *Tables {
	return &Tables{fs: fs, dir: dir, options: options, memory: memory, known: map[pebble.TableNum]*table{}}
}

// Hold keeps lookups and lists to the tables that db has now, until Changed.
func (ts *Tables) Hold(db *pebble.DB) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.currentLocked(db)
	ts.held = true
}

// Changed must be called after the database has gained tables. Every lookup that begins later sees them.
func (ts *Tables) Changed() {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.held = false
	ts.view.Store(nil)
}

// Deleted lets go of a table whose file has been removed.
func (ts *Tables) Deleted(number pebble.TableNum) {
	ts.mu.Lock()
	t := ts.known[number]
	delete(ts.known, number)
	// A merge's tables go one by one, and the view that follows the first has none of the others.
	if !ts.held && (t != nil && t.listedIn == ts.views || ts.incomplete) {
		ts.view.Store(nil)
	}
	ts.mu.Unlock()
	if t != nil {
		t.retire()
	}
}

// Close lets go of every table. No lookup may follow.
func (ts *Tables) Close() {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for _, t := range ts.known {
		t.retire()
	}
	clear(ts.known)
}

// List returns the tables that a lookup sees, by level. They must not be changed.
func (ts *Tables) List(db *pebble.DB) ([][]pebble.SSTableInfo, error) {
	v := ts.current(db)
	return v.levels, v.err
}

func (ts *Tables) current(db *pebble.DB) *view {
	if v := ts.view.Load(); v != nil {
		return v
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return ts.currentLocked(db)
}

func (ts *Tables) currentLocked(db *pebble.DB) *view {
	if v := ts.view.Load(); v != nil {
		return v
	}
	levels, err := db.SSTables()
	ts.views, ts.incomplete = ts.views+1, err != nil
	v := &view{levels: levels, err: err}
	defer ts.view.Store(v)
	if err != nil {
		return v
	}
	// Level 0 is listed from oldest to newest, and its tables may overlap.
	for _, info := range slices.Backward(levels[0]) {
		v.layers = append(v.layers, []*table{ts.tableLocked(&info, 0)})
	}
	for above, level := range levels[1:] {
		var layer []*table
		for i := range level {
			layer = append(layer, ts.tableLocked(&level[i], above+1))
		}
		if len(layer) > 0 {
			v.layers = append(v.layers, layer)
		}
	}
	return v
}

func (ts *Tables) tableLocked(info *pebble.SSTableInfo, level int) *table {
	if t := ts.known[info.FileNum]; t != nil {
		t.moveTo(level)
		t.listedIn = ts.views
		return t
	}
	t := &table{
		tables: ts, number: info.FileNum, first: info.Smallest.UserKey, last: info.Largest.UserKey,
		endsBefore: info.Largest.IsExclusiveSentinel(), retired: info.Virtual, listedIn: ts.views,
	}
	t.moveTo(level)
	// A virtual table is part of a file, and its end is not announced.
	if info.Virtual {
		ts.incomplete = true
	} else {
		ts.known[info.FileNum] = t
	}
	return t
}

// Get looks a key up in db, which must be the database that ts follows. The value is valid until b is used again.
func (ts *Tables) Get(db *pebble.DB, key []byte, b *Buffer) ([]byte, Result) {
	v := ts.current(db)
	if v.err != nil {
		return nil, Unsure
	}
	// A table may be shut during a lookup, to make way for another. Pebble would need more memory for it than a new try.
	const tries = 8
	for range tries {
		candidates := b.near.candidatesFor(v, key, b)
		value, result := lookIn(candidates, key, b)
		if result != Unsure {
			return value, result
		}
		shut := slices.ContainsFunc(candidates, func(c candidate) bool { return c.file != nil && c.file.closed() })
		if b.Forget(); !shut {
			break
		}
	}
	return nil, Unsure
}

func lookIn(candidates []candidate, key []byte, b *Buffer) ([]byte, Result) {
	signed := sign(xxh3.Hash(key))
	for i := range candidates {
		candidates[i].lacking = signed.lacking(candidates[i].filter)
	}
	for i := range candidates {
		switch c := &candidates[i]; {
		case c.file == nil || c.file.deletes(key):
			return nil, Unsure
		case c.lacking == 0:
			if value, result := c.table.get(c.file, key, b); result != deeper {
				return value, result
			}
		}
	}
	return nil, Absent
}

// candidate is a table whose range has the key.
type candidate struct {
	table   *table
	file    *file
	filter  []byte
	lacking uint64
}

// firstReaching returns the place of the layer's first table that does not end before the key.
func firstReaching(layer []*table, key []byte) int {
	return sort.Search(len(layer), func(i int) bool { return layer[i].reaches(key) })
}

// candidateIn returns the zero value if no table of the layer has the key in its range.
func candidateIn(layer []*table, key []byte, b *Buffer) candidate {
	i := firstReaching(layer, key)
	if i == len(layer) || bytes.Compare(key, layer[i].first) < 0 {
		return candidate{}
	}
	return layer[i].candidate(b)
}

func (t *table) candidate(b *Buffer) candidate {
	c := candidate{table: t, file: t.file()}
	if c.file == nil {
		return c
	}
	if c.filter = c.file.filter.content(); c.filter == nil && !b.passing {
		c.filter = c.table.keep(c.file, &c.file.filter, c.table.filterRank())
	}
	return c
}

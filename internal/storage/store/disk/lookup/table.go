package lookup

import (
	"bytes"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// table is one of the database's files. It is opened by the first lookup that needs it.
type table struct {
	tables      *Tables
	number      pebble.TableNum
	first, last []byte
	// endsBefore says that last is the end of a deleted range, and so not part of the table.
	endsBefore bool

	open atomic.Pointer[file]
	// used says that a lookup has come since the last sweep.
	used atomic.Bool

	// mu is held to open, to keep a block and to shut.
	mu sync.Mutex
	// retired says that the table must not be opened.
	retired bool
}

func (t *table) reaches(key []byte) bool {
	order := bytes.Compare(key, t.last)
	return order < 0 || order == 0 && !t.endsBefore
}

func (t *table) get(f *file, key []byte, b *Buffer) ([]byte, Result) {
	i := sort.Search(len(f.indexes), func(i int) bool { return bytes.Compare(key, f.indexes[i].last) <= 0 })
	if i == len(f.indexes) {
		return nil, deeper
	}
	index := t.keep(f, &f.indexes[i].part, forIndex)
	if index == nil {
		index = f.read(f.indexes[i].handle, &b.bytes)
	}
	if !b.start(index, false) {
		return nil, Unsure
	}
	entry := b.rows.SeekGE(key, 0)
	if entry == nil {
		return nil, deeper
	}
	handle, n := block.DecodeHandle(entry.InPlaceValue())
	if n == 0 || !b.start(f.read(handle, &b.bytes), true) {
		return nil, Unsure
	}
	row := b.rows.SeekGE(key, 0)
	if row == nil || !bytes.Equal(row.K.UserKey, key) {
		return nil, deeper
	}
	switch row.Kind() {
	case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
		return row.InPlaceValue(), Found
	case pebble.InternalKeyKindDelete:
		return nil, Absent
	default:
		return nil, Unsure
	}
}

// file returns the open file, or nil if only Pebble can read the table.
func (t *table) file() *file {
	if !t.used.Load() {
		t.used.Store(true)
	}
	if f := t.open.Load(); f != nil {
		return f
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open.Load() == nil && !t.retired {
		f, err := openFile(t)
		if t.retired = err != nil; err == nil {
			t.open.Store(f)
			t.tables.memory.join(t, f.size)
		}
	}
	return t.open.Load()
}

// keep returns a part of f from memory. It returns nil if there is no room for it, or it cannot be read.
func (t *table) keep(f *file, p *part, use purpose) []byte {
	if kept := p.kept.Load(); kept != nil {
		return *kept
	}
	memory, size := t.tables.memory, int64(p.handle.Length)
	if size == 0 || !memory.take(size, use) {
		return nil
	}
	var buffer []byte
	content := f.read(p.handle, &buffer)
	if use == forIndex {
		content = shrink(content)
	}
	if content == nil && t.open.Load() == f {
		// Otherwise each lookup would read it again, and Pebble never come to judge it.
		t.retire()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if content != nil && t.open.Load() == f && p.kept.CompareAndSwap(nil, &content) {
		f.size += int64(len(content))
		size -= int64(len(content))
	}
	memory.give(size)
	return content
}

// shut frees the table's memory and closes its file, until the next lookup.
func (t *table) shut() {
	t.mu.Lock()
	f := t.open.Swap(nil)
	if f != nil {
		t.tables.memory.leave(t, f.size)
	}
	t.mu.Unlock()
	if f != nil {
		f.close()
	}
}

func (t *table) retire() {
	t.mu.Lock()
	t.retired = true
	t.mu.Unlock()
	t.shut()
}

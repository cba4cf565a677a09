package lookup

import (
	"bytes"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"example.com/catena/internal/storage/store/disk/blocks"
)

// table is one of the database's files. It is opened by the first lookup that needs it.
type table struct {
	tables      *Tables
	number      pebble.TableNum
	first, last []byte
	// endsBefore says that last is the end of a deleted range, and so not part of the table.
	endsBefore bool
	// listedIn is the number of the last view that has it. The mutex of tables guards it.
	listedIn int

	// level changes when Pebble moves the table down.
	level atomic.Int64
	open  atomic.Pointer[file]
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
	if !b.holds(f, key) {
		if result := t.load(f, key, b); result != Found {
			return nil, result
		}
	}
	row := b.rows.SeekGE(key, 0)
	if row == nil || !bytes.Equal(row.K.UserKey, key) {
		return nil, deeper
	}
	if result := resultOf(&row.K); result != Found {
		return nil, result
	}
	if f.hasBare {
		return f.follow(row.InPlaceValue(), b)
	}
	return row.InPlaceValue(), Found
}

// follow returns the value that a row has or points to, given its bytes with their prefix.
func (f *file) follow(prefixed []byte, b *Buffer) ([]byte, Result) {
	if len(prefixed) == 0 {
		return nil, Unsure
	}
	if block.ValuePrefix(prefixed[0]).IsInPlaceValue() {
		return prefixed[1:], Found
	}
	handle, ok := blocks.BareHandle(prefixed[1:])
	if b.from = 0; ok {
		if value := f.read(handle, &b.bytes); value != nil {
			return value, Found
		}
	}
	return nil, Unsure
}

// resultOf returns what a row says about its key.
func resultOf(key *pebble.InternalKey) Result {
	switch key.Kind() {
	case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
		return Found
	case pebble.InternalKeyKindDelete:
		return Absent
	default:
		return Unsure
	}
}

// loadIndex points b at the index that would list the key's block.
func (t *table) loadIndex(f *file, key []byte, b *Buffer) Result {
	i := sort.Search(len(f.indexes), func(i int) bool { return bytes.Compare(key, f.indexes[i].last) <= 0 })
	if i == len(f.indexes) {
		return deeper
	}
	unlisted, readable := f.unlistedBefore(i), true
	j := sort.Search(len(unlisted), func(j int) bool {
		readable = readable && b.start(f.read(unlisted[j], &b.bytes), false)
		return !readable || b.rows.SeekGE(key, 0) != nil
	})
	var index []byte
	if j < len(unlisted) {
		index = f.read(unlisted[j], &b.bytes)
	} else {
		index = t.readIndex(f, &f.indexes[i], b)
	}
	if !readable || !b.start(index, false) {
		return Unsure
	}
	return Found
}

func (t *table) readIndex(f *file, x *index, b *Buffer) []byte {
	content := x.content()
	if content == nil && !b.passing {
		content = t.keep(f, &x.part, indexRank(t.filterRank()))
	}
	if content == nil {
		content = f.read(x.handle, &b.bytes)
	}
	return content
}

// load reads the block of rows that would have the key into b.
func (t *table) load(f *file, key []byte, b *Buffer) Result {
	if result := t.loadIndex(f, key, b); result != Found {
		return result
	}
	entry := b.rows.SeekGE(key, 0)
	if entry == nil {
		return deeper
	}
	b.first, b.last = append(b.first[:0], key...), append(b.last[:0], entry.K.UserKey...)
	handle, n := block.DecodeHandle(entry.InPlaceValue())
	if n == 0 || !b.start(f.read(handle, &b.bytes), !f.hasBare) {
		return Unsure
	}
	b.from = f.id
	return Found
}

// file returns the open file, or nil if only Pebble can read the table.
func (t *table) file() *file {
	if !t.used.Load() {
		t.used.Store(true)
	}
	if f := t.open.Load(); f != nil {
		return f
	}
	f := t.openOnce()
	if f != nil {
		// No table's mutex may be held while another is shut.
		t.tables.memory.makeWayFor(t)
	}
	return f
}

func (t *table) openOnce() *file {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open.Load() == nil && !t.retired {
		f, err := openFile(t)
		if t.retired = err != nil; err == nil {
			t.open.Store(f)
			t.tables.memory.join(t, f)
		}
	}
	return t.open.Load()
}

func (t *table) filterRank() rank { return rank(t.level.Load()) }

// moveTo notes the table's level.
func (t *table) moveTo(level int) {
	if t.level.Swap(int64(level)) != int64(level) && t.open.Load() != nil {
		t.tables.memory.noteFilter(t)
	}
}

// keep reads a part of f into memory. It returns nil if there is no room for it, or it cannot be read.
// It does so too while another lookup is reading it, since going without is quicker than to wait.
func (t *table) keep(f *file, p *part, r rank) []byte {
	memory, size := t.tables.memory, int64(p.handle.Length)
	if size == 0 || p.loading.Load() || !memory.take(size, r) {
		return nil
	}
	if p.loading.Swap(true) {
		memory.give(size)
		return nil
	}
	defer p.loading.Store(false)
	var buffer []byte
	content := f.read(p.handle, &buffer)
	if p == &f.filter {
		defer memory.noteFilter(t)
	} else {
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

func (t *table) dropFilter() {
	t.mu.Lock()
	defer t.mu.Unlock()
	f := t.open.Load()
	if f == nil {
		return
	}
	if filter := f.filter.kept.Swap(nil); filter != nil {
		f.size -= int64(len(*filter))
		t.tables.memory.give(int64(len(*filter)))
	}
}

// shut frees the table's memory and closes its file, until the next lookup.
func (t *table) shut() {
	t.mu.Lock()
	f := t.open.Swap(nil)
	if f != nil {
		t.tables.memory.leave(t, f)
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

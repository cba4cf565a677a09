package feed

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store/arena"
	"example.com/catena/internal/storage/store/packs"
)

// View is what a reader knows of the applied state.
type View struct {
	State
	Version wire.Version
	Time    int64
	Ranges  cluster.RangeTable
	// Incoming is the offer of a range that is on its way here, or nil.
	Incoming *move.Message
	// Empty says that the shard could still take a restore, and Restoring that it does.
	Empty, Restoring bool
	// Came and Lacks are as in record.Gaps.
	Came, Lacks int64
	Losses      Losses
}

// Tail has a database's records that are not on disk yet. The methods that add belong to the shard's owner.
type Tail struct {
	pool *arena.Pool
	// active, and the sizes of the segments that the owner has not released, are the owner's.
	active Segment
	frozen []int64
	header []byte

	milestones atomic.Pointer[[]Milestone]
	archived   atomic.Int32
	end        atomic.Uint64

	// copying is held by readers while they copy from the pool, and by a flush to take its segment from them.
	copying sync.RWMutex
	mu      sync.Mutex
	view    View
	// heard is what the archives' commands have said since the head last asked.
	heard []changes.Slot
	// shown is the active segment as of the view. sealed lists those before it, and is replaced as a whole.
	shown  Segment
	sealed []*Segment
}

// Segment is the records between two flushes. Its lists and streams only grow, so a copy of it stays valid.
type Segment struct {
	records, values stream
	blocks          []span
	// open follows the blocks, and may be empty.
	open  span
	large []largeValue
}

// span is a block in a segment's stream.
type span struct {
	after wire.Version
	// last is its last record, and valueBytes the size of the segment's large values up to there.
	last       changes.Run
	valueBytes int
	at, size   int
}

type largeValue struct {
	version wire.Version
	// name is its key in a pack.
	name     []byte
	at, size int
}

// NewTail returns an empty one.
func NewTail(pool *arena.Pool) *Tail { return &Tail{pool: pool} }

// AddValue takes a large value of the record that Add is given next.
func (t *Tail) AddValue(version wire.Version, name, value []byte) {
	g := &t.active
	g.large = append(g.large, largeValue{version, name, g.values.size, len(value)})
	g.values.write(t.pool, value)
}

// Add takes the record that has moved the shard on from the version before.
func (t *Tail) Add(before, version wire.Version, time int64, body []byte) {
	g := &t.active
	if o := &g.open; o.size == 0 || o.size >= fullBlock || o.last.Version != before {
		g.endBlock()
		g.open = span{after: before, last: changes.Run{Version: before}, at: g.records.size}
	}
	t.header = g.open.last.AppendHeader(t.header[:0], version, time, len(body))
	g.records.write(t.pool, t.header)
	g.records.write(t.pool, body)
	g.open.size, g.open.valueBytes = g.records.size-g.open.at, g.values.size
}

func (g *Segment) endBlock() {
	if g.open.size > 0 {
		g.blocks, g.open = append(g.blocks, g.open), span{}
	}
}

// Publish shows readers all that has been added.
func (t *Tail) Publish(v *View) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.view, t.shown = *v, t.active
	t.end.Store(uint64(v.Version))
}

// View returns what was last published.
func (t *Tail) View() View {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.view
}

// End returns the version of the view, and takes no lock.
func (t *Tail) End() wire.Version { return wire.Version(t.end.Load()) }

// Freeze ends the active segment, all of which is published, and returns it. Drop must follow its flush, and Release that.
func (t *Tail) Freeze() *Segment {
	g := t.active
	g.endBlock()
	t.active, t.frozen = Segment{}, append(t.frozen, g.size())
	t.mu.Lock()
	defer t.mu.Unlock()
	t.shown, t.sealed = Segment{}, append(slices.Clip(t.sealed), &g)
	return &g
}

// Drop frees the oldest frozen segment, which is on disk. It waits for readers, so the owner must not call it.
func (t *Tail) Drop() {
	t.copying.Lock()
	defer t.copying.Unlock()
	t.mu.Lock()
	g := t.sealed[0]
	t.sealed = slices.Clone(t.sealed[1:])
	t.mu.Unlock()
	g.free(t.pool)
}

// Release stops counting the oldest frozen segment.
func (t *Tail) Release() { t.frozen = t.frozen[1:] }

// Sizes returns the bytes of the active segment, and of the frozen ones.
func (t *Tail) Sizes() (active, frozen int64) {
	for _, size := range t.frozen {
		frozen += size
	}
	return t.active.size(), frozen
}

// Free gives back all memory, once no reader or flush is left.
func (t *Tail) Free() {
	for len(t.sealed) > 0 {
		t.Drop()
	}
	t.active.free(t.pool)
	t.active, t.frozen = Segment{}, nil
	t.Publish(new(View))
}

// archivedFor is how many calls of Archived a raw read lasts for.
const archivedFor = 3

// Archived reports whether a raw reader has come lately. A head asks once a second, and then logs its time for that reader.
func (t *Tail) Archived() bool { return t.archived.Load() > 0 && t.archived.Add(-1) >= 0 }

// Hear takes the word of an archive's command. Any goroutine may call it.
func (t *Tail) Hear(news changes.Slot) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.heard = append(slices.DeleteFunc(t.heard, func(old changes.Slot) bool { return old.Archive == news.Archive }), news)
}

// TakeHeard returns each archive's last word, once.
func (t *Tail) TakeHeard() (heard []changes.Slot) {
	t.mu.Lock()
	defer t.mu.Unlock()
	heard, t.heard = t.heard, nil
	return heard
}

// SetMilestones takes those of the tables on disk, in order. Any goroutine may call it, and Milestones.
func (t *Tail) SetMilestones(milestones []Milestone) { t.milestones.Store(&milestones) }

// Milestones returns what SetMilestones was last given.
func (t *Tail) Milestones() []Milestone { return *cmp.Or(t.milestones.Load(), new([]Milestone)) }

func (g *Segment) size() int64 {
	return int64(len(g.records.chunks)+len(g.values.chunks)) * arena.ChunkSize
}

func (g *Segment) free(pool *arena.Pool) {
	for _, chunk := range slices.Concat(g.records.chunks, g.values.chunks) {
		pool.Free(chunk)
	}
}

// search calls find with each segment, oldest first, until it returns true. Meanwhile none is freed.
func (t *Tail) search(find func(*Segment) bool) bool {
	t.copying.RLock()
	defer t.copying.RUnlock()
	t.mu.Lock()
	sealed, shown := t.sealed, t.shown
	t.mu.Unlock()
	return slices.ContainsFunc(sealed, find) || find(&shown)
}

// blockAfter copies into b the block with the first record above a version, and reports whether memory has that record.
func (t *Tail) blockAfter(version wire.Version, b *block) (found bool) {
	t.search(func(g *Segment) bool {
		s := g.open
		if i, _ := slices.BinarySearchFunc(g.blocks, version+1, func(s span, v wire.Version) int { return cmp.Compare(s.last.Version, v) }); i < len(g.blocks) {
			s = g.blocks[i]
		}
		if found = s.after <= version && version < s.last.Version; found {
			b.after, b.records = s.after, g.records.read(t.pool, b.records[:0], s.at, s.size)
		}
		return found
	})
	return found
}

// value appends a large value, and reports whether memory has it.
func (t *Tail) value(b []byte, version wire.Version, name []byte) (_ []byte, found bool) {
	found = t.search(func(g *Segment) bool {
		i, _ := slices.BinarySearchFunc(g.large, version, func(l largeValue, v wire.Version) int { return cmp.Compare(l.version, v) })
		for ; i < len(g.large) && g.large[i].version == version; i++ {
			if l := &g.large[i]; bytes.Equal(l.name, name) {
				b = g.values.read(t.pool, b, l.at, l.size)
				return true
			}
		}
		return false
	})
	return b, found
}

// Tables makes the tables of a flush. It passes write each one's size, and a function that gives its pairs to set.
// No table has much more than room bytes.
func (t *Tail) Tables(g *Segment, floor wire.Version, room int64, write func(size int64, fill func(set func(key, value []byte) error) error) error) error {
	var (
		plain, stored []byte
		packing       packer
	)
	blocks, valuesBefore := g.blocks, 0
	for ; len(blocks) > 0 && blocks[0].last.Version <= floor; blocks = blocks[1:] {
		valuesBefore = blocks[0].valueBytes
	}
	for len(blocks) > 0 {
		n, size := 1, int64(blocks[0].size)
		for ; n < len(blocks) && size+int64(blocks[n].size) <= min(room, fullTable); n++ {
			size += int64(blocks[n].size)
		}
		err := write(size, func(set func(key, value []byte) error) error {
			for _, s := range blocks[:n] {
				plain = g.records.read(t.pool, plain[:0], s.at, s.size)
				stored = packing.append(stored[:0], block{s.after, plain})
				if err := set(Milestone{Version: s.last.Version, Time: s.last.Time, ValueBytes: int64(s.valueBytes - valuesBefore)}.key(), stored); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		valuesBefore, blocks = blocks[n-1].valueBytes, blocks[n:]
	}
	return nil
}

// Values visits a frozen segment's large values that are to be kept. content may put the bytes in buffer, which it may grow.
func (t *Tail) Values(g *Segment, kept packs.Kept, visit func(name []byte, size int, content func(buffer *[]byte) []byte)) {
	for _, l := range g.large {
		if kept.Has(l.name) {
			visit(l.name, l.size, func(buffer *[]byte) []byte {
				*buffer = g.values.read(t.pool, (*buffer)[:0], l.at, l.size)
				return *buffer
			})
		}
	}
}

// stream is bytes in chunks of the pool. Those below a size that a reader has been shown never change.
type stream struct {
	chunks []arena.Ref
	size   int
}

func (s *stream) write(pool *arena.Pool, b []byte) {
	for len(b) > 0 {
		if s.size == len(s.chunks)*arena.ChunkSize {
			s.chunks = append(s.chunks, pool.Take())
		}
		n := copy(pool.Bytes(s.chunks[len(s.chunks)-1], arena.ChunkSize)[s.size%arena.ChunkSize:], b)
		b, s.size = b[n:], s.size+n
	}
}

func (s *stream) read(pool *arena.Pool, to []byte, at, size int) []byte {
	to = slices.Grow(to, size)
	for end := at + size; at < end; {
		piece := pool.Bytes(s.chunks[at/arena.ChunkSize], arena.ChunkSize)[at%arena.ChunkSize:]
		piece = piece[:min(len(piece), end-at)]
		to, at = append(to, piece...), at+len(piece)
	}
	return to
}

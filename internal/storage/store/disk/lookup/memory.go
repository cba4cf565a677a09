package lookup

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// sweepEvery is how long a table must go unread to lose its memory to others.
	sweepEvery = 5 * time.Second
	// maxOpen is the number of open tables past which the unread ones are closed.
	maxOpen = 4096
	// The open tables' maps may take half of the limit, or leastMaps.
	leastMaps      = 1 << 20
	openingInLimit = 4
)

// Memory is the room that a node's lookups have for filters and indexes.
// What has been let in stays while its table is read at all, unless a more useful block needs
// its place: with more tables than room, taking turns would cost a read each time and gain nothing.
type Memory struct {
	limit int64
	// withheld is the part of limit that the open databases have taken, and yielded the part that other work needs for now.
	withheld, yielded, used atomic.Int64
	// maps is the part of used that the open tables cannot do without.
	maps atomic.Int64
	// opening bounds the bytes that are read to open tables, to a part of the limit.
	opening *semaphore.Weighted
	// nextSweep is in Unix nanoseconds.
	nextSweep atomic.Int64
	// lastRank is at least the rank of every filter that is kept. It changes under mu.
	lastRank atomic.Int64

	mu   sync.Mutex
	open map[*table]struct{}
}

// NewMemory returns room for limit bytes.
func NewMemory(limit int64) *Memory {
	return &Memory{limit: limit, opening: semaphore.NewWeighted(limit / openingInLimit), open: map[*table]struct{}{}}
}

// Withhold sets how much of the limit is taken by others. Half of it always remains. What is kept already goes only as usual.
func (m *Memory) Withhold(bytes int64) { m.withheld.Store(max(bytes, 0)) }

// Yield is like Withhold, but what is kept beyond the room that remains goes with the next sweep.
func (m *Memory) Yield(bytes int64) {
	if m.yielded.Store(max(bytes, 0)); m.mustYield() {
		m.sweepSoon()
	}
}

func (m *Memory) mustYield() bool { return m.yielded.Load() > 0 && m.used.Load() > m.Room() }

// Room is the bytes that may be kept.
func (m *Memory) Room() int64 { return m.limit - min(m.withheld.Load()+m.yielded.Load(), m.limit/2) }

// borrow waits for room to read a block that is not kept, and returns the function that gives it back.
func (m *Memory) borrow(size int64) (giveBack func()) {
	size = min(size, m.limit/openingInLimit)
	_ = m.opening.Acquire(context.Background(), size) // the context never ends
	return func() { m.opening.Release(size) }
}

// rank orders blocks by the reads that a byte of them saves, the most first. A filter's rank is
// its level: any level's filters save about a read in each lookup, and the deeper level's are several times larger.
type rank int64

// indexRank counts on an index being a tenth of a filter's size.
func indexRank(level rank) rank { return max(level-2, 0) }

// take reports whether a block may be kept. Filters of a later rank make way for it.
func (m *Memory) take(size int64, r rank) bool {
	for m.used.Load()+size > m.Room() {
		if m.sweepSoon(); size > m.Room() || r >= rank(m.lastRank.Load()) || !m.dropFilterAfter(r) {
			return false
		}
	}
	m.used.Add(size)
	return true
}

// noteFilter follows the keeping of a filter, and its table's move to another level.
func (m *Memory) noteFilter(r rank) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.lastRank.Store(max(m.lastRank.Load(), int64(r)))
}

// dropFilterAfter frees a filter of the last rank, and reports whether that comes after r.
func (m *Memory) dropFilterAfter(r rank) bool {
	var (
		last     *table
		lastRank rank
	)
	m.mu.Lock()
	for t := range m.open {
		if f := t.open.Load(); f != nil && f.filter.kept.Load() != nil && t.filterRank() > lastRank {
			last, lastRank = t, t.filterRank()
		}
	}
	m.lastRank.Store(int64(lastRank))
	m.mu.Unlock()
	if lastRank <= r {
		return false
	}
	last.dropFilter()
	return true
}

func (m *Memory) give(size int64) { m.used.Add(-size) }

// makeWayFor follows the opening of a table, which no lookup can do without. It shuts others, in no order, while the maps take too much.
func (m *Memory) makeWayFor(opened *table) {
	m.shutWhile(func() bool { return m.maps.Load() > max(m.Room()/2, leastMaps) }, opened)
}

func (m *Memory) shutWhile(tooMuch func() bool, spared *table) {
	for tooMuch() {
		other := m.anyBut(spared)
		if other == nil {
			return
		}
		other.shut()
	}
}

func (m *Memory) anyBut(spared *table) *table {
	m.mu.Lock()
	defer m.mu.Unlock()
	for t := range m.open {
		if t != spared {
			return t
		}
	}
	return nil
}

func (m *Memory) join(t *table, f *file) {
	m.used.Add(f.size)
	m.maps.Add(f.mapSize)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.open[t] = struct{}{}; len(m.open) > maxOpen {
		m.sweepSoon()
	}
}

func (m *Memory) leave(t *table, f *file) {
	m.give(f.size)
	m.maps.Add(-f.mapSize)
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.open, t)
}

func (m *Memory) sweepSoon() {
	now, due := time.Now().UnixNano(), m.nextSweep.Load()
	if now >= due && m.nextSweep.CompareAndSwap(due, now+int64(sweepEvery)) {
		go m.sweep()
	}
}

// sweep shuts the tables that no lookup has read since the sweep before, and any others whose memory is needed.
func (m *Memory) sweep() {
	var unread []*table
	m.mu.Lock()
	for t := range m.open {
		if !t.used.Swap(false) {
			unread = append(unread, t)
		}
	}
	m.mu.Unlock()
	for _, t := range unread {
		t.shut()
	}
	m.shutWhile(m.mustYield, nil)
}

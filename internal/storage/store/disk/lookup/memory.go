package lookup

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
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
	// slackInRoom is the part of the room that is left for level 0 to grow into.
	slackInRoom = 8
	// levels is how many a database has.
	levels = len(pebble.Options{}.Levels)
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
	// lastRank is at least the rank of every filter that is kept, and droppedRank that of the last which made way, or zero. They change under mu.
	lastRank, droppedRank atomic.Int64

	mu   sync.Mutex
	open map[*table]struct{}
	// filters has those whose filters are kept, by rank.
	filters [levels]map[*table]struct{}
}

// NewMemory returns room for limit bytes.
func NewMemory(limit int64) *Memory {
	m := &Memory{limit: limit, opening: semaphore.NewWeighted(limit / openingInLimit), open: map[*table]struct{}{}}
	for r := range m.filters {
		m.filters[r] = map[*table]struct{}{}
	}
	return m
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
	for room := m.roomFor(r); m.used.Load()+size > room; {
		if m.sweepSoon(); size > room || r >= rank(m.lastRank.Load()) || !m.dropFilterAfter(r) {
			return false
		}
	}
	m.used.Add(size)
	return true
}

// roomFor keeps the ranks that have had to make way out of the last part of the room. Level 0 grows and is merged
// all the time, and they would otherwise be read again after each merge, only to go with the next flushes.
func (m *Memory) roomFor(r rank) int64 {
	room := m.Room()
	if dropped := rank(m.droppedRank.Load()); dropped > 0 && r >= dropped {
		return room - room/slackInRoom
	}
	return room
}

// noteFilter follows the keeping of a filter, and its table's move to another level.
func (m *Memory) noteFilter(t *table) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.forgetFilterLocked(t)
	if f, r := t.open.Load(), t.filterRank(); f != nil && f.filter.kept.Load() != nil {
		m.filters[r][t] = struct{}{}
		m.lastRank.Store(max(m.lastRank.Load(), int64(r)))
	}
}

func (m *Memory) forgetFilterLocked(t *table) {
	for _, tables := range m.filters {
		delete(tables, t)
	}
}

// dropFilterAfter frees a filter of the last rank, and reports whether that comes after r.
func (m *Memory) dropFilterAfter(r rank) bool {
	t := m.takeFilterAfter(r)
	if t != nil {
		t.dropFilter()
	}
	return t != nil
}

func (m *Memory) takeFilterAfter(r rank) *table {
	m.mu.Lock()
	defer m.mu.Unlock()
	for last := rank(m.lastRank.Load()); last > r; last-- {
		for t := range m.filters[last] {
			delete(m.filters[last], t)
			m.droppedRank.Store(int64(last))
			return t
		}
		m.lastRank.Store(int64(last - 1))
	}
	return nil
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
	m.forgetFilterLocked(t)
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

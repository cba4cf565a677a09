package lookup

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// sweepEvery is how long a table must go unread to lose its memory to others.
	sweepEvery = 5 * time.Second
	// maxOpen is the number of open tables past which the unread ones are closed.
	maxOpen = 4096
)

// Memory is the room that a node's lookups have for filters and indexes.
// What has been let in stays while its table is read at all, unless a more useful block needs
// its place: with more tables than room, taking turns would cost a read each time and gain nothing.
type Memory struct {
	limit int64
	used  atomic.Int64
	// nextSweep is in Unix nanoseconds.
	nextSweep atomic.Int64
	// lastRank is at least the rank of every filter that is kept. It changes under mu.
	lastRank atomic.Int64

	mu   sync.Mutex
	open map[*table]struct{}
}

// NewMemory returns room for limit bytes.
func NewMemory(limit int64) *Memory { return &Memory{limit: limit, open: map[*table]struct{}{}} }

// rank orders blocks by the reads that a byte of them saves, the most first. A filter's rank is
// its level: any level's filters save about a read in each lookup, and the deeper level's are several times larger.
type rank int64

// indexRank counts on an index being a tenth of a filter's size.
func indexRank(level rank) rank { return max(level-2, 0) }

// take reports whether a block may be kept. Filters of a later rank make way for it.
func (m *Memory) take(size int64, r rank) bool {
	for m.used.Load()+size > m.limit {
		if m.sweepSoon(); size > m.limit || r >= rank(m.lastRank.Load()) || !m.dropFilterAfter(r) {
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

func (m *Memory) join(t *table, size int64) {
	m.used.Add(size)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.open[t] = struct{}{}; len(m.open) > maxOpen {
		m.sweepSoon()
	}
}

func (m *Memory) leave(t *table, size int64) {
	m.give(size)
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

// sweep shuts the tables that no lookup has read since the sweep before.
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
}

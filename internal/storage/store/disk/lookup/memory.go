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
// What has been let in stays while its table is read at all: with more tables
// than room, taking turns would cost a read each time and gain nothing.
type Memory struct {
	limit int64
	used  atomic.Int64
	// nextSweep is in Unix nanoseconds.
	nextSweep atomic.Int64

	mu   sync.Mutex
	open map[*table]struct{}
}

// NewMemory returns room for limit bytes.
func NewMemory(limit int64) *Memory { return &Memory{limit: limit, open: map[*table]struct{}{}} }

// purpose is the eighths of the room that may be full when a block is let in.
type purpose int64

// A missing index costs a read in one layer, and a missing filter two in each.
const (
	forIndex  purpose = 7
	forFilter purpose = 8
)

func (m *Memory) take(size int64, use purpose) bool {
	if m.used.Load()+size > m.limit/8*int64(use) {
		m.sweepSoon()
		return false
	}
	m.used.Add(size)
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

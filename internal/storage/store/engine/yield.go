package engine

import "time"

// The parts of a node's budget add up to more than the whole, since few loads fill them all. When one does, the caches
// give way: they alone can be freed at once, and at no cost but reads.

// LeastCacheInTables is the part of the tables that the cache keeps whatever the heap needs. The changes' own limit leaves it as much.
const LeastCacheInTables = 8

// Resident returns about the bytes that the tables have of the system's memory.
func (e *Env) Resident() int64 { return e.Pool.Resident() }

// FitInto says how many bytes the rest of the node leaves to the tables. It must be repeated, since the shards take
// their time to evict, and it is what returns that memory to the system. It never waits for the disk.
func (e *Env) FitInto(room int64) {
	m := &e.Memory
	m.yielded.Store(max(m.Tables()-room, 0))
	// Changes take about half of the tables, so beyond that only the filters and indexes have anything to give.
	m.lookups.Yield(m.Tables()/2 - room)
	if m.yielded.Load() > 0 {
		m.Press()
	}
	// Changes rise and fall with each flush, and memory that was returned in between would have to be faulted in again.
	e.Pool.Trim(max(room, m.roomBeside(m.changesPeak.note(m.Dirty(), time.Now()))))
}

// peakFades is the time in which a peak is forgotten.
const peakFades = 4 * time.Second

// peak is the highest of the latest values. Only FitInto uses one.
type peak struct {
	value int64
	at    time.Time
}

// note takes a value, and returns the peak.
func (p *peak) note(value int64, now time.Time) int64 {
	faded := int64(float64(p.value) * max(1-now.Sub(p.at).Seconds()/peakFades.Seconds(), 0))
	if value >= faded {
		*p = peak{value, now}
	}
	return max(value, faded)
}

// room is the bytes that changes and cache may take together.
func (m *Memory) room() int64 { return m.roomBeside(m.Dirty()) }

func (m *Memory) roomBeside(changes int64) int64 {
	tables := m.Tables()
	if yielded := m.yielded.Load(); yielded > 0 {
		return min(tables, max(tables-yielded, changes+tables/LeastCacheInTables))
	}
	return tables
}

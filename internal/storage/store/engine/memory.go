package engine

import (
	"slices"
	"sync"
	"sync/atomic"

	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/storage/store/arena"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/disk/lookup"
	"example.com/catena/internal/storage/store/packs"
)

// A memtable of this size asks for a flush, which bounds the time that one takes.
const MaxMemtable = 96 << 20

// leastMemtable is about what a shard's first changes take: a chunk each for rows, IDs and their index, and one for more rows or their order.
const leastMemtable = arena.ChunkSize * 9 / 2

// sizes is bytes of table memory by what it takes to free them.
type sizes struct {
	// Active takes a flush, frozen the end of a flush, and Cache only an eviction.
	Active, frozen, Cache atomic.Int64
	// excess is the cache that can be evicted, weighted by how little it is needed.
	excess atomic.Int64
}

// Dirty is the bytes that only a flush can free.
func (z *sizes) Dirty() int64 { return z.Active.Load() + z.frozen.Load() }

// Usage is one shard's part of the budget, and what the others ask of it.
type Usage struct {
	sizes
	// FlushWanted asks for a flush as soon as none is running.
	FlushWanted atomic.Bool
	// Nudged says that a request to evict is on its way.
	Nudged atomic.Bool
	// starved says that the shard has refused an entry for want of room, and is in the line.
	starved atomic.Bool
}

// Memory shares the tables' budget. No shard has a fixed part: each takes what
// it needs, and when the whole runs short, those that have the most give way.
// Only an owner can free its shard's memory, so the others wake it.
type Memory struct {
	Limit int64
	// ledger and lookups pay for the open databases that the tables cannot.
	ledger  *ledger.Ledger
	lookups *lookup.Memory
	// DiskLimit, unless zero, takes the place of a higher limit where changes are concerned.
	DiskLimit atomic.Int64
	// yielded is what the heap needs of the tables' room.
	yielded     atomic.Int64
	changesPeak peak
	// Swell is what entries have lately taken beyond their room, and Swelling its sum for those being applied.
	Swell, Swelling atomic.Int64
	sizes
	starved, count atomic.Int64

	mu     sync.Mutex
	shards []*Tenant
	// line has the starved shards, in the order in which they were first refused.
	line []turn
}

// Tables is what the open databases leave of the limit. More of them than a budget is meant for must still leave the tables enough to work with.
func (m *Memory) Tables() int64 { return max(m.Limit-m.count.Load()*disk.OpenMemory, m.Limit/2) }

func (m *Memory) join(s *Tenant) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.shards = append(m.shards, s)
	m.recountLocked()
}

// Leave ends a shard's share in the budget.
func (m *Memory) Leave(s *Tenant) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.shards = slices.DeleteFunc(m.shards, func(o *Tenant) bool { return o == s })
	m.recountLocked()
}

// recountLocked has the ledger, and then the lookups, make up for the open databases that the tables do not.
func (m *Memory) recountLocked() {
	m.count.Store(int64(len(m.shards)))
	unpaid := m.count.Load()*disk.OpenMemory - (m.Limit - m.Tables())
	m.lookups.Withhold(unpaid - m.ledger.Withhold(unpaid))
}

// Record notes a shard's sizes, and returns by how much their sum has grown.
func (m *Memory) Record(s *Tenant, active, frozen, cache, excess int64) int64 {
	set := func(total, own *atomic.Int64, n int64) int64 {
		change := n - own.Load()
		if change != 0 {
			own.Store(n)
			total.Add(change)
		}
		return change
	}
	set(&m.excess, &s.Use.excess, excess)
	changes := set(&m.Active, &s.Use.Active, active) + set(&m.frozen, &s.Use.frozen, frozen)
	if changes < 0 {
		m.wakeStarved()
	}
	return changes + set(&m.Cache, &s.Use.Cache, cache)
}

// Full reports whether changes and cache together have passed their room.
func (m *Memory) Full() bool { return m.Dirty()+m.Cache.Load() > m.room() }

// Short reports whether the budget is nearly used up, so that a new row would push out another.
func (m *Memory) Short() bool { return m.Dirty()+m.Cache.Load() > m.room()/16*15 }

// MustEvict reports whether the budget is used up and s has at least an average excess. If
// it is passed even so, the owner of the most is held up, and any excess has to go.
func (m *Memory) MustEvict(s *Tenant) bool {
	own := s.Use.excess.Load()
	return own > 0 && m.Full() && (own*m.count.Load() >= m.excess.Load() || m.Overrun())
}

// Overrun reports whether the budget is passed by so much that any cache has to go.
func (m *Memory) Overrun() bool { return m.Dirty()+m.Cache.Load()-m.room() > m.Tables()/32 }

// FlushFrom is the active changes at which flushes start. That is early, at a third of the budget, to leave room for the changes
// that come during a stall. With many shards it is up to half of it, or else each shard's first change would cause one.
func (m *Memory) FlushFrom() int64 {
	limit := m.changeLimit()
	return max(limit/3, min(m.count.Load()*leastMemtable, limit/2))
}

// Press asks other shards for what the budget needs.
func (m *Memory) Press() {
	flush := m.Active.Load() > m.FlushFrom()
	if (!flush && !m.Full()) || !m.mu.TryLock() {
		return
	}
	defer m.mu.Unlock()
	var largest *Tenant
	for _, s := range m.shards {
		if m.MustEvict(s) && !s.Use.Nudged.Swap(true) {
			s.Wake()
		}
		if !s.Damaged() && (largest == nil || s.Use.Active.Load() > largest.Use.Active.Load()) {
			largest = s
		}
	}
	if flush && largest != nil && !largest.Use.FlushWanted.Swap(true) {
		largest.Wake()
	}
}

// FlushIsNear reports whether the memory will soon ask for the shard's flush.
func (s *Tenant) FlushIsNear() bool {
	m, own := &s.env.Memory, s.Use.Active.Load()
	all := m.Active.Load()
	// In an even stream of flushes, the next shard has twice the mean.
	amongNext := 5*all > 4*m.FlushFrom() && 4*own*(m.count.Load()+1) >= 5*all
	return amongNext || own+2*packs.FullPack > MaxMemtable
}

package engine

import (
	"slices"
	"time"

	"example.com/catena/internal/storage/store/record"
)

// Room that a flush frees goes to the entries that have waited longest, not to the owners that happen to run first.
// No shard waits for another's owner: it leaves room for the entries before it, and may take what is left.

// TurnLapses is how long room is left for an entry that is not offered again. An owner offers it at each of its ticks,
// unless it has let go of it. It may then need memory that others hold until they have applied theirs.
const TurnLapses = time.Second

// roomPerByte allows for what the tables add to an entry's values.
const roomPerByte = 2

// LeastSwell is more than new chunks and a full batch of small rows add to that.
const LeastSwell = record.FullEntry / 2

// leastPart is two least memtables. With less, a shard that has had
// one small write would have to wait for its flush before it took another entry.
const leastPart = 2 * leastMemtable

// turn is a shard's place in the line.
type turn struct {
	shard *Tenant
	// bytes is the room for its entry, which it last offered at that time.
	bytes   int64
	offered time.Time
}

func (t *turn) lapsed(now time.Time) bool { return now.Sub(t.offered) > TurnLapses }

// fits reports whether s may take another entry beside so many bytes of changes. Any shard may fill three
// fifths of the budget with changes. Another quarter is divided evenly, so that shards
// whose flushes are stuck do not stop the others. The rest is for the index, and the entries that pass these limits.
// One entry can take many times a shard's part of that quarter, so the sum is bounded too.
func (m *Memory) fits(s *Tenant, changes int64) bool {
	return changes <= m.changeLimit()/5*3 || s.Use.Dirty() <= m.part() && changes <= m.Tables()/8*7
}

// part is each shard's part of that quarter.
func (m *Memory) part() int64 {
	shards := max(m.count.Load(), 1)
	part := max(m.Tables()/4/shards, leastPart)
	if disk := m.DiskLimit.Load(); disk > 0 {
		return min(part, disk/4/shards)
	}
	return part
}

// Admit reports whether s may take an entry now, after which it must leave the line. If not, it has a place there, and a wake follows.
func (m *Memory) Admit(s *Tenant, bytes int) bool {
	if m.starved.Load() == 0 && m.fits(s, m.taken()) {
		return true
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	// It joins before it looks, so room that comes later brings a wake.
	now, place := time.Now(), m.placeLocked(s)
	if place < 0 {
		place, m.line = len(m.line), append(m.line, turn{})
		s.Use.starved.Store(true)
		m.starved.Add(1)
	}
	m.line[place] = turn{s, roomPerByte * int64(bytes), now}
	admitted := false
	m.eachThatFitsLocked(now, m.line[:place+1], func(o *Tenant) { admitted = o == s })
	return admitted
}

// taken is the bytes of the changes, with those that the entries being applied are expected to add.
func (m *Memory) taken() int64 { return m.Dirty() + m.Swelling.Load() }

// NoteSwell is told by how much an entry has grown the tables. With a long partition's name in each row that can be
// a hundred times its payload, and many shards would each take such an entry for the same free bytes.
func (m *Memory) NoteSwell(grown int64, payload int) {
	before := m.Swell.Load()
	after := max(min(grown-roomPerByte*int64(payload), 2*record.FullEntry), before-before/16)
	if after < LeastSwell {
		after = 0
	}
	if after != before {
		m.Swell.Store(after)
	}
}

// BeginSwelling keeps room for what an entry may take beyond its own. Unless it returns zero, EndSwelling must follow.
func (m *Memory) BeginSwelling() int64 {
	swell := m.Swell.Load()
	if swell > 0 {
		m.Swelling.Add(swell)
	}
	return swell
}

// EndSwelling gives back what BeginSwelling has kept.
func (m *Memory) EndSwelling(bytes int64) {
	m.Swelling.Add(-bytes)
	m.wakeStarved()
}

func (m *Memory) placeLocked(s *Tenant) int {
	return slices.IndexFunc(m.line, func(t turn) bool { return t.shard == s })
}

// eachThatFitsLocked visits the shards that may take their entries. Only the first may pass the limits, since it takes no other's room.
func (m *Memory) eachThatFitsLocked(now time.Time, line []turn, visit func(*Tenant)) {
	changes, kept := m.taken(), int64(0)
	for _, t := range line {
		if !m.fits(t.shard, changes) {
			continue
		}
		if kept == 0 || m.fits(t.shard, changes+kept+t.bytes) {
			visit(t.shard)
		}
		if !t.lapsed(now) {
			kept += t.bytes
		}
	}
}

// wakeStarved follows the release of room, since a shard may be waiting for another's flush.
func (m *Memory) wakeStarved() {
	if m.starved.Load() == 0 {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.eachThatFitsLocked(time.Now(), m.line, func(s *Tenant) { s.Wake() })
}

// LeaveLine ends a shard's wait for room, if it has one, and wakes those behind it.
func (m *Memory) LeaveLine(s *Tenant) {
	if !s.Use.starved.Swap(false) {
		return
	}
	m.mu.Lock()
	place := m.placeLocked(s)
	m.line = slices.Delete(m.line, place, place+1)
	m.starved.Add(-1)
	m.mu.Unlock()
	m.wakeStarved()
}

// LeaveIfLapsed ends the wait of a shard that has room and no longer asks for it.
func (m *Memory) LeaveIfLapsed(s *Tenant) {
	if !s.Use.starved.Load() || !m.fits(s, m.Dirty()) {
		return
	}
	m.mu.Lock()
	lapsed := m.line[m.placeLocked(s)].lapsed(time.Now())
	m.mu.Unlock()
	if lapsed {
		m.LeaveLine(s)
	}
}

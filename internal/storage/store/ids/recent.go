package ids

import (
	"cmp"
	"math"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/arena"
	"example.com/catena/internal/storage/store/rows"
)

// Never is later than every ID.
const Never Millis = math.MaxInt64

const (
	// earlyBy is how far past the head's clock an ID is kept apart from the others.
	earlyBy Millis = 250
	// lateBy is how long a segment stays after its flush, for IDs that were slow to arrive.
	lateBy Millis = 2000
)

// Recent is the expiring IDs that a shard has in memory. It belongs to one goroutine.
type Recent struct {
	pool *arena.Pool
	// memtables lists those not yet released, oldest first. The last is active.
	memtables []*Memtable
	// kept has the segments of released memtables, in the order of their newest IDs.
	kept []*segment
	// Every ID whose time is from first up to end is in memory.
	first, end Millis
}

// NewRecent knows nothing about the disk, until Learn tells it.
func NewRecent(p *arena.Pool) *Recent {
	r := &Recent{pool: p}
	r.addMemtable()
	return r
}

func (r *Recent) addMemtable() {
	r.memtables = append(r.memtables, &Memtable{newSegment(r.pool), newSegment(r.pool)})
}

func (r *Recent) active() *Memtable { return r.memtables[len(r.memtables)-1] }

// Add stores an encoded record whose ID has the time at. now was the head's clock.
func (r *Recent) Add(at, now Millis, encoded []byte) {
	if at > now+earlyBy {
		r.active().early.add(at, encoded)
	} else {
		r.active().timely.add(at, encoded)
	}
}

// Find returns an ID's verdict, valid until r changes. If there is none, known
// says whether the disk is sure to have none either.
func (r *Recent) Find(id *rows.Key) (verdict []byte, known bool) {
	at := TimeOf(id.Name)
	for _, g := range r.memtables {
		for _, s := range [...]*segment{g.timely, g.early} {
			if verdict = s.find(at, id); verdict != nil {
				return verdict, true
			}
		}
	}
	for i := len(r.kept) - 1; i >= 0 && r.kept[i].newest >= at; i-- {
		if verdict = r.kept[i].find(at, id); verdict != nil {
			return verdict, true
		}
	}
	return nil, r.first <= at && at < r.end
}

// Void hides the IDs of a range. The active memtable must be frozen before it gets another of those.
func (r *Recent) Void(erased cluster.HashRange) {
	segments := slices.Clone(r.kept)
	for _, g := range r.memtables {
		segments = append(segments, g.timely, g.early)
	}
	for _, s := range segments {
		s.void = append(s.void, erased)
	}
}

// Touch loads the slots of new IDs into the processor's cache.
func (r *Recent) Touch(hashes []uint64) { r.active().timely.index.Touch(hashes) }

// Learn takes in that the disk had no ID with a time from first up to end, when
// it held every released memtable. Of two such spans, the one to keep is the one that new IDs fall in.
func (r *Recent) Learn(first, end, now Millis) {
	wider := first <= r.first && end >= r.end
	useless := now < r.first || now >= r.end
	if wider || (useless && end > now && (first < r.first || now >= r.end)) {
		r.first, r.end = first, end
	}
}

// Freeze ends the active memtable.
func (r *Recent) Freeze() *Memtable {
	g := r.active()
	r.addMemtable()
	return g
}

// Release lets the oldest memtable be evicted. It must be on disk.
func (r *Recent) Release() {
	g := r.memtables[0]
	r.memtables = slices.Delete(r.memtables, 0, 1)
	for _, s := range [...]*segment{g.timely, g.early} {
		if s.count > 0 {
			r.kept = append(r.kept, s)
		}
	}
	slices.SortFunc(r.kept, func(a, b *segment) int { return cmp.Compare(a.newest, b.newest) })
}

// Expire evicts the segments that only retries are likely to need.
func (r *Recent) Expire(now Millis) {
	for len(r.kept) > 0 && r.kept[0].newest < now-lateBy {
		r.Evict()
	}
}

// Evict drops the released segment whose IDs are oldest, and reports whether there was one.
func (r *Recent) Evict() bool {
	if len(r.kept) == 0 {
		return false
	}
	s := r.kept[0]
	r.kept = slices.Delete(r.kept, 0, 1)
	if s.oldest < r.end {
		r.first = max(r.first, s.newest+1)
	}
	s.free()
	return true
}

// Sizes returns the bytes of the active memtable, of the frozen ones, and of the released ones.
func (r *Recent) Sizes() (active, frozen, kept int64) {
	for _, g := range r.memtables[:len(r.memtables)-1] {
		frozen += g.size()
	}
	for _, s := range r.kept {
		kept += s.size()
	}
	return r.active().size(), frozen, kept
}

// Free gives back all memory. r must not be used again.
func (r *Recent) Free() {
	for len(r.memtables) > 0 {
		r.Release()
	}
	r.FreeCache()
}

// FreeCache evicts every released segment.
func (r *Recent) FreeCache() {
	for r.Evict() {
	}
}

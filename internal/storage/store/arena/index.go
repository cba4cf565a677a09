package arena

import (
	"unsafe"

	"example.com/catena/internal/base/cpu/prefetch"
)

// A slot holds the top bits of a hash above a Ref divided by eight. Zero is an empty slot.
const (
	refBits = 34
	refMask = 1<<refBits - 1

	segmentSlots = ChunkSize / 8
	segmentFull  = segmentSlots * 11 / 16
	// segmentSparse is the most that two halves may hold when they are joined.
	segmentSparse = segmentSlots * 6 / 16

	touchedSlots = 3
)

// Index maps hashes to Refs; the caller compares keys. It is an extendible
// hash table: the top bits of a hash choose a segment of one chunk, which is
// probed linearly. It grows by splitting one segment and shrinks by joining two, so no call pauses for long.
type Index struct {
	pool *Pool
	// directory has 1<<depth elements, or none while the index has no memory.
	directory []segment
	depth     uint8
	segments  int
	count     int
}

// segment lies in the directory itself, so that a probe waits for memory once less.
type segment struct {
	slots slots
	*segmentState
}

// slots is a segment's array. Go would check a pointer to an array for nil by loading its first line
// of memory. That is a second miss for each key, since all segments' first lines compete for one place in the cache.
type slots struct{ first unsafe.Pointer }

// at wraps round at the end.
func (s slots) at(i uint64) *uint64 { return (*uint64)(unsafe.Add(s.first, i%segmentSlots*8)) }
func (s slots) all() []uint64       { return unsafe.Slice(s.at(0), segmentSlots) }

type segmentState struct {
	chunk Ref
	count int32
	// depth is how many top bits its hashes share.
	depth uint8
}

// NewIndex returns an empty index, which holds no memory.
func NewIndex(p *Pool) Index { return Index{pool: p} }

// Len returns the number of Refs.
func (x *Index) Len() int { return x.count }

// Size returns the bytes of the index's chunks.
func (x *Index) Size() int64 { return int64(x.segments) * ChunkSize }

func home(hash uint64) uint64               { return hash >> refBits % segmentSlots }
func slotOf(hash uint64, r Ref) uint64      { return hash&^refMask | uint64(r)>>3 }
func (x *Index) holder(hash uint64) segment { return x.directory[hash>>(64-x.depth)] }

// Probe walks the Refs that may have been inserted under one hash. It is valid until the index changes.
type Probe struct {
	slots slots
	hash  uint64
	at    uint64
}

var noSlots [segmentSlots]uint64

// Probe starts a search.
func (x *Index) Probe(hash uint64) Probe {
	if x.count == 0 {
		return Probe{slots: slots{unsafe.Pointer(&noSlots)}}
	}
	return Probe{x.holder(hash).slots, hash, home(hash)}
}

// Next returns the next candidate, or zero.
func (p *Probe) Next() Ref {
	for {
		slot := *p.slots.at(p.at)
		p.at++
		if slot == 0 || (slot^p.hash)>>refBits == 0 {
			return Ref(slot & refMask << 3)
		}
	}
}

// Ref returns the candidate that Next last returned.
func (p *Probe) Ref() Ref { return Ref(*p.slots.at(p.at - 1) & refMask << 3) }

// Replace puts r in the place of the candidate that Next last returned.
func (p *Probe) Replace(r Ref) { *p.slots.at(p.at - 1) = slotOf(p.hash, r) }

// Touch prefetches the hashes' slots.
func (x *Index) Touch(hashes []uint64) {
	if x.count == 0 {
		return
	}
	for _, hash := range hashes {
		// Most searches end within a few slots.
		first := x.holder(hash).slots.at(min(home(hash), segmentSlots-touchedSlots))
		prefetch.ReadSlice(unsafe.Slice(first, touchedSlots))
	}
}

// Insert adds r under hash.
func (x *Index) Insert(hash uint64, r Ref) {
	if x.directory == nil {
		x.directory = []segment{x.newSegment(0)}
	}
	for x.holder(hash).count >= segmentFull {
		x.split(hash)
	}
	x.holder(hash).insert(slotOf(hash, r))
	x.count++
}

func (s segment) insert(slot uint64) {
	at := home(slot)
	for *s.slots.at(at) != 0 {
		at = (at + 1) % segmentSlots
	}
	*s.slots.at(at) = slot
	s.count++
}

func (x *Index) newSegment(depth uint8) segment {
	chunk := x.pool.Take()
	s := segment{slots{unsafe.Pointer(x.pool.At(chunk))}, &segmentState{chunk: chunk, depth: depth}}
	clear(s.slots.all())
	x.segments++
	return s
}

func (x *Index) freeSegment(s segment) {
	x.pool.Free(s.chunk)
	x.segments--
}

// install makes s the holder of all hashes that share its top bits with this one.
func (x *Index) install(s segment, hash uint64) {
	width := 1 << (x.depth - s.depth)
	first := int(hash>>(64-x.depth)) &^ (width - 1)
	for i := range width {
		x.directory[first+i] = s
	}
}

func (x *Index) split(hash uint64) {
	old := x.holder(hash)
	if old.depth == x.depth {
		doubled := make([]segment, 2*len(x.directory))
		for i := range doubled {
			doubled[i] = x.directory[i/2]
		}
		x.directory = doubled
		x.depth++
	}
	halves := [2]segment{x.newSegment(old.depth + 1), x.newSegment(old.depth + 1)}
	for _, slot := range old.slots.all() {
		if slot != 0 {
			halves[slot>>(63-old.depth)&1].insert(slot)
		}
	}
	bit := uint64(1) << (63 - old.depth)
	x.install(halves[0], hash&^bit)
	x.install(halves[1], hash|bit)
	x.freeSegment(old)
}

// join undoes the splits that led to a hash's segment, while both halves are mostly empty.
func (x *Index) join(hash uint64) {
	for s := x.holder(hash); s.depth > 0 && s.count <= segmentSparse; {
		other := x.holder(hash ^ 1<<(64-s.depth))
		if other.depth != s.depth || s.count+other.count > segmentSparse {
			return
		}
		for _, slot := range other.slots.all() {
			if slot != 0 {
				s.insert(slot)
			}
		}
		s.depth--
		x.install(s, hash)
		x.freeSegment(other)
	}
}

// find returns the place of r, which must have been inserted under hash.
func (s segment) find(hash uint64, r Ref) uint64 {
	at := home(hash)
	for *s.slots.at(at) != slotOf(hash, r) {
		if *s.slots.at(at) == 0 {
			panic("arena: the index lacks a record")
		}
		at = (at + 1) % segmentSlots
	}
	return at
}

// Move replaces from, which must have been inserted under hash.
func (x *Index) Move(hash uint64, from, to Ref) {
	s := x.holder(hash)
	*s.slots.at(s.find(hash, from)) = slotOf(hash, to)
}

// Delete removes r, which must have been inserted under hash.
func (x *Index) Delete(hash uint64, r Ref) {
	s := x.holder(hash)
	hole := s.find(hash, r)
	// Later slots of the run move back, so that no search stops early at the hole.
	for at := (hole + 1) % segmentSlots; *s.slots.at(at) != 0; at = (at + 1) % segmentSlots {
		if (at-home(*s.slots.at(at)))%segmentSlots >= (at-hole)%segmentSlots {
			*s.slots.at(hole), hole = *s.slots.at(at), at
		}
	}
	*s.slots.at(hole) = 0
	s.count--
	if x.count--; x.count == 0 {
		x.Free()
	} else {
		x.join(hash)
	}
}

// Free empties the index.
func (x *Index) Free() {
	for i := 0; i < len(x.directory); i += 1 << (x.depth - x.directory[i].depth) {
		x.freeSegment(x.directory[i])
	}
	*x = NewIndex(x.pool)
}

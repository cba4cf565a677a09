package cross

import (
	"bytes"
	"hash/maphash"
	"slices"
)

// The seed is secret, so that no client can choose keys that collide. Keys that do would only wait for each other.
var seed = maphash.MakeSeed()

func hashOfKey(partition uint64, key []byte) uint64 { return partition*3 ^ maphash.Bytes(seed, key) }

// claim is the footprint of a hold, or of a call that waits, as an index has it.
type claim[T any] struct {
	owner     *T
	partition []byte
	uses      Footprint
	marks     []mark[T]
	place     int
	group     byte
	ranged    bool
}

// mark is a claim's use of one key. link is what points to it.
type mark[T any] struct {
	hash  uint64
	claim *claim[T]
	next  *mark[T]
	link  **mark[T]
}

func (c *claim[T]) blocks(partition []byte, uses Footprint) bool {
	return bytes.Equal(c.partition, partition) && c.uses.clashes(uses)
}

// index finds the claims that a call clashes with. Unless there is a range, the others cost it nothing. The zero value is empty.
type index[T any] struct {
	claims []*claim[T]
	// ranged has those with a range.
	ranged []*claim[T]
	// Each bucket has a list for each mode, the newest first.
	buckets [][modes]*mark[T]
	uses    int
	// groups counts the claims by some bits of their partition's hash, which spares most calls any further look.
	groups [256]int32
}

func groupOf(partition []byte) byte { return byte(maphash.Bytes(seed, partition)) }

// An index that is empty keeps no more than keptBuckets.
const leastBuckets, keptBuckets = 64, 1024

func (x *index[T]) len() int { return len(x.claims) }

// all yields the owners. The index must not change meanwhile.
func (x *index[T]) all(yield func(*T) bool) {
	for _, c := range x.claims {
		if !yield(c.owner) {
			return
		}
	}
}

// add keeps partition and uses until the claim is removed.
func (x *index[T]) add(c *claim[T], owner *T, partition []byte, uses Footprint) {
	if x.uses += len(uses); x.uses >= len(x.buckets) {
		size := max(len(x.buckets), leastBuckets)
		for size <= x.uses {
			size *= 2
		}
		x.buckets = make([][modes]*mark[T], size)
		for _, other := range x.claims {
			x.link(other)
		}
	}
	c.owner, c.partition, c.uses, c.place, c.ranged = owner, partition, uses, len(x.claims), uses.ranged()
	if x.claims = append(x.claims, c); c.ranged {
		x.ranged = append(x.ranged, c)
	}
	x.link(c)
	x.groups[c.group]++
}

func (x *index[T]) bucket(hash uint64) *[modes]*mark[T] {
	return &x.buckets[hash&uint64(len(x.buckets)-1)]
}

func (x *index[T]) link(c *claim[T]) {
	partition := maphash.Bytes(seed, c.partition)
	c.group, c.marks = byte(partition), slices.Grow(c.marks[:0], len(c.uses))
	for i := range c.uses {
		if u := &c.uses[i]; !u.Ranged {
			hash := hashOfKey(partition, u.Key)
			first := &x.bucket(hash)[u.Mode]
			c.marks = append(c.marks, mark[T]{hash, c, *first, first})
			m := &c.marks[len(c.marks)-1]
			if *first = m; m.next != nil {
				m.next.link = &m.next
			}
		}
	}
}

func (x *index[T]) remove(c *claim[T]) {
	for i := range c.marks {
		m := &c.marks[i]
		if *m.link = m.next; m.next != nil {
			m.next.link = m.link
		}
	}
	clear(c.marks)
	last := x.claims[len(x.claims)-1]
	x.claims[c.place], last.place = last, c.place
	if x.claims = slices.Delete(x.claims, len(x.claims)-1, len(x.claims)); c.ranged {
		x.ranged = slices.DeleteFunc(x.ranged, func(other *claim[T]) bool { return other == c })
	}
	x.groups[c.group]--
	if x.uses, c.owner = x.uses-len(c.uses), nil; len(x.claims) == 0 && len(x.buckets) > keptBuckets {
		x.buckets = nil
	}
}

// find returns the owner of a claim that a call clashes with and that such accepts, or nil. such may be nil, and may be
// shown an owner several times. The order does not depend on the seed, so that a simulation can be repeated.
func (x *index[T]) find(partition []byte, uses Footprint, such func(*T) bool) *T {
	if len(x.claims) == 0 {
		return nil
	}
	group := maphash.Bytes(seed, partition)
	if x.groups[byte(group)] == 0 {
		return nil
	}
	unmarked := x.claims
	if !uses.ranged() {
		for i := range uses {
			if owner := x.findByKey(hashOfKey(group, uses[i].Key), uses[i].Mode, such); owner != nil {
				return owner
			}
		}
		unmarked = x.ranged
	}
	for _, c := range unmarked {
		if c.group == byte(group) && c.blocks(partition, uses) && (such == nil || such(c.owner)) {
			return c.owner
		}
	}
	return nil
}

func (x *index[T]) findByKey(hash uint64, mode Mode, such func(*T) bool) *T {
	for other, m := range x.bucket(hash) {
		for ; m != nil && (mode.clashes(Mode(other)) || mode == Credits && x.uses >= maxHeldCredits); m = m.next {
			if m.hash == hash && (such == nil || such(m.claim.owner)) {
				return m.claim.owner
			}
		}
	}
	return nil
}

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
	// It has either keyUses, or nodes if it is ordered.
	keyUses []keyUse[T]
	nodes   []node[T]
	place   int
	// hash is the partition's.
	hash, serial uint64
	ordered      bool
}

// keyUse is a claim's use of one key. link is what points to it.
type keyUse[T any] struct {
	hash  uint64
	claim *claim[T]
	next  *keyUse[T]
	link  **keyUse[T]
}

func (c *claim[T]) blocks(partition []byte, uses Footprint) bool {
	return bytes.Equal(c.partition, partition) && c.uses.clashes(uses)
}

// index finds the claims that a call clashes with. The others cost it next to nothing. The zero value is empty.
//
// A claim of a few keys, such as a trade's, is in a hash table until a call with a range looks at its partition. Any other is in trees.
type index[T any] struct {
	claims []*claim[T]
	// Each bucket has a list for each mode, the newest first.
	buckets [][modes]*keyUse[T]
	// trees has one for each mode, by the partition's hash.
	trees map[uint64][modes]*node[T]
	// uses counts those of all claims, and marked those in the buckets.
	uses, marked int
	serial       uint64
	// work is about the time that the index has taken, in units of 10 ns.
	work int
	// groups counts the claims by some bits of their partition's hash, which spares most calls any further look.
	groups [256]int32
}

func groupOf(partition []byte) byte { return byte(maphash.Bytes(seed, partition)) }

// An index that is empty keeps no more than keptBuckets.
const leastBuckets, keptBuckets = 64, 1024

// mostKeyUses is the most uses of a claim or a call for which the hash table is used.
const mostKeyUses = 32

// These are the work of a stretch's way through a tree, and of a look at a claim that is found there.
const stretchWork, matchWork = 64, 8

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
	x.serial++
	c.owner, c.partition, c.uses, c.place = owner, partition, uses, len(x.claims)
	if c.hash, c.serial = maphash.Bytes(seed, partition), x.serial; uses.needsTrees() {
		x.order(c)
	} else {
		x.makeBuckets(len(uses))
		x.link(c)
	}
	x.claims, x.uses = append(x.claims, c), x.uses+len(uses)
	x.groups[byte(c.hash)]++
}

func (f Footprint) needsTrees() bool { return len(f) > mostKeyUses || f.ranged() }

func (x *index[T]) makeBuckets(more int) {
	if x.marked += more; x.marked < len(x.buckets) {
		return
	}
	x.buckets = make([][modes]*keyUse[T], max(2*len(x.buckets), leastBuckets))
	for _, c := range x.claims {
		if !c.ordered {
			x.link(c)
		}
	}
}

func (x *index[T]) bucket(hash uint64) *[modes]*keyUse[T] {
	return &x.buckets[hash&uint64(len(x.buckets)-1)]
}

func (x *index[T]) link(c *claim[T]) {
	c.keyUses = slices.Grow(c.keyUses[:0], len(c.uses))
	for i := range c.uses {
		hash := hashOfKey(c.hash, c.uses[i].Key)
		first := &x.bucket(hash)[c.uses[i].Mode]
		c.keyUses = append(c.keyUses, keyUse[T]{hash, c, *first, first})
		m := &c.keyUses[i]
		if *first = m; m.next != nil {
			m.next.link = &m.next
		}
	}
}

func (x *index[T]) unlink(c *claim[T]) {
	for i := range c.keyUses {
		m := &c.keyUses[i]
		if *m.link = m.next; m.next != nil {
			m.next.link = m.link
		}
	}
	clear(c.keyUses)
	x.marked -= len(c.keyUses)
}

func (x *index[T]) order(c *claim[T]) {
	if x.trees == nil {
		x.trees = map[uint64][modes]*node[T]{}
	}
	outline, trees := c.uses.outline(nil), x.trees[c.hash]
	c.nodes, c.ordered = make([]node[T], len(outline)), true
	for i, s := range outline {
		c.nodes[i] = node[T]{stretch: s, claim: c, priority: maphash.Comparable(seed, [...]uint64{c.serial, uint64(i)})}
		trees[s.first.Mode] = trees[s.first.Mode].with(&c.nodes[i])
	}
	x.trees[c.hash], x.work = trees, x.work+stretchWork*len(c.uses)
}

func (x *index[T]) disorder(c *claim[T]) {
	trees := x.trees[c.hash]
	for i := range c.nodes {
		n := &c.nodes[i]
		trees[n.first.Mode] = trees[n.first.Mode].without(n)
	}
	if x.trees[c.hash] = trees; trees == [modes]*node[T]{} {
		delete(x.trees, c.hash)
	}
	c.nodes, c.ordered, x.work = nil, false, x.work+stretchWork*len(c.nodes)
}

func (x *index[T]) remove(c *claim[T]) {
	if c.ordered {
		x.disorder(c)
	} else {
		x.unlink(c)
	}
	last := x.claims[len(x.claims)-1]
	x.claims[c.place], last.place = last, c.place
	x.claims = slices.Delete(x.claims, len(x.claims)-1, len(x.claims))
	x.groups[byte(c.hash)]--
	if x.uses, c.owner = x.uses-len(c.uses), nil; len(x.claims) == 0 && len(x.buckets) > keptBuckets {
		x.buckets = nil
	}
}

// find returns the owner of a claim that a call clashes with and that such accepts, or nil. such may be nil, may be shown
// an owner several times, and must not use the index. Neither the order nor the work depends on the seed, so that a simulation can be repeated.
func (x *index[T]) find(partition []byte, uses Footprint, such func(*T) bool) *T {
	if len(x.claims) == 0 {
		return nil
	}
	hash := maphash.Bytes(seed, partition)
	if x.groups[byte(hash)] == 0 {
		return nil
	}
	if uses.needsTrees() {
		x.orderAll(hash)
		return x.findInTrees(hash, uses, such)
	}
	for i := 0; i < len(uses) && x.marked > 0; i++ {
		if owner := x.findByKey(hashOfKey(hash, uses[i].Key), uses[i].Mode, such); owner != nil {
			return owner
		}
	}
	return x.findInTrees(hash, uses, such)
}

func (x *index[T]) orderAll(partition uint64) {
	for i := 0; i < len(x.claims) && x.marked > 0; i++ {
		if c := x.claims[i]; c.hash == partition && !c.ordered {
			x.unlink(c)
			x.order(c)
		}
	}
}

func (x *index[T]) clash(mode, other Mode) bool {
	return mode.clashes(other) || mode == Credits && x.uses >= maxHeldCredits
}

func (x *index[T]) findByKey(hash uint64, mode Mode, such func(*T) bool) *T {
	for other, m := range x.bucket(hash) {
		for ; m != nil && x.clash(mode, Mode(other)); m = m.next {
			if m.hash != hash {
				continue
			}
			if x.work++; such == nil || such(m.claim.owner) {
				return m.claim.owner
			}
		}
	}
	return nil
}

func (x *index[T]) findInTrees(partition uint64, uses Footprint, such func(*T) bool) *T {
	trees, has := x.trees[partition]
	if !has {
		return nil
	}
	accepts := func(owner *T) bool {
		x.work += matchWork
		return such == nil || such(owner)
	}
	x.work += stretchWork * len(uses)
	var few [8]stretch
	for _, s := range uses.outline(few[:]) {
		for other, tree := range trees {
			if !x.clash(s.first.Mode, Mode(other)) {
				continue
			}
			if owner := tree.find(s, accepts); owner != nil {
				return owner
			}
		}
	}
	return nil
}

// Package digests remembers which range guards hold in a shard's applied state, so that none is summed twice.
package digests

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"unsafe"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/store/rows"
)

const (
	// maxDigests holds the guards of two requests.
	maxDigests = 2 * wire.MaxOps
	// The digests are dropped once this many changes have passed with no use of any.
	digestLife = 1 << 20
)

// Cache remembers range guards that hold in the applied state, until a change
// falls into their range. A consistent scan sends the guards of all its earlier pages
// with each new one, and so each is summed once. The zero value is empty.
type Cache struct {
	// partitions has each partition's digests in the order of their starts.
	partitions map[string][]digest
	Count      int
	// Size is about their bytes, which count as cache.
	Size      int64
	unusedFor int
	// floor is the highest rank that has been evicted. It only rises, so a digest that is not used again falls behind.
	floor int
}

type digest struct {
	start, end []byte
	sum        wire.Digest
	// reach is the last end of this and all earlier ranges, which may overlap. As with end, empty is no end.
	reach []byte
	stale bool
	keys  int
	// first is the earliest deadline of those.
	first wire.Deadline
	// rank is the floor at the last use, plus about the keys that that call would have to sum without the digests.
	// So a long scan keeps its progress through a great many small guards between two pages.
	rank int
}

// firstAfter returns the place of the first digest that starts after name.
func firstAfter(list []digest, name []byte) int {
	return sort.Search(len(list), func(i int) bool { return bytes.Compare(list[i].start, name) > 0 })
}

// Holds does not vouch for a range with a deadline before overdue, since that key must go first.
func (d *Cache) Holds(partition []byte, guard *wire.Op, operations int, overdue wire.Deadline) bool {
	list := d.partitions[string(partition)]
	for i := firstAfter(list, guard.Key) - 1; i >= 0 && bytes.Equal(list[i].start, guard.Key); i-- {
		if g := &list[i]; !g.stale && g.sum == guard.Digest && bytes.Equal(g.end, guard.Value) {
			d.unusedFor, g.rank = 0, max(g.rank, d.floor+g.keys*operations)
			return !g.first.Before(overdue)
		}
	}
	return false
}

// Add remembers a guard that holds over so many keys, of which the earliest has the deadline first. operations counts those of its call.
func (d *Cache) Add(partition []byte, guard *wire.Op, keys int, first wire.Deadline, operations int) {
	if d.Count == 0 {
		*d = Cache{partitions: map[string][]digest{}}
	} else if d.Count >= maxDigests {
		d.Evict()
	}
	list := d.partitions[string(partition)]
	before := len(list)
	d.Size -= sizeOfDigests(partition, list)
	list = slices.DeleteFunc(list, func(g digest) bool { return g.stale })
	list = slices.Insert(list, firstAfter(list, guard.Key), digest{
		start: bytes.Clone(guard.Key), end: bytes.Clone(guard.Value), sum: guard.Digest, keys: keys, first: first, rank: d.floor + keys*operations,
	})
	reach := list[0].end
	for i := range list {
		if end := list[i].end; len(reach) > 0 && wire.Before(reach, end) {
			reach = end
		}
		list[i].reach = reach
	}
	d.partitions[string(partition)], d.Count, d.unusedFor = list, d.Count+len(list)-before, 0
	d.Size += sizeOfDigests(partition, list)
}

func sizeOfDigests[Name string | []byte](partition Name, list []digest) (size int64) {
	for i := range list {
		size += int64(unsafe.Sizeof(list[i])) + int64(len(list[i].start)+len(list[i].end))
	}
	return size + int64(min(len(list), 1)*len(partition))
}

// Evict drops a quarter of the digests: the stale ones, and then those of the lowest rank.
// A reach that is left too long costs apply only a few comparisons.
func (d *Cache) Evict() {
	sound := make([]*digest, 0, d.Count)
	for _, list := range d.partitions {
		for i := range list {
			if !list[i].stale {
				sound = append(sound, &list[i])
			}
		}
	}
	slices.SortFunc(sound, func(a, b *digest) int { return cmp.Compare(b.rank, a.rank) })
	d.Count, d.Size = min(len(sound), min(d.Count, maxDigests)*3/4), 0
	for _, g := range sound[d.Count:] {
		g.stale, d.floor = true, max(d.floor, g.rank)
	}
	for partition, list := range d.partitions {
		if list = slices.DeleteFunc(list, func(g digest) bool { return g.stale }); len(list) > 0 {
			d.partitions[partition] = slices.Clone(list)
			d.Size += sizeOfDigests(partition, list)
		} else {
			delete(d.partitions, partition)
		}
	}
}

// Apply must see every change to the applied state.
func (d *Cache) Apply(changes []record.Change) {
	if d.Count == 0 {
		return
	}
	if d.unusedFor += len(changes); d.unusedFor > digestLife {
		*d = Cache{}
		return
	}
	for i := range changes {
		c := &changes[i]
		if c.Key.Space != rows.Data {
			continue
		}
		list := d.partitions[string(c.Key.Partition)]
		last := firstAfter(list, c.Key.Name) - 1
		if c.Value.Kind == record.DeletedPrefix {
			for last+1 < len(list) && bytes.HasPrefix(list[last+1].start, c.Key.Name) {
				last++
			}
		}
		for ; last >= 0 && wire.Before(c.Key.Name, list[last].reach); last-- {
			list[last].stale = list[last].stale || wire.Before(c.Key.Name, list[last].end)
		}
	}
}

package store

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"unsafe"

	"example.com/catena/internal/base/wire"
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
type digests struct {
	// partitions has each partition's digests in the order of their starts.
	partitions map[string][]digest
	count      int
	// size is about their bytes, which count as cache.
	size      int64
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

// holds does not vouch for a range with a deadline before overdue, since that key must go first.
func (d *digests) holds(partition []byte, guard *wire.Op, operations int, overdue wire.Deadline) bool {
	list := d.partitions[string(partition)]
	for i := firstAfter(list, guard.Key) - 1; i >= 0 && bytes.Equal(list[i].start, guard.Key); i-- {
		if g := &list[i]; !g.stale && g.sum == guard.Digest && bytes.Equal(g.end, guard.Value) {
			d.unusedFor, g.rank = 0, max(g.rank, d.floor+g.keys*operations)
			return !g.first.Before(overdue)
		}
	}
	return false
}

func (d *digests) add(partition []byte, guard *wire.Op, keys int, first wire.Deadline, operations int) {
	if d.count == 0 {
		*d = digests{partitions: map[string][]digest{}}
	} else if d.count >= maxDigests {
		d.evict()
	}
	list := d.partitions[string(partition)]
	before := len(list)
	d.size -= sizeOfDigests(partition, list)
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
	d.partitions[string(partition)], d.count, d.unusedFor = list, d.count+len(list)-before, 0
	d.size += sizeOfDigests(partition, list)
}

func sizeOfDigests[Name string | []byte](partition Name, list []digest) (size int64) {
	for i := range list {
		size += int64(unsafe.Sizeof(list[i])) + int64(len(list[i].start)+len(list[i].end))
	}
	return size + int64(min(len(list), 1)*len(partition))
}

// evict drops a quarter of the digests: the stale ones, and then those of the lowest rank.
// A reach that is left too long costs apply only a few comparisons.
func (d *digests) evict() {
	sound := make([]*digest, 0, d.count)
	for _, list := range d.partitions {
		for i := range list {
			if !list[i].stale {
				sound = append(sound, &list[i])
			}
		}
	}
	slices.SortFunc(sound, func(a, b *digest) int { return cmp.Compare(b.rank, a.rank) })
	d.count, d.size = min(len(sound), min(d.count, maxDigests)*3/4), 0
	for _, g := range sound[d.count:] {
		g.stale, d.floor = true, max(d.floor, g.rank)
	}
	for partition, list := range d.partitions {
		if list = slices.DeleteFunc(list, func(g digest) bool { return g.stale }); len(list) > 0 {
			d.partitions[partition] = slices.Clone(list)
			d.size += sizeOfDigests(partition, list)
		} else {
			delete(d.partitions, partition)
		}
	}
}

// apply must see every change to the applied state.
func (d *digests) apply(changes []change) {
	if d.count == 0 {
		return
	}
	if d.unusedFor += len(changes); d.unusedFor > digestLife {
		*d = digests{}
		return
	}
	for i := range changes {
		c := &changes[i]
		if c.key.Space != rows.Data {
			continue
		}
		list := d.partitions[string(c.key.Partition)]
		last := firstAfter(list, c.key.Name) - 1
		if c.value.Kind == deletedPrefix {
			for last+1 < len(list) && bytes.HasPrefix(list[last+1].start, c.key.Name) {
				last++
			}
		}
		for ; last >= 0 && wire.Before(c.key.Name, list[last].reach); last-- {
			list[last].stale = list[last].stale || wire.Before(c.key.Name, list[last].end)
		}
	}
}

// A range of fewer keys is cheaper to sum again than to watch.
const leastWatchedKeys = 100

// seesApplied reports whether the call sees a guard's range just as the applied state has it.
func (v *view) seesApplied(guard *wire.Op) bool {
	return !v.uncommitted || !touchesRange(v.pendingChanges(), guard.Key, guard.Value)
}

// holdsWhenApplied reports whether op is a range guard that is known to hold in the applied state.
func (v *view) holdsWhenApplied(op *wire.Op) bool {
	return op.Code == wire.OpRangeIs && v.shard.digests.holds(v.partition.Name, op, v.operations, v.overdue())
}

// Recall implements txn.RangeMemory.
func (v *view) Recall(guard *wire.Op) (holds bool, _ error) {
	if v.mustGiveWay() {
		return false, errInTheWay
	}
	if v.hasDoneASlice() {
		return false, errPaused
	}
	if holds = v.holdsWhenApplied(guard) && v.seesApplied(guard); holds {
		v.endSetUp()
	} else if v.mustGiveUp() {
		return false, errBusy
	}
	return holds, nil
}

// Remember implements txn.RangeMemory.
func (v *view) Remember(guard *wire.Op, keys int, first wire.Deadline) {
	if v.progress.Done() < v.call.gaveWayAt {
		v.call.headway -= keys + 1
	} else {
		v.call.headway += keys + 1
	}
	if keys >= leastWatchedKeys && v.seesApplied(guard) {
		v.shard.digests.add(v.partition.Name, guard, keys, first, v.operations)
		// Poll keeps the shard to its budget.
		v.shard.wake()
	}
}

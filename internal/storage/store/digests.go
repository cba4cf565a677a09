package store

import (
	"bytes"
	"slices"
	"sort"

	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/rows"
)

const (
	// A range of fewer keys is cheaper to sum again than to watch.
	leastWatchedKeys = 100
	// maxDigests holds the guards of two requests.
	maxDigests = 2 * wire.MaxOps
	// The digests are dropped once this many changes have passed with no use of any.
	digestLife = 1 << 20
	// A call that has summed this many keys, or read this many bytes, gives way before it
	// sums another range. Its progress is kept, so the client's next attempt goes on from there.
	keysInOneGo  = 50_000
	bytesInOneGo = maxFetch / 2
)

// digests remembers range guards that hold in the applied state, until a change
// falls into their range. A consistent scan sends the guards of all its earlier pages
// with each new one, and so each is summed once. The zero value is empty.
type digests struct {
	// partitions has each partition's digests in the order of their starts.
	partitions map[string][]digest
	count      int
	unusedFor  int
}

type digest struct {
	start, end []byte
	sum        wire.Digest
	// reach is the last end of this and all earlier ranges, which may overlap. As with end, empty is no end.
	reach []byte
	stale bool
}

// firstAfter returns the place of the first digest that starts after name.
func firstAfter(list []digest, name []byte) int {
	return sort.Search(len(list), func(i int) bool { return bytes.Compare(list[i].start, name) > 0 })
}

func (d *digests) holds(partition []byte, guard *wire.Op) bool {
	list := d.partitions[string(partition)]
	for i := firstAfter(list, guard.Key) - 1; i >= 0 && bytes.Equal(list[i].start, guard.Key); i-- {
		if g := &list[i]; !g.stale && g.sum == guard.Digest && bytes.Equal(g.end, guard.Value) {
			d.unusedFor = 0
			return true
		}
	}
	return false
}

func (d *digests) add(partition []byte, guard *wire.Op) {
	if d.count == 0 || d.count >= maxDigests {
		*d = digests{partitions: map[string][]digest{}}
	}
	list := d.partitions[string(partition)]
	before := len(list)
	list = slices.DeleteFunc(list, func(g digest) bool { return g.stale })
	list = slices.Insert(list, firstAfter(list, guard.Key), digest{start: bytes.Clone(guard.Key), end: bytes.Clone(guard.Value), sum: guard.Digest})
	reach := list[0].end
	for i := range list {
		if end := list[i].end; len(reach) > 0 && wire.Before(reach, end) {
			reach = end
		}
		list[i].reach = reach
	}
	d.partitions[string(partition)], d.count, d.unusedFor = list, d.count+len(list)-before, 0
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

// seesApplied reports whether the call sees a guard's range just as the applied state has it.
func (v *view) seesApplied(guard *wire.Op) bool {
	if !v.uncommitted {
		return true
	}
	o := &v.shard.overlay
	for _, l := range [...]*layer{o.older, o.newer} {
		if l != nil && !l.cuts.Empty() {
			return false
		}
	}
	return len(o.changed(v.partition.Name, guard.Key, guard.Value)) == 0
}

func (v *view) knownToHold(guard *wire.Op) bool {
	return guard.Code == wire.OpRangeIs && v.shard.digests.holds(v.partition.Name, guard) && v.seesApplied(guard)
}

// Recall implements txn.RangeMemory.
func (v *view) Recall(guard *wire.Op) (holds bool, _ error) {
	switch {
	case v.knownToHold(guard):
		return true, nil
	case v.summed >= keysInOneGo, v.summed > 0 && v.fetch != nil && v.fetch.size >= bytesInOneGo:
		return false, errBusy
	}
	return false, nil
}

// Remember implements txn.RangeMemory.
func (v *view) Remember(guard *wire.Op, keys int) {
	if keys >= leastWatchedKeys && v.seesApplied(guard) {
		v.shard.digests.add(v.partition.Name, guard)
		v.summed += keys
	}
}

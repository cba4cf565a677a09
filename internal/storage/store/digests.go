package store

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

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
	// A scan stays favoured while others give way so often between two of its
	// attempts, or between an answer and the request for its next page.
	favourForAttempt, favourForPage = 256, 4
)

// digests remembers range guards that hold in the applied state, until a change
// falls into their range. A consistent scan sends the guards of all its earlier pages
// with each new one, and so each is summed once. The zero value is empty.
type digests struct {
	// partitions has each partition's digests in the order of their starts.
	partitions map[string][]digest
	count      int
	unusedFor  int
	// floor is the highest rank that has been evicted. It only rises, so a digest that is not used again falls behind.
	floor int
	// favoured is the scan whose digests are never evicted. So it ends however many equals it
	// has, and then one of those takes over. favourLeft is how often others may give way before that.
	favoured   scanID
	favourLeft int
}

// scanID is the same for all attempts and pages of a consistent scan, since they begin with the same range guard.
type scanID uint64

// user is a call that uses digests.
type user struct {
	// scan is zero until the call has met a range guard.
	scan scanID
	// operations counts its guards and operations.
	operations int
}

type digest struct {
	start, end []byte
	sum        wire.Digest
	// reach is the last end of this and all earlier ranges, which may overlap. As with end, empty is no end.
	reach []byte
	stale bool
	keys  int
	// rank is the floor at the last use, plus about the keys that that call would have to sum without the digests.
	// So a long scan keeps its progress through a great many small guards between two attempts.
	rank int
	// scan is the last that used it, or the favoured one.
	scan scanID
}

// firstAfter returns the place of the first digest that starts after name.
func firstAfter(list []digest, name []byte) int {
	return sort.Search(len(list), func(i int) bool { return bytes.Compare(list[i].start, name) > 0 })
}

func (d *digests) holds(partition []byte, guard *wire.Op, by user) bool {
	list := d.partitions[string(partition)]
	for i := firstAfter(list, guard.Key) - 1; i >= 0 && bytes.Equal(list[i].start, guard.Key); i-- {
		if g := &list[i]; !g.stale && g.sum == guard.Digest && bytes.Equal(g.end, guard.Value) {
			d.unusedFor, g.rank = 0, max(g.rank, d.floor+g.keys*by.operations)
			if !d.favours(g) {
				g.scan = by.scan
			}
			return true
		}
	}
	return false
}

func (d *digests) favours(g *digest) bool { return d.favourLeft > 0 && g.scan == d.favoured }

// gaveWay notes that a scan must come again.
func (d *digests) gaveWay(scan scanID) {
	if d.favourLeft--; d.favourLeft <= 0 || scan == d.favoured {
		d.favoured, d.favourLeft = scan, favourForAttempt
	}
}

// answered notes that a call of a scan has ended. It may have been the last.
func (d *digests) answered(scan scanID) {
	if scan == d.favoured {
		d.favourLeft = min(d.favourLeft, favourForPage)
	}
}

func (d *digests) add(partition []byte, guard *wire.Op, keys int, by user) {
	if d.count == 0 {
		*d = digests{partitions: map[string][]digest{}}
	} else if d.count >= maxDigests {
		d.evict()
	}
	if by.scan == d.favoured {
		d.favourLeft = favourForAttempt
	}
	list := d.partitions[string(partition)]
	before := len(list)
	list = slices.DeleteFunc(list, func(g digest) bool { return g.stale })
	list = slices.Insert(list, firstAfter(list, guard.Key), digest{
		start: bytes.Clone(guard.Key), end: bytes.Clone(guard.Value), sum: guard.Digest, keys: keys, rank: d.floor + keys*by.operations, scan: by.scan,
	})
	reach := list[0].end
	for i := range list {
		if end := list[i].end; len(reach) > 0 && wire.Before(reach, end) {
			reach = end
		}
		list[i].reach = reach
	}
	d.partitions[string(partition)], d.count, d.unusedFor = list, d.count+len(list)-before, 0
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
	worth := func(g *digest) int {
		if d.favours(g) {
			return math.MaxInt
		}
		return g.rank
	}
	slices.SortFunc(sound, func(a, b *digest) int { return cmp.Compare(worth(b), worth(a)) })
	d.count = min(len(sound), maxDigests/4*3)
	for _, g := range sound[d.count:] {
		g.stale, d.floor = true, max(d.floor, g.rank)
	}
	for partition, list := range d.partitions {
		if list = slices.DeleteFunc(list, func(g digest) bool { return g.stale }); len(list) > 0 {
			d.partitions[partition] = slices.Clone(list)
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

// seesApplied reports whether the call sees a guard's range just as the applied state has it.
func (v *view) seesApplied(guard *wire.Op) bool {
	return !v.uncommitted || !v.shard.overlay.touches(v.partition.Name, guard.Key, guard.Value)
}

func (v *view) knownToHold(guard *wire.Op) bool {
	if guard.Code != wire.OpRangeIs {
		return false
	}
	if v.user.scan == 0 {
		v.user.scan = scanID(xxh3.HashSeed(guard.Digest[:], xxh3.HashSeed(guard.Key, xxh3.Hash(v.partition.Name))))
	}
	return v.shard.digests.holds(v.partition.Name, guard, v.user) && v.seesApplied(guard)
}

// Recall implements txn.RangeMemory.
func (v *view) Recall(guard *wire.Op) (holds bool, _ error) {
	switch {
	case v.knownToHold(guard):
		return true, nil
	case v.summed >= keysInOneGo, v.summed > 0 && v.fetch != nil && v.fetch.size >= bytesInOneGo:
		v.shard.digests.gaveWay(v.user.scan)
		return false, errBusy
	}
	return false, nil
}

// Remember implements txn.RangeMemory.
func (v *view) Remember(guard *wire.Op, keys int) {
	switch {
	case keys < leastWatchedKeys:
	case v.seesApplied(guard):
		v.shard.digests.add(v.partition.Name, guard, keys, v.user)
		v.summed += keys
	default:
		v.unsettled = true
	}
}

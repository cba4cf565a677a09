package reshard

import (
	"math"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// Move takes a range from one shard to another.
type Move struct {
	cluster.HashRange
	From, To cluster.ShardID
}

// Layout has the ranges of each shard, in order. A goal takes any shard beyond its end for an empty one that is to be added.
type Layout [][]cluster.HashRange

// Goal returns the moves that are left to make.
type Goal func(Layout) []Move

// add keeps a shard's neighbouring ranges as one.
func (l Layout) add(shard cluster.ShardID, r cluster.HashRange) {
	if own := l[shard]; len(own) > 0 && own[len(own)-1].Last+1 == r.First {
		own[len(own)-1].Last = r.Last
	} else {
		l[shard] = append(own, r)
	}
}

// unowned is cluster.Unowned for all hashes.
func (l Layout) unowned() (gaps []cluster.HashRange, shared error) {
	var owned []cluster.Ownership
	for shard, ranges := range l {
		for _, r := range ranges {
			owned = append(owned, cluster.Ownership{HashRange: r, Shard: cluster.ShardID(shard)})
		}
	}
	return cluster.Unowned(owned, cluster.AllHashes)
}

// Owner returns the shard of a hash that has one.
func (l Layout) Owner(h cluster.Hash) cluster.ShardID {
	has := func(r cluster.HashRange) bool { return r.Has(h) }
	return cluster.ShardID(slices.IndexFunc(l, func(own []cluster.HashRange) bool { return slices.ContainsFunc(own, has) }))
}

// isolates reports whether a shard has one partition and nothing else.
func (l Layout) isolates(shard cluster.ShardID) bool { return cluster.IsOneHash(l[shard]) }

// Isolated counts the shards that have one partition and nothing else.
func (l Layout) Isolated() (count int) {
	for shard := range cluster.ShardID(len(l)) {
		if l.isolates(shard) {
			count++
		}
	}
	return count
}

// empty returns so many shards that own nothing.
func (l Layout) empty(count int) (shards []cluster.ShardID) {
	for shard := cluster.ShardID(0); len(shards) < count; shard++ {
		if int(shard) >= len(l) || len(l[shard]) == 0 {
			shards = append(shards, shard)
		}
	}
	return shards
}

func width(ranges ...cluster.HashRange) (hashes float64) {
	for _, r := range ranges {
		hashes += float64(r.Last-r.First) + 1
	}
	return hashes
}

const (
	// Shares within evenEnough of each other are left alone.
	evenEnough = 0.01
	// crumb is more than the founders' shares differ by. No range is cut for the sake of less.
	crumb = 1 << 34
)

// Spread is the goal of so many shards with equal shares of the hashes, beside those that isolate a partition.
// A shard only gives or only takes, so no more moves than must.
func Spread(count int) Goal {
	return func(l Layout) (moves []Move) {
		var used []cluster.ShardID
		for shard := range cluster.ShardID(len(l)) {
			if len(l[shard]) > 0 && !l.isolates(shard) {
				used = append(used, shard)
			}
		}
		kept := slices.Concat(used[:min(count, len(used))], l.empty(count-len(used)))
		quota, has := math.Exp2(64)/float64(count), map[cluster.ShardID]float64{}
		for _, shard := range used {
			has[shard] = width(l[shard]...)
		}
		if len(used) == count && !slices.ContainsFunc(used, func(s cluster.ShardID) bool { return math.Abs(has[s]-quota) > evenEnough*quota }) {
			return nil
		}
		takers := slices.DeleteFunc(kept, func(s cluster.ShardID) bool { return has[s] >= quota && len(used) <= count })
		for i, from := range used {
			keeps := quota + crumb
			if i >= count {
				keeps = -math.MaxFloat64
			}
			for left := slices.Clone(l[from]); len(left) > 0 && has[from] > keeps && len(takers) > 0; {
				to := takers[0]
				if has[to] >= quota-crumb && len(takers) > 1 {
					takers = takers[1:]
					continue
				}
				// The last taker also gets what rounding leaves over.
				wanted := has[from] - keeps + crumb
				if len(takers) > 1 {
					wanted = min(wanted, quota-has[to])
				}
				var part cluster.HashRange
				part, left = takeEnd(left, wanted)
				moves = append(moves, Move{part, from, to})
				has[from], has[to] = has[from]-width(part), has[to]+width(part)
			}
		}
		return moves
	}
}

// takeEnd cuts at most about so many hashes off the last range.
func takeEnd(ranges []cluster.HashRange, hashes float64) (part cluster.HashRange, rest []cluster.HashRange) {
	last := &ranges[len(ranges)-1]
	if width(*last) <= hashes+crumb {
		return *last, ranges[:len(ranges)-1]
	}
	part = cluster.HashRange{First: last.Last - cluster.Hash(hashes) + 1, Last: last.Last}
	last.Last = part.First - 1
	return part, ranges
}

// Isolate is the goal of a shard that has only this partition.
func Isolate(partition string) Goal {
	return func(l Layout) []Move {
		h := cluster.HashOf(partition)
		if from := l.Owner(h); !l.isolates(from) {
			return []Move{{h.Alone(), from, l.empty(1)[0]}}
		}
		return nil
	}
}

// Rejoin undoes Isolate. The partition goes to the shard of the hash next to it.
func Rejoin(partition string) Goal {
	return func(l Layout) []Move {
		if h := cluster.HashOf(partition); l.isolates(l.Owner(h)) {
			return []Move{{h.Alone(), l.Owner(h), l.Owner(h ^ 1)}}
		}
		return nil
	}
}

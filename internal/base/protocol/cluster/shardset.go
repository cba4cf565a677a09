package cluster

import (
	"hash/maphash"
	"slices"
)

// ShardSet stands for a set of shards within one process. It is only for comparing.
type ShardSet uint64

var setSeed = maphash.MakeSeed()

// SetOf overwrites shards, which may have one several times.
func SetOf(shards []ShardID) (set ShardSet) {
	slices.Sort(shards)
	for _, shard := range slices.Compact(shards) {
		set += ShardSet(maphash.Comparable(setSeed, shard))
	}
	return set
}

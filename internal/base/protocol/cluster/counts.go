package cluster

import "github.com/zeebo/xxh3"

// ShardCounts are the numbers of shards that a cluster may have, going by where
// some partitions are stored. The zero value allows all.
type ShardCounts struct {
	// Least is the lowest, and Beyond, unless zero, the first that is too high.
	Least, Beyond uint64
}

// ShardCountsFor returns the numbers with which ShardOf puts a partition in that shard.
func ShardCountsFor(partition []byte, shard ShardID) ShardCounts {
	hash := xxh3.Hash(partition) >> 32
	if hash == 0 {
		return ShardCounts{}
	}
	reaching := func(shard uint64) uint64 { return (shard<<32 + hash - 1) / hash }
	return ShardCounts{reaching(uint64(shard)), reaching(uint64(shard) + 1)}
}

// And returns the numbers that both allow.
func (c ShardCounts) And(other ShardCounts) ShardCounts {
	if c.Beyond == 0 || other.Beyond != 0 && other.Beyond < c.Beyond {
		c.Beyond = other.Beyond
	}
	c.Least = max(c.Least, other.Least)
	return c
}

// Allows reports whether the cluster may have so many shards.
func (c ShardCounts) Allows(shards int) bool {
	return uint64(shards) >= c.Least && (c.Beyond == 0 || uint64(shards) < c.Beyond)
}

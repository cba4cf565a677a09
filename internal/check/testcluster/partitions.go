package testcluster

import (
	"strconv"

	"example.com/catena/internal/base/protocol/cluster"
)

// PartitionsByShard returns one partition of each shard, all starting with prefix.
func PartitionsByShard(prefix string, shards int) []string {
	partitions := make([]string, shards)
	for n, found := 0, 0; found < shards; n++ {
		name := prefix + strconv.Itoa(n)
		if shard := cluster.ShardOf(name, shards); partitions[shard] == "" {
			partitions[shard] = name
			found++
		}
	}
	return partitions
}

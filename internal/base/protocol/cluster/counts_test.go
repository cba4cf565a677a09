package cluster

import (
	"fmt"
	"testing"
)

func TestShardCountsAreThoseThatPlaceAPartitionThere(t *testing.T) {
	for shards := 1; shards <= 40; shards++ {
		var all ShardCounts
		for i := range 300 {
			partition := fmt.Sprint("realm", i)
			home := ShardOf(partition, shards)
			counts := ShardCountsFor([]byte(partition), home)
			for other := 1; other <= 60; other++ {
				if counts.Allows(other) != (ShardOf(partition, other) == home) {
					t.Fatalf("%s in shard %d gives %v, which is wrong for %d shards", partition, home, counts, other)
				}
			}
			all = all.And(counts)
		}
		if !all.Allows(shards) || all.Allows(shards+1) || shards > 1 && all.Allows(shards-1) {
			t.Errorf("the partitions of %d shards give %v", shards, all)
		}
	}
}

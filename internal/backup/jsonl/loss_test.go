package jsonl

import (
	"errors"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/knownbug"
)

func TestALossReachesEachOfTheMostShards(t *testing.T) {
	if n := len(onePartitionEach(cluster.Owners{Founders: cluster.MaxShards})); n != cluster.MaxShards {
		t.Errorf("it reaches %d", n)
	}
}

func TestALossReachesTheShardOfAnIsolatedPartition(t *testing.T) {
	home := cluster.HashOf("home")
	owners := cluster.Owners{Founders: 1, Moved: cluster.RangeTable{{HashRange: cluster.HashRange{First: home, Last: home}, Shard: 1}}}
	var broken error
	if len(onePartitionEach(owners)) != 2 {
		broken = errors.New("no line goes to its shard")
	}
	knownbug.Shows(t, "a whole export's loss misses a keyless home that the target has isolated", broken)
}

package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store/record"
)

func TestAShardThatIsolatesAPartitionTakesNoOtherRange(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "s")
	for i, step := range []*record.Assign{{HashRange: cluster.AllHashes, Shard: 1}, assignTo(0, 0), {HashRange: cluster.HashOf("q").Alone()}} {
		r.commitRecords(step)
		x := moveExecution{execution{Shard: r.Shard}}
		if err := x.checkOffer(&move.Message{HashRange: cluster.HashRange{Last: 9}}); (err != nil) != (i == 1) {
			t.Errorf("with %d partitions, an offer gives %v", i, err)
		}
	}
}

package reshard

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/storage/store"
)

func TestOnlyACopyThatCanEndHoldsUpAPlan(t *testing.T) {
	for silent := range 3 {
		answers := []answer{{}, {}, {}, {MoveStatus: store.MoveStatus{Receiving: &cluster.Ownership{Shard: 2}}}}
		answers[silent].recalled = true
		if err := checkIdle(answers); (err == nil) != (silent == 2) {
			t.Errorf("a copy from shard 2 gives %v while shard %d is silent", err, silent)
		}
	}
}

func TestSplitsWaitForAnOldClientAcrossRestarts(t *testing.T) {
	files, now := vfs.NewMem(), time.Now()
	splitsAfterRestart := func() bool {
		_, found := (&Splitter{Limit: 1}).choose(&admin.Overview{
			Status: &admin.Status{Whole: true, Level: release.Highest, Shards: []admin.Shard{{Members: []admin.Member{{Node: "n"}}}}},
			Activity: map[cluster.NodeName]*admin.Activity{
				"n": {Replicas: []admin.ReplicaActivity{{Bytes: 2}}, HadOldClient: OpenSighting(files, "/", now).Recent()},
			},
		}, now)
		return found
	}
	s := OpenSighting(files, "/", now)
	for i, step := range []struct{ connected, splits bool }{{false, true}, {true, false}, {false, false}, {false, true}} {
		now = now.Add(rest / 2)
		if err := s.Note(step.connected, now); err != nil || splitsAfterRestart() != step.splits {
			t.Errorf("step %d: want %+v; the error is %v", i, step, err)
		}
	}
}

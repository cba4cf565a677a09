package plan

import (
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

func TestAnEndingInAnUnopenedEpochDoubtsEarlierWritesOnlyWithoutARunningMember(t *testing.T) {
	table := cluster.EpochTable{{Epoch: 1, Seq: 1}, {Epoch: 2, Seq: 81}, {Epoch: 900, Seq: 155}}
	for _, survivor := range []bool{true, false} {
		r := state.ShardRecord{Config: cluster.Config{Epoch: 903, Follows: 2}, Rifts: state.Rifts{{End: cluster.Position{Epoch: 3}, Until: 902}}}
		followEnding(&r, ending{table: table, end: table[2]}, &tally{survivor: survivor})
		inFlight, ofAnotherService := cluster.Position{Epoch: 2, Seq: 156}, cluster.Position{Epoch: 3, Seq: 156}
		if (r.Rifts.Around(inFlight) == nil) != survivor || r.Rifts.Around(ofAnotherService) == nil {
			t.Errorf("with a running member (%v) the rifts are %v", survivor, r.Rifts)
		}
	}
}

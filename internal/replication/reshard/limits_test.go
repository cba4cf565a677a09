package reshard

import (
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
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

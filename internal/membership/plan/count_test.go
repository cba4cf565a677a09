package plan

import (
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

func TestARebuildLearnsOfAddedShardsFromANodeWithNoCopy(t *testing.T) {
	settings := cluster.Settings{Shards: 2, Replicas: 1, MinCopies: 1}
	p := NewPlanner(state.NewState("new", settings), Options{}, 0)
	idle := survivor("a", cluster.Binding{Cluster: "old", Settings: settings}, 0)
	idle.Count = 3
	_ = p.Register(0, idle)
	change, err := p.Rebuilder.Rebuild(Attestation{Nodes: 2, Stopped: []cluster.NodeName{"b"}}, 7)
	if err != nil || len(change.Shards) != 3 || change.Shards[0].Config.Doubt == 0 {
		t.Fatalf("want three shards that compare their ranges, got %+v and %v", change, err)
	}
}

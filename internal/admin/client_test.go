package admin

import (
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestAChoiceOfHistoryIsNotRenewedOnceANodeHasReturned(t *testing.T) {
	status := func(unsure bool, state cluster.NodeState) *Status {
		return &Status{Shards: []Shard{{Unsure: unsure}}, Nodes: []Node{{Name: "given up", State: state}}}
	}
	for _, unsure := range []bool{false, true} {
		for _, state := range []cluster.NodeState{cluster.NodeDown, cluster.NodeUp} {
			err := checkSameChoice(status(unsure, cluster.NodeDown), status(unsure, state), 0)
			if (err != nil) != (unsure && state == cluster.NodeUp) {
				t.Errorf("unsure %v, with the node %s: %v", unsure, state, err)
			}
		}
	}
}

package plan

import (
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
)

func TestANewRackThatLooksLikeAKnownOneIsRefused(t *testing.T) {
	w := newWorld(t, 3, 3, 2, Options{})
	for i, rack := range []string{"rack-1", "rack 01", "rack1 #2", "rack1", "rack10", "row1"} {
		r := cluster.Registration{Peer: cluster.Peer{Node: cluster.NodeName("in " + rack), Run: cluster.RunID(1000 + i)}, Rack: rack, Knows: release.Highest}
		err := w.planner.Register(w.now, r)
		if refused := err != nil && strings.Contains(err.Error(), `is in rack "rack1"`); refused != (i < 3) || err != nil && !refused {
			t.Errorf("%q gave %v", rack, err)
		}
	}
}

func TestRecordedSpellingsOfARackBecomeOneEvenForAbsentNodes(t *testing.T) {
	w := emptyWorld(t, 2, Options{FirstNodes: 3})
	for _, rack := range []string{"east", "west", "north"} {
		w.add(rack)
	}
	w.awaitWhole(5 * time.Second)
	w.kill(w.machines...)
	for i, rack := range []string{"rack1", "Rack1", "rack1 # top row"} {
		w.state.Node(w.machines[i].Node).Rack = rack
	}
	w.elect()
	w.run(5 * time.Second)
	for _, n := range w.planner.Status.Nodes() {
		if recorded := w.state.Node(n.Name).Rack; recorded != "rack1" || w.planner.nodes[n.Name].Rack != "rack1" {
			t.Errorf("%s is recorded in %q, and planned in %q", n.Name, recorded, w.planner.nodes[n.Name].Rack)
		}
	}
}

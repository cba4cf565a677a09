package plan

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

const laggingShards = 200

// laggingWorld has a node with long round trips, in a cluster that is too strained to call it slow.
func laggingWorld(t *testing.T, before func(*world)) (w *world, weak *machine, places int) {
	w = pacedWorld(t, 40, 4, laggingShards, Options{})
	weak = w.machines[0]
	strained := paceOf(cluster.Trip, 0.003)
	strained.Of[cluster.Trip].Most = 0.03
	setPace(strained, w.machines...)
	before(w)
	w.run(time.Second)
	places = w.places(weak)
	setPace(paceOf(cluster.Trip, 0.1), weak)
	w.run(2 * time.Second)
	w.want(w.places(weak) == places, "it is in %d chains of %d", w.places(weak), places)
	// With less to do it looks well.
	setPace(strained, weak)
	return w, weak, places
}

func (w *world) ends(m *machine) (ends int) {
	for id := range cluster.ShardID(laggingShards) {
		if chain := w.chain(id); chain[0] == m || chain[len(chain)-1] == m {
			ends++
		}
	}
	return ends
}

func TestANodeThatLagsTakesNoCallsForAMinute(t *testing.T) {
	t.Parallel()
	w, weak, _ := laggingWorld(t, func(*world) {})
	w.want(w.ends(weak) == 0, "it is a head or a tail %d times", w.ends(weak))
	w.run(55 * time.Second)
	w.want(w.ends(weak) == 0, "it is a head or a tail again, %d times", w.ends(weak))
	w.await(10*time.Second, "it has its roles back", func() bool { return w.ends(weak) > 0 })
}

func TestANodeThatLagsGetsNoStandIns(t *testing.T) {
	w, weak, places := laggingWorld(t, func(*world) {})
	stopSecondRack(w)
	w.run(time.Second)
	w.want(w.places(w.machines[1]) == 0, "the rack has not left")
	w.want(w.places(weak) == places, "it is in %d chains, and was in %d", w.places(weak), places)
}

func stopSecondRack(w *world) {
	for _, m := range w.machines {
		m.leaving = m.Rack == w.machines[1].Rack
	}
}

// New epochs would have to open through its queue, and the work that has caused that is about to end.
func TestANodeThatLagsOnlyInARepairKeepsItsRoles(t *testing.T) {
	w, weak, _ := laggingWorld(t, stopSecondRack)
	for _, m := range w.machines {
		m.leaving = false
	}
	w.awaitWhole(20 * time.Second)
	w.want(w.ends(weak) > 0 && w.planner.node(weak.Node).health.Lags(), "it is a head or a tail %d times", w.ends(weak))
}

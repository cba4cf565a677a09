package plan

import (
	"testing"
	"time"

	"example.com/catena/internal/base/cluster"
)

const laggingShards = 200

// laggingWorld has a node with long round trips, in a cluster that is too strained to call it slow.
func laggingWorld(t *testing.T) (w *world, weak *machine, homes int) {
	w = pacedWorld(t, 40, 4, laggingShards, Options{})
	weak = w.machines[0]
	homes = w.places(weak)
	strained := paceOf(cluster.Trip, 0.003)
	strained.Of[cluster.Trip].Most = 0.03
	setPace(strained, w.machines...)
	w.run(time.Second)
	setPace(paceOf(cluster.Trip, 0.1), weak)
	w.run(2 * time.Second)
	w.want(w.places(weak) == homes, "it is in %d chains of %d", w.places(weak), homes)
	// With less to do it looks well.
	setPace(strained, weak)
	return w, weak, homes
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
	w, weak, _ := laggingWorld(t)
	w.want(w.ends(weak) == 0, "it is a head or a tail %d times", w.ends(weak))
	w.run(55 * time.Second)
	w.want(w.ends(weak) == 0, "it is a head or a tail again, %d times", w.ends(weak))
	w.await(10*time.Second, "it has its roles back", func() bool { return w.ends(weak) > 0 })
}

func TestANodeThatLagsGetsNoStandIns(t *testing.T) {
	w, weak, homes := laggingWorld(t)
	for _, m := range w.machines {
		m.leaving = m.Rack == w.machines[1].Rack
	}
	w.run(time.Second)
	w.want(w.places(w.machines[1]) == 0, "the rack has not left")
	w.want(w.places(weak) == homes, "it is in %d chains, and was in %d", w.places(weak), homes)
}

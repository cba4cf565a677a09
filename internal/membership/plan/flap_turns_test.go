package plan

import (
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestTwoRacksThatFlapInTurnsAreNoOverload(t *testing.T) {
	w := newWorld(t, 10, 5, 18, Options{})
	for range 15 {
		w.flap(w.rack("rack1"), time.Second, 100*ms)
		w.flap(w.rack("rack2"), time.Second, 100*ms)
	}
	var broken error
	if silence, _ := w.planner.Limits(); silence > time.Second {
		broken = fmt.Errorf("a silence may last %v", silence)
	}
	if broken != nil {
		t.Error(broken)
	}
}

// racklessWorld has nine nodes that name no rack, and wait that long for a core.
func racklessWorld(t *testing.T, lag float32) *world {
	w := emptyWorld(t, 18, Options{FirstNodes: 9})
	for range 9 {
		w.add("")
	}
	w.awaitWhole(5 * time.Second)
	waits := paceOf(cluster.Lag, 0.001)
	waits.CPULoad, waits.Of[cluster.Lag].Most = 0.05, lag
	setPace(waits, w.machines...)
	w.run(time.Second)
	return w
}

func TestDelaysAreAnOverloadOnlyIfTheNodesFeelALoad(t *testing.T) {
	for name, delays := range map[string]func(*world){
		"a minority that is silent at random": func(w *world) { w.starve(w.machines[:4], 800*ms, 10*time.Second) },
		"two thirds that flap in turns": func(w *world) {
			for range 5 {
				w.flap(w.machines[:3], time.Second, 500*ms)
				w.flap(w.machines[3:6], time.Second, 500*ms)
			}
		},
		"a link that flaps between two thirds": func(w *world) {
			some, others := w.machines[:3], w.machines[3:6]
			for flap := range time.Duration(20) {
				for i := range some {
					some[i].cannotSee, others[i].cannotSee = others, some
				}
				w.run(min(80*ms+flap*300*ms, time.Second))
				for _, m := range w.machines {
					m.cannotSee = nil
				}
				w.run(500 * ms)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for lag, overload := range map[float32]bool{0.001: false, 0.1: true} {
				w := racklessWorld(t, lag)
				delays(w)
				w.want(w.planner.detector.Overloaded() == overload, "with waits of %v s for a core, the leeway is %v", lag, w.planner.detector.Leeway())
			}
		})
	}
}

func TestIdleNodesThatAreNearlyAllLateShowAStarvedLeader(t *testing.T) {
	w := racklessWorld(t, 0.001)
	for _, offline := range []bool{true, false} {
		for _, m := range w.machines[1:] {
			m.offline = offline
		}
		w.run(700 * ms)
	}
	w.want(w.planner.detector.Overloaded(), "the time-outs have not grown")
}

// A full link can drop packets without any long round trip.
func TestSilencesInAFloodAreAnOverload(t *testing.T) {
	w := pacedWorld(t, 12, 4, 24, Options{})
	w.carry(usualLoad, 10*time.Second)
	w.carry(floodLoad, 500*ms)
	w.flap(w.machines[:4], time.Second, 200*ms)
	w.want(w.planner.detector.Overloaded(), "the time-outs have not grown")
}

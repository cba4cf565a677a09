package plan

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// wantRiskComesTrue stops each node that a StopRisk of shard 0 could name, in a world of its own.
func wantRiskComesTrue(t *testing.T, closes bool, build func() *world) {
	t.Helper()
	closed := false
	for place := range 3 {
		w := build()
		risk, stopped := w.planner.Status.StopRisk(0), w.chain(0)[place]
		w.want(w.planner.Status.Explain(0).Whole && risk.Closes == closes, "the risk is %+v, and the shard %+v", risk, w.planner.Status.Explain(0))
		w.kill(stopped)
		w.run(10 * time.Second)
		available := w.planner.Status.Explain(0).Available
		w.want(!available || !risk.Closes || !strings.Contains(risk.Problem, string(stopped.Node)+" "), "%s has stopped with no harm, against %+v", stopped.Node, risk)
		closed = closed || !available
	}
	if closed != closes {
		t.Errorf("that a stop has closed the shard is %v", closed)
	}
}

func TestTheLastNodeOfTheSecondRackCannotBeSpared(t *testing.T) {
	for rack, closes := range map[string]bool{"rack0": false, "rack1": true} {
		wantRiskComesTrue(t, closes, func() *world {
			w := newWorld(t, 4, 3, 1, shortGrace)
			w.kill(w.rack(rack)[0])
			w.run(20 * time.Second)
			return w
		})
	}
}

func TestNoNodeCanBeSparedBesideOneThatTheServiceCannotReach(t *testing.T) {
	for nodes, closes := range map[int]bool{3: true, 6: false} {
		wantRiskComesTrue(t, closes, func() *world {
			w := newWorld(t, nodes, 3, 1, Options{})
			w.want(w.planner.Status.StopRisk(0) == StopRisk{}, "a sound chain has the risk %+v", w.planner.Status.StopRisk(0))
			w.chain(0)[1].offline = true
			w.run(10 * time.Second)
			w.want(w.planner.Status.StopRisk(0).Problem != "", "any node may stop")
			return w
		})
	}
}

func TestAStopBesideABenchedNodeLeavesOneFullCopy(t *testing.T) {
	w, _ := benchedWorld(t)
	risk := w.planner.Status.StopRisk(0)
	w.want(strings.Contains(risk.Problem, "one full copy") && !risk.Closes, "the risk is %+v", risk)
}

func TestAClusterWithNoNodeToSpareSaysSo(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	w.want(w.planner.Status.NoneToSpare() == "", "three nodes have none to spare")
	w.planner.settings.MinCopies = 3
	w.want(w.planner.Status.NoneToSpare() != "" && w.planner.Status.StopRisk(0) == StopRisk{}, "the risk is %+v", w.planner.Status.StopRisk(0))
}

func TestADestroyedNodeIsNoneToSpare(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	lost := w.chain(0)[2]
	w.kill(lost)
	w.run(20 * time.Second)
	w.want(w.planner.Status.NoneToSpare() == "", "a node that may return does not count")
	w.commit(w.planner.Commands.DeclareDestroyed(lost.Node))
	w.run(time.Second)
	w.want(w.planner.Status.NoneToSpare() != "", "two nodes have one to spare")
}

func TestASpareCountsOnlyOnceItHasReachedTheChain(t *testing.T) {
	for _, cut := range []bool{false, true} {
		w := newWorld(t, 4, 4, 1, Options{})
		w.planner.settings.MinCopies = 3
		chain := w.chain(0)
		for _, m := range w.machines {
			if cut && !slices.Contains(chain, m) {
				m.cannotSee = chain
			}
		}
		w.want(w.planner.Status.StopRisk(0).Problem != "", "the spare is trusted before any check")
		w.run(3 * time.Second)
		risk := w.planner.Status.StopRisk(0)
		w.want(risk.Closes == cut && (risk.Problem != "") == cut, "with a cut %v, the risk is %+v", cut, risk)
		w.kill(chain[0])
		w.run(10 * time.Second)
		w.want(w.planner.Status.Explain(0).Available != cut, "after the stop: %+v", w.planner.Status.Explain(0))
	}
}

package plan

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testsize"
)

func (w *world) flap(machines []*machine, down, up time.Duration) {
	w.isolate(machines...)
	w.run(down)
	for _, m := range machines {
		m.isolated = false
	}
	w.run(up)
}

func TestAFlappingRackIsNoOverload(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for _, size := range [][2]int{{9, 3}, {8, 2}, {40, 4}} {
		for _, down := range []time.Duration{700 * ms, 1400 * ms, 5000 * ms} {
			for _, up := range []time.Duration{100 * ms, 500 * ms, 2000 * ms} {
				w := newWorld(t, size[0], size[1], 2*size[0], Options{})
				for end := w.now + 15*time.Second; w.now < end; {
					w.flap(w.rack("rack1"), down, up)
				}
				w.want(w.longest <= 600*ms, "%v nodes and racks, down for %v and up for %v: a chain waited %v", size, down, up, w.longest)
			}
		}
	}
}

func TestBriefSilencesInManyRacksAreAnOverload(t *testing.T) {
	for _, racks := range []int{1, 4} {
		w := newWorld(t, 12, racks, 24, Options{})
		w.flap(w.machines[:4], time.Second, time.Second)
		w.changes = nil
		for range 10 {
			w.flap(w.machines[4:8], time.Second, 500*ms)
			for _, m := range w.machines[4:8] {
				w.want(w.planner.detector.Steady(w.planner.nodes[m.Node].health), "%d racks: %s has failed", racks, m.Node)
			}
		}
	}
}

func TestARackThatLosesPacketsIsReplacedUntilItIsWell(t *testing.T) {
	w := pacedWorld(t, 9, 3, 18, Options{})
	rack := w.rack("rack1")
	setPace(paceOf(cluster.Loss, 0.1), rack...)
	w.run(2 * time.Second)
	for _, m := range rack {
		w.want(w.places(m) == 0, "%s is still in %d chains", m.Node, w.places(m))
	}
	setPace(quick, rack...)
	w.awaitWhole(10 * time.Second)
}

func TestTwoRacksThatFlapTogetherAreNoOverload(t *testing.T) {
	w := newWorld(t, 24, 8, 48, Options{})
	flapping := slices.Concat(w.rack("rack1"), w.rack("rack2"))
	for range 10 {
		w.flap(flapping, time.Second, 500*ms)
	}
	var broken error
	if silence, _ := w.planner.Limits(); silence > time.Second {
		broken = fmt.Errorf("a silence may last %v, and %s is in %d chains", silence, flapping[0].Node, w.places(flapping[0]))
	}
	if broken != nil {
		t.Error(broken)
	}
}

// Both racks measure the same loss. Only the heartbeats of the one that is far from the leader show which is at fault.
func TestOneOfTwoRacksThatLosesPacketsIsReplaced(t *testing.T) {
	w := pacedWorld(t, 8, 2, 16, Options{})
	setPace(paceOf(cluster.Loss, 0.25), w.machines...)
	far := w.rack("rack1")
	for range 20 {
		w.flap(far, 150*ms, 150*ms)
	}
	var broken error
	if places := w.places(far[0]); places > 0 {
		broken = fmt.Errorf("%s is still in %d chains", far[0].Node, places)
	}
	if broken != nil {
		t.Error(broken)
	}
}

func TestAFlappingLinkBetweenTwoRacksIsNoOverload(t *testing.T) {
	w := newWorld(t, 9, 3, 18, Options{})
	some, others := w.rack("rack1"), w.rack("rack2")
	for flap := range time.Duration(20) {
		w.longest = 0
		for i := range some {
			some[i].cannotSee, others[i].cannotSee = others, some
		}
		// The first cuts end before they are proven.
		w.run(min(80*ms+flap*300*ms, time.Second))
		for _, m := range w.machines {
			m.cannotSee = nil
		}
		w.run(500 * ms)
	}
	var broken error
	if w.planner.detector.Overloaded() {
		broken = fmt.Errorf("a cut may last %v longer, and a chain waited %v in the last one", w.planner.detector.Leeway(), w.longest)
	}
	if broken != nil {
		t.Error(broken)
	}
}

func TestNodesWithoutARackThatFlapTogetherAreNoOverload(t *testing.T) {
	for lag, overload := range map[float32]bool{0.001: false, 0.1: true} {
		w := emptyWorld(t, 18, Options{FirstNodes: 9})
		for range 9 {
			w.add("")
		}
		w.awaitWhole(5 * time.Second)
		waits := paceOf(cluster.Lag, 0.001)
		waits.CPULoad, waits.Of[cluster.Lag].Most = 0.05, lag
		setPace(waits, w.machines[:3]...)
		w.run(time.Second)
		for range 10 {
			w.flap(w.machines[:3], time.Second, 500*ms)
		}
		silence, _ := w.planner.Limits()
		w.want(silence > time.Second == overload, "with waits of %v s for a core, a silence may last %v", lag, silence)
	}
}

func TestACutChainGoesOnWithTheSideThatTheLeaderHearsWell(t *testing.T) {
	for _, lossy := range []bool{false, true} {
		w := newWorld(t, 8, 2, 1, Options{})
		near, far := w.rack("rack0"), w.rack("rack1")
		in := func(rack []*machine) int {
			return len(slices.DeleteFunc(w.chain(0), func(m *machine) bool { return !slices.Contains(rack, m) }))
		}
		if in(far) < in(near) {
			near, far = far, near
		}
		if lossy {
			w.flap(far, 150*ms, 150*ms)
		}
		for i := range near {
			near[i].cannotSee, far[i].cannotSee = far, near
		}
		w.run(2 * time.Second)
		w.want(w.commitAt[0] == w.now && in(near) == 3 == lossy, "with late heartbeats (%v) the chain is %v", lossy, w.config(0).Members)
	}
}

// splitWorld has one chain in two racks, of which the first has fewer of its members.
func splitWorld(t *testing.T) (w *world, fewer, more []*machine) {
	w = newWorld(t, 8, 2, 1, Options{})
	fewer, more = w.rack("rack0"), w.rack("rack1")
	if w.membersIn(more) < w.membersIn(fewer) {
		fewer, more = more, fewer
	}
	return w, fewer, more
}

func (w *world) membersIn(rack []*machine) int {
	return len(slices.DeleteFunc(w.chain(0), func(m *machine) bool { return !slices.Contains(rack, m) }))
}

func TestAChainDoesNotMoveToOneRackBeforeTheHeartbeatsHaveToldWhich(t *testing.T) {
	w, near, far := splitWorld(t)
	for i := range near {
		near[i].cannotSee, far[i].cannotSee = far, near
	}
	w.run(500 * ms)
	for range 6 {
		w.flap(far, 150*ms, 150*ms)
	}
	w.want(w.commitAt[0] == w.now && w.membersIn(near) == 3, "the chain is %v", w.config(0).Members)
}

func TestAChainMovesToOneRackIfTheLinkToTheOtherFlaps(t *testing.T) {
	w, some, others := splitWorld(t)
	for range 3 {
		for i := range some {
			some[i].cannotSee, others[i].cannotSee = others, some
		}
		w.longest = 0
		w.run(700 * ms)
		for _, m := range w.machines {
			m.cannotSee = nil
		}
		w.run(100 * ms)
	}
	w.want(w.longest < 700*ms, "it waited %v in the third flap", w.longest)
}

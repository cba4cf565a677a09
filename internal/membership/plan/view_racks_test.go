package plan

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

var shortGrace = Options{StandInGrace: 2 * time.Second}

// span counts the racks of a shard's chain.
func (w *world) span(id cluster.ShardID) int {
	racks := map[string]bool{}
	for _, m := range w.chain(id) {
		racks[m.Rack] = true
	}
	return len(racks)
}

func (w *world) awaitSpan(racks int) {
	w.t.Helper()
	w.rest(time.Minute)
	w.awaitWhole(10 * time.Second)
	for id := range cluster.ShardID(len(w.committed)) {
		e := w.planner.Status.Explain(id)
		w.want(w.span(id) == racks && e.Whole && !e.OneRack, "shard %d spans %d racks, not %d: %+v", id, w.span(id), racks, e)
	}
}

// expectWaitForRack runs beyond the grace period, and requires that no shard commits or changes meanwhile.
func (w *world) expectWaitForRack() {
	w.t.Helper()
	before := slices.Clone(w.committed)
	w.run(10 * time.Second)
	w.want(slices.Equal(before, w.committed), "the commit points went from %v to %v", before, w.committed)
	for id := range cluster.ShardID(len(w.committed)) {
		e := w.planner.Status.Explain(id)
		w.want(!e.Available && e.NeedsRack && strings.Contains(e.Problem, "no node outside rack rack0"), "shard %d: %+v", id, e)
	}
}

func (w *world) startAll(machines ...*machine) {
	for _, m := range machines {
		w.start(m)
	}
}

func TestOneRackOfThreeWaitsForASecond(t *testing.T) {
	for name, between := range map[string]time.Duration{"at once": 0, "in turn": time.Second, "after a rebuild elsewhere": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 9, 3, 6, shortGrace)
			w.kill(w.rack("rack2")...)
			w.run(between)
			w.kill(w.rack("rack1")...)
			w.expectWaitForRack()
			w.elect()
			w.expectWaitForRack()
			w.start(w.rack("rack2")[0])
			w.awaitSpan(2)
			w.want(w.planner.Status.Explain(0).Crowded, "a chain in two of three racks is not shown")
			w.startAll(slices.Concat(w.rack("rack1"), w.rack("rack2")[1:])...)
			w.awaitSpan(3)
			w.want(!w.planner.Status.Explain(0).Crowded, "a chain in all racks is shown as crowded")
		})
	}
}

func TestOneRackCarriesOnWhereTheRuleDoesNotApply(t *testing.T) {
	two := newWorld(t, 6, 2, 4, shortGrace)
	two.kill(two.rack("rack1")...)
	two.run(5 * time.Second)
	two.awaitSpan(1)

	single := emptyWorld(t, 4, shortGrace)
	single.state = state.NewState("test", cluster.Settings{Shards: 4, Replicas: 3, MinCopies: 1})
	single.elect()
	for range 3 {
		single.add("rack0")
	}
	others := []*machine{single.add("rack1"), single.add("rack2")}
	single.awaitSpan(3)
	single.kill(others...)
	single.run(5 * time.Second)
	single.awaitSpan(1)
}

func TestARackCountsUntilItsNodesAreRemoved(t *testing.T) {
	w := newWorld(t, 9, 3, 4, shortGrace)
	w.kill(slices.Concat(w.rack("rack1"), w.rack("rack2"))...)
	w.run(3 * time.Second)
	for _, m := range w.rack("rack2") {
		w.commit(w.planner.Commands.DeclareDestroyed(m.Node))
	}
	w.expectWaitForRack()
	for _, m := range w.rack("rack2") {
		w.commit(w.planner.Commands.Remove(m.Node))
	}
	w.awaitSpan(1)
}

func TestARecoveryWaitsForASecondRack(t *testing.T) {
	w := newWorld(t, 9, 3, 4, shortGrace)
	w.kill(w.machines...)
	w.startAll(w.rack("rack0")...)
	w.run(5 * time.Second)
	w.commit(w.planner.Commands.RecoverWithout([]string{"rack1", "rack2"}))
	w.expectWaitForRack()
	w.add("rack1")
	w.awaitSpan(2)
}

func TestTheFirstPlacementWaitsForASecondRack(t *testing.T) {
	w := emptyWorld(t, 4, Options{})
	for range 3 {
		w.add("rack0")
	}
	others := []*machine{w.add("rack1"), w.add("rack2")}
	w.step()
	w.kill(others...)
	w.run(5 * time.Second)
	w.expectWaitForRack()
	w.start(others[0])
	w.awaitSpan(2)
}

func TestNoDrainLeavesOneRack(t *testing.T) {
	w := newWorld(t, 9, 3, 4, shortGrace)
	last := w.rack("rack1")[0]
	for _, m := range slices.Concat(w.rack("rack2"), w.rack("rack1")[1:]) {
		w.commit(w.planner.Commands.Drain(m.Node))
	}
	_, err := w.planner.Commands.Drain(last.Node)
	w.want(err != nil && strings.Contains(err.Error(), "only rack rack0"), "the last drain got %v", err)
	w.awaitSpan(2)
}

func TestADrainStopsShortOfOneRack(t *testing.T) {
	w := newWorld(t, 9, 3, 4, shortGrace)
	w.kill(w.rack("rack2")...)
	for _, m := range w.rack("rack1") {
		w.commit(w.planner.Commands.Drain(m.Node))
	}
	w.run(30 * time.Second)
	for id := range cluster.ShardID(len(w.committed)) {
		w.want(w.span(id) == 2 && w.commitAt[id] == w.now, "shard %d: %+v", id, w.planner.Status.Explain(id))
	}
}

// oneRackOfTwo returns a cluster whose chains are whole in rack0, and whose rack1 is cut off with its old copies.
func oneRackOfTwo(t *testing.T) *world {
	w := newWorld(t, 6, 2, 12, shortGrace)
	w.isolate(w.rack("rack1")...)
	w.run(5 * time.Second)
	w.awaitSpan(1)
	return w
}

func TestChainsLeaveTheirOneRackWhenAThirdComes(t *testing.T) {
	w := oneRackOfTwo(t)
	w.add("rack2")
	w.run(200 * ms)
	for id := range cluster.ShardID(len(w.committed)) {
		e := w.planner.Status.Explain(id)
		w.want(w.span(id) == 2 && e.OneRack && !e.Whole, "shard %d does not log in two racks at once: %+v", id, e)
	}
	w.awaitSpan(2)
}

func TestChainsInOneRackStopForAThirdThatFailsAsItComes(t *testing.T) {
	w := oneRackOfTwo(t)
	third := w.add("rack2")
	w.want(w.planner.Register(w.now, third.Registration) == nil, "the node is refused")
	w.planner.Disconnected(w.now, third.Peer)
	w.kill(third)
	w.run(5 * time.Second)
	for id := range cluster.ShardID(len(w.committed)) {
		e := w.planner.Status.Explain(id)
		w.want(!e.Available && e.NeedsRack && w.now-w.commitAt[id] > 4*time.Second, "shard %d goes on in one rack: %+v", id, e)
	}
	w.startAll(third)
	w.awaitSpan(2)
}

// The state is one that an earlier release could leave: three racks, and open chains in one of them.
func TestAnOpenChainInOneRackWaitsAndSpreads(t *testing.T) {
	w := oneRackOfTwo(t)
	w.commit(&state.Change{Format: state.Format, Base: w.state.Version(), Nodes: []*state.NodeRecord{
		{Node: cluster.Node{Name: "far", Run: 1000, Rack: "rack2", State: cluster.NodeDown}},
	}}, nil)
	w.elect()
	w.run(5 * time.Second)
	for id := range cluster.ShardID(len(w.committed)) {
		e := w.planner.Status.Explain(id)
		w.want(!e.Whole && e.OneRack && e.NeedsRack && len(w.config(id).Drop) == 0, "shard %d: %+v", id, e)
		w.want(!e.Available && w.now-w.commitAt[id] > 4*time.Second, "shard %d goes on in one rack: %+v", id, e)
	}
	old := w.rack("rack1")
	_, err := w.planner.Commands.Remove(old[0].Node)
	w.want(err != nil && strings.Contains(err.Error(), "still need the copies"), "the removal of an old copy got %v", err)

	for _, m := range old {
		w.heal(m)
	}
	w.await(time.Minute, "full copies in two racks", func() bool {
		done := true
		for id := range cluster.ShardID(len(w.committed)) {
			narrow := w.planner.Status.Explain(id).OneRack
			w.want(!narrow || len(w.config(id).Drop) == 0, "copies of shard %d are dropped too early", id)
			done = done && !narrow
		}
		return done
	})
	w.awaitSpan(2)
}

func TestACutCostsAChainItsSpareMemberAndNotItsSecondRack(t *testing.T) {
	w := newWorld(t, 6, 3, 4, shortGrace)
	w.kill(append(w.rack("rack2"), w.rack("rack1")[1])...)
	w.run(5 * time.Second)
	w.awaitSpan(2)
	w.rack("rack1")[0].cannotSee = w.rack("rack0")[:1]
	w.run(5 * time.Second)
	for id := range cluster.ShardID(len(w.committed)) {
		w.want(w.span(id) == 2 && w.commitAt[id] == w.now, "shard %d: %+v", id, w.planner.Status.Explain(id))
	}
}

// A machine that was set up without its rack may stand in any of them.
func TestANodeWithoutARackIsNoSecondRack(t *testing.T) {
	for _, replicas := range []int{2, 3} {
		w := emptyWorld(t, 6, shortGrace)
		w.state = state.NewState("test", cluster.Settings{Shards: 6, Replicas: replicas, MinCopies: 2})
		w.elect()
		for _, rack := range []string{"", "", "", "rack0", "rack0", "rack1", "rack2"} {
			w.add(rack)
		}
		expectTwoRacks := func() {
			t.Helper()
			w.rest(time.Minute)
			w.awaitWhole(10 * time.Second)
			for id := range cluster.ShardID(len(w.committed)) {
				racks := map[string]bool{}
				for _, m := range w.chain(id) {
					racks[m.Rack] = true
				}
				delete(racks, "")
				w.want(len(racks) >= 2, "shard %d is in the racks %v", id, racks)
			}
		}
		expectTwoRacks()
		w.kill(slices.Concat(w.rack("rack1"), w.rack("rack2"))...)
		w.run(5 * time.Second)
		before := slices.Clone(w.committed)
		w.run(10 * time.Second)
		for id := range cluster.ShardID(len(w.committed)) {
			e := w.planner.Status.Explain(id)
			w.want(before[id] == w.committed[id] && !e.Available, "shard %d goes on: %+v", id, e)
		}
		w.startAll(slices.Concat(w.rack("rack1"), w.rack("rack2"))...)
		expectTwoRacks()
	}
}

func TestANodeWithoutARackIsNoThirdRack(t *testing.T) {
	w := newWorld(t, 6, 2, 4, shortGrace)
	unnamed := w.add("")
	w.run(time.Second)
	w.kill(append(w.rack("rack1"), unnamed)...)
	w.run(5 * time.Second)
	w.awaitSpan(1)
}

func TestChainsOnNodesWithoutRacksSpreadWhenRacksCome(t *testing.T) {
	w := emptyWorld(t, 4, shortGrace)
	for range 3 {
		w.add("")
	}
	w.awaitSpan(1)
	for _, rack := range []string{"rack0", "rack1", "rack2"} {
		w.add(rack)
	}
	w.awaitSpan(3)
}

func TestARebuiltServiceTakesEachAbsentNodeForAPossibleRack(t *testing.T) {
	for _, racks := range []int{2, 3} {
		current := state.NewState("new", cluster.Settings{Shards: 1, Replicas: 3, MinCopies: 2})
		p := NewPlanner(current, Options{}, 0)
		expect := func(needTwo bool, c *state.Change, err error) {
			t.Helper()
			if err != nil || current.Apply(c) != nil {
				t.Fatalf("a command fails: %v", err)
			}
			p = NewPlanner(current, Options{}, 0)
			if p.Plan(0); p.narrow([]*node{p.node("a")}) != needTwo {
				t.Fatalf("of %d racks, one is too little: %v, want %v", racks, !needTwo, needTwo)
			}
		}
		a := survivor("a", cluster.Binding{Cluster: "old"}, 1)
		a.Rack, a.Racks = "rack0", racks
		_ = p.Register(0, a)
		change, err := p.Rebuilder.Rebuild(Attestation{Nodes: 3, Destroyed: []cluster.NodeName{"b", "c"}}, 7)
		expect(racks == 3, change, err)
		change, err = p.Commands.Remove("b")
		expect(false, change, err)
	}
}

func TestFoldersWithoutANumberOfRacksKeepTheRuleIfOneRackIsAbsent(t *testing.T) {
	callers := []caller{{Registration: &cluster.Registration{Rack: "rack0"}}, {Registration: &cluster.Registration{Rack: "rack1"}}}
	if !mayHaveHadRule(callers) || mayHaveHadRule(callers[:1]) {
		t.Error("two racks and absent nodes may be three racks, and one rack is not taken for three")
	}
	if callers[0].Racks = 2; mayHaveHadRule(callers) {
		t.Error("the stored number is overruled")
	}
}

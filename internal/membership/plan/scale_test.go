package plan

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/membership/detect"
)

// rare makes the heartbeats of a small model as rare as those of 2,500 nodes.
func rare(nodes int) Options { return Options{Detection: Detection{HeartbeatRate: nodes}} }

func TestRareHeartbeatsHardlySlowARepair(t *testing.T) {
	for _, racks := range []int{3, 4} {
		for phase := range 5 {
			w := newWorld(t, 24, racks, 48, rare(24))
			w.run(time.Duration(phase) * 200 * ms)
			beats := w.beats
			w.run(10 * time.Second)
			w.want(w.beats-beats <= 11*24, "%d heartbeats in 10 idle seconds", w.beats-beats)
			w.isolate(w.rack("rack1")...)
			w.run(3 * time.Second)
			for id, at := range w.commitAt {
				w.want(at == w.now, "shard %d takes no writes", id)
			}
			w.want(w.longest <= 450*ms && w.snapshots == 0, "waited %v, copied %d snapshots", w.longest, w.snapshots)
			w.want(w.epochs() <= 48, "%d epochs: one named a node that was gone", w.epochs())
		}
	}
}

func TestAccusedNodeThatAnswersIsNotTakenForFailed(t *testing.T) {
	w := newWorld(t, 6, 6, 12, rare(6))
	chain := w.chain(0)
	chain[0].cannotSee = []*machine{chain[1]}
	for range 300 {
		w.step()
		w.want(!w.planner.nodes[chain[1].Node].is(detect.Failed), "it has failed at %v", w.now)
	}
	w.want(w.longest <= 500*ms, "the cut held a chain up for %v", w.longest)
}

// starve pauses each machine at random, for up to that long at a time and for half of all time.
func (w *world) starve(machines []*machine, longest, total time.Duration) {
	random := rand.New(rand.NewPCG(1, 1))
	flipAt := make([]time.Duration, len(machines))
	for end := w.now + total; w.now < end; w.step() {
		for i, m := range machines {
			if w.now < flipAt[i] {
				continue
			}
			flipAt[i] = w.now + time.Duration(random.Int64N(int64(longest)))
			if m.isolated {
				m.isolated = false
			} else {
				w.isolate(m)
			}
		}
	}
	for _, m := range machines {
		m.isolated = false
	}
}

func TestStarvedNodesStopEvictingEachOther(t *testing.T) {
	w := newWorld(t, 24, 4, 48, Options{})
	w.starve(w.machines[:20], 800*ms, 3*time.Second)
	early := w.epochs()
	w.changes = nil
	w.starve(w.machines[:20], 800*ms, time.Minute)
	t.Logf("%d epochs in the first 3 s, and %d in the next minute", early, w.epochs())
	for _, c := range w.changes {
		for _, n := range c.Nodes {
			w.want(n.State == "up", "%s is counted as %s", n.Name, n.State)
		}
	}

	// A real failure is still found meanwhile, and quickly again afterwards.
	w.isolate(w.machines[23])
	w.starve(w.machines[:20], 800*ms, 5*time.Second)
	w.want(w.places(w.machines[23]) == 0, "a silent node is still in its chains")
	w.machines[23].isolated = false
	t.Logf("whole after %v", w.awaitWhole(3*time.Second))
	w.run(5 * time.Second)
	w.longest = 0
	w.isolate(w.machines[0])
	w.run(time.Second)
	w.want(w.places(w.machines[0]) == 0 && w.longest <= 400*ms, "waited %v", w.longest)
}

func TestFewStarvedNodesAreReplaced(t *testing.T) {
	w := newWorld(t, 24, 4, 48, Options{})
	w.starve(w.rack("rack1")[:2], 800*ms, time.Minute)
	w.want(w.longest <= 500*ms, "waited %v", w.longest)
	w.awaitWhole(15 * time.Second)
}

func TestStarvedMinorityIsRiddenOut(t *testing.T) {
	w := newWorld(t, 24, 4, 48, Options{})
	w.starve(w.machines[:8], 800*ms, 10*time.Second)
	w.changes = nil
	w.starve(w.machines[:8], 800*ms, time.Minute)
	w.want(w.epochs() <= 48, "%d epochs in a minute", w.epochs())
}

func TestShortStallsOnAMinorityAreRiddenOut(t *testing.T) {
	w := newWorld(t, 24, 4, 48, Options{})
	for i := range 100 {
		if i == 20 {
			w.awaitWhole(5 * time.Second)
			w.changes = nil
		}
		w.machines[i%6].stalledAt = w.now
		w.run(400 * ms)
		w.machines[i%6].stalledAt = 0
	}
	w.want(w.epochs() == 0, "%d epochs", w.epochs())
}

func TestRackThatWasAwayDoesNotSlowItsNextFailover(t *testing.T) {
	w := newWorld(t, 24, 4, 48, Options{})
	for range 5 {
		w.isolate(w.rack("rack1")...)
		w.run(2 * time.Second)
		for _, m := range w.machines {
			m.isolated = false
		}
		w.run(time.Second)
	}
	w.want(w.longest <= 400*ms, "waited %v", w.longest)
}

func TestReturningRackIsLetInGradually(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 600, 4, 1200, Options{})
	rack := w.rack("rack1")
	w.isolate(rack...)
	w.run(2 * time.Second)
	for _, m := range rack {
		m.isolated = false
	}
	took := w.await(10*time.Second, "every chain is whole", func() bool {
		closed := slices.DeleteFunc(slices.Clone(w.planner.shards), func(s *shard) bool { return s.record.Config.Open })
		w.want(len(closed) <= maxSteps, "%d chains are between epochs", len(closed))
		entering := map[*node]int{}
		for _, s := range closed {
			if last := len(s.members) - 1; indexOf(s.record.LastOpen, s.members[last].Node) < 0 {
				entering[s.members[last]]++
				w.want(entering[s.members[last]] == 1, "%s enters several chains at once", s.members[last].Node)
			}
		}
		return !slices.ContainsFunc(w.planner.shards, func(s *shard) bool { return !s.record.Config.Whole(3) })
	})
	t.Logf("whole after %v", took)
}

func TestNodeReturnsOnlyOnceItsDiskIsProven(t *testing.T) {
	w := newWorld(t, 5, 5, 16, Options{})
	m := w.machines[0]
	m.stalledAt, m.unproven = w.now, true
	w.run(time.Second)
	m.stalledAt = 0
	w.changes = nil
	w.run(time.Second)
	w.elect()
	w.run(time.Minute)
	w.want(w.places(m) == 0 && w.epochs() == 0, "it is in %d chains, after %d epochs", w.places(m), w.epochs())
	m.unproven = false
	w.awaitWhole(2 * time.Second)

	// Where all disks are slow, waiting for a quick one would never end.
	w.kill(m)
	w.run(time.Second)
	w.start(m)
	for _, m := range w.machines {
		m.unproven = true
	}
	w.awaitWhole(5 * time.Second)
}

func TestAnUnprovenStandInFillsItsGapIfNoOtherNodeCan(t *testing.T) {
	w := newWorld(t, 4, 4, 8, Options{StandInGrace: 5 * time.Second})
	w.machines[1].unproven = true
	w.kill(w.machines[0])
	w.run(5 * time.Second)
	w.awaitWhole(10 * time.Second)
}

func TestStandInsNeedFewNewLinks(t *testing.T) {
	for _, size := range [][2]int{{400, 800}, {120, 600}} {
		w := newWorld(t, size[0], 4, size[1], Options{})
		links := func() map[[2]*node]bool {
			pairs := map[[2]*node]bool{}
			for _, s := range w.planner.shards {
				for _, a := range s.members {
					for _, b := range s.members {
						pairs[[2]*node{a, b}] = true
					}
				}
			}
			return pairs
		}
		before, added, most := links(), 0, 0
		for _, m := range w.rack("rack1") {
			w.isolate(m)
		}
		w.run(2 * time.Second)
		for pair := range links() {
			if !before[pair] {
				added++
			}
		}
		for _, m := range w.machines {
			most = max(most, w.places(m))
		}
		// Stand-ins that were strangers to both survivors would bring four new neighbours for each place that they take.
		left, places := size[0]*3/4, size[1]*3/4
		w.want(w.places(w.rack("rack1")[0]) == 0 && added <= places, "%d nodes: %d new neighbours for %d places", size[0], added, places)
		w.want(most <= 3*size[1]/left+3, "%d nodes: one has %d replicas", size[0], most)
	}
}

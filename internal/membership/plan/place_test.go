package plan

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// spreads holds the gaps between the busiest and the idlest node that is up.
type spreads struct{ members, heads, tails, mostPeers, sharedRacks, sharedHosts int }

func (w *world) spreads() spreads {
	var s spreads
	members, heads, tails := map[*machine]int{}, map[*machine]int{}, map[*machine]int{}
	peers, pairs := map[*machine]int{}, map[[2]*machine]bool{}
	for id := range w.committed {
		chain := w.chain(cluster.ShardID(id))
		heads[chain[0]]++
		tails[chain[len(w.config(cluster.ShardID(id)).FullMembers())-1]]++
		for i, m := range chain {
			members[m]++
			for _, o := range chain[:i] {
				if o.Rack == m.Rack {
					s.sharedRacks++
				}
				if o.Host == m.Host {
					s.sharedHosts++
				}
				if !pairs[[2]*machine{m, o}] {
					pairs[[2]*machine{m, o}], pairs[[2]*machine{o, m}] = true, true
					peers[m]++
					peers[o]++
					s.mostPeers = max(s.mostPeers, peers[m], peers[o])
				}
			}
		}
	}
	gap := func(counts map[*machine]int) int {
		var values []int
		for _, m := range w.machines {
			if m.up() {
				values = append(values, counts[m])
			}
		}
		return slices.Max(values) - slices.Min(values)
	}
	s.members, s.heads, s.tails = gap(members), gap(heads), gap(tails)
	return s
}

// wantEven allows one either side of the mean: closing that takes two moves, of
// which the first gains nothing.
func (w *world) wantEven() {
	w.t.Helper()
	s := w.spreads()
	w.want(s.members <= 2 && s.heads <= 2 && s.tails <= 2 && s.sharedRacks == 0, "uneven: %+v", s)
}

// placed returns a world just after the first placement. The seed shuffles the ring.
func placed(t testing.TB, nodes, shards, seed int, locate func(i int) (rack, host int)) *world {
	w := emptyWorld(t, shards, Options{FirstNodes: nodes})
	w.rewriteSnapshot("version", w.state.Version()+cluster.MapVersion(seed))
	w.elect()
	for i := range nodes {
		rack, host := locate(i)
		w.add(fmt.Sprint("rack", rack)).Host = fmt.Sprint("host", host)
	}
	w.step()
	return w
}

func TestFirstPlacement(t *testing.T) {
	for _, c := range []struct{ nodes, racks, perHost, shards, seeds, peers int }{
		{5, 5, 1, 16, 50, 4}, {6, 3, 1, 16, 50, 4}, {120, 4, 1, 600, 20, 14}, {4000, 40, 4, 5000, 2, 8},
	} {
		var worst spreads
		for seed := range c.seeds {
			w := placed(t, c.nodes, c.shards, seed, func(i int) (int, int) { return i / c.perHost % c.racks, i / c.perHost })
			s := w.spreads()
			worst = spreads{max(worst.members, s.members), max(worst.heads, s.heads), max(worst.tails, s.tails), max(worst.mostPeers, s.mostPeers), 0, 0}
			w.wantEven()
			w.want(s.mostPeers <= c.peers, "%+v, seed %d: %+v", c, seed, s)
		}
		t.Logf("%+v: worst %+v", c, worst)
	}
}

func TestPlacementWithTooFewRacks(t *testing.T) {
	for racks, shared := range map[int]int{1: 3, 2: 1} {
		w := placed(t, 12, 48, 0, func(i int) (int, int) { return i / 3 % racks, i / 3 })
		s := w.spreads()
		w.want(s.sharedHosts == 0 && s.sharedRacks == 48*shared && s.members <= 1, "%d racks: %+v", racks, s)
	}
}

func TestFirstPlacementWaitsForTheNodes(t *testing.T) {
	w := emptyWorld(t, 4, Options{FirstNodes: 5})
	for range 4 {
		w.add("rack")
	}
	w.wantWaiting(9*time.Second, "4 nodes are up, and 5 are expected")
	w.awaitWhole(2 * time.Second)
}

func TestShardThatNeverOpenedStartsAfresh(t *testing.T) {
	w := placed(t, 3, 1, 0, func(i int) (int, int) { return i, i })
	w.kill(w.machines...)
	for _, m := range w.machines {
		m.wipe()
		w.start(m)
	}
	w.awaitWhole(2 * time.Second)
}

func TestDamagedReplicaJoinsAShardThatNeverOpened(t *testing.T) {
	w := placed(t, 3, 1, 0, func(i int) (int, int) { return i, i })
	w.kill(w.machines...)
	w.machines[0].copyOf(0).damaged = true
	w.machines[1].copyOf(0).damaged = true
	for _, m := range w.machines {
		w.start(m)
	}
	w.awaitWhole(2 * time.Second)
}

// restKeepingCopies rests, and checks that no chain ever has fewer than three full members.
func (w *world) restKeepingCopies() {
	w.t.Helper()
	w.rest(2 * time.Minute)
	for _, c := range w.changes {
		for _, r := range c.Shards {
			w.want(countFull(r.Config.Members) >= 3, "a move left %v", r.Config.Members)
		}
	}
}

func TestNewNodesGetTheirShareByThrottledMoves(t *testing.T) {
	w := newWorld(t, 12, 4, 120, Options{})
	for i := range 4 {
		w.add(fmt.Sprint("rack", i))
	}
	for range 100 {
		w.step()
		for _, n := range w.planner.ring {
			w.want(n.load.copying <= 2, "%s takes %d copies at once", n.Node, n.load.copying)
		}
	}
	w.restKeepingCopies()
	w.wantEven()
	t.Logf("%d moves", w.snapshots)
	w.want(w.snapshots <= 100, "%d moves, where 88 would do", w.snapshots)
}

func TestNewRackEndsTheSharing(t *testing.T) {
	w := newWorld(t, 6, 2, 24, Options{})
	for range 3 {
		w.add("rack2")
	}
	w.restKeepingCopies()
	w.wantEven()
}

func TestWipedNodeIsRefilledUnderTheThrottle(t *testing.T) {
	w := newWorld(t, 5, 5, 16, Options{})
	m := w.machines[0]
	w.kill(m)
	m.wipe()
	w.start(m)
	for range 300 {
		w.step()
		w.want(w.planner.nodes[m.Node].load.copying <= 2, "too many copies at once")
	}
	w.awaitWhole(5 * time.Second)
}

func TestDrainAndRemove(t *testing.T) {
	w := newWorld(t, 4, 4, 16, Options{})
	m := w.machines[0]
	refused := func(words string) func(*state.Change, error) {
		return func(_ *state.Change, err error) {
			t.Helper()
			w.want(err != nil && strings.Contains(err.Error(), words), "got %v, want %q", err, words)
		}
	}
	refused("no node named")(w.planner.Commands.Drain("nobody"))
	refused("drain it")(w.planner.Commands.Remove(m.Node))
	w.commit(w.planner.Commands.Drain(m.Node))
	refused("add a node first")(w.planner.Commands.Drain(w.machines[1].Node))
	refused("wait until it is drained")(w.planner.Commands.Remove(m.Node))
	w.restKeepingCopies()
	w.want(len(m.copies) == 0 && strings.Contains(w.planner.Status.Nodes()[0].Why, "can be removed"), "%d copies; %+v", len(m.copies), w.planner.Status.Nodes()[0])

	w.commit(w.planner.Commands.Undrain(m.Node))
	w.restKeepingCopies()
	w.wantEven()
	w.commit(w.planner.Commands.Drain(m.Node))
	w.restKeepingCopies()
	before := w.state.Version()
	w.commit(w.planner.Commands.Remove(m.Node))
	w.run(time.Second)
	w.elect()
	w.start(m)
	w.run(2 * time.Second)
	w.want(len(w.planner.Status.Nodes()) == 3 && slices.Equal(w.state.Delta(before).Removed, []cluster.NodeName{m.Node}), "nodes are %+v", w.planner.Status.Nodes())

	m.wipe()
	w.start(m)
	w.restKeepingCopies()
	w.wantEven()
}

func TestRollingRestart(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		w := newWorld(t, nodes, nodes, 16, Options{})
		for _, m := range w.machines {
			m.leaving = true
			w.await(200*ms, "its roles are handed over", func() bool { return w.places(m) == 0 })
			w.kill(m)
			w.run(time.Second)
			w.start(m)
			w.awaitWhole(time.Second)
		}
		w.want(w.longest <= 40*ms && w.snapshots == 0, "waited %v, copied %d snapshots", w.longest, w.snapshots)
	}
}

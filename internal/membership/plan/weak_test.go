package plan

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// One slow node is enough for a second full copy. If no stand-in ends its copy, each pause leaves one again.
func TestAChainWithOneFullCopyKeepsASoundStandIn(t *testing.T) {
	const pauses = 3
	w := pacedWorld(t, 9, 9, 1, Options{})
	w.copyTime = time.Minute
	slow := w.chain(0)[1:]
	setPace(paceOf(cluster.Lag, 0.05), slow...)
	w.run(2 * time.Second)
	w.want(w.places(slow[0])+w.places(slow[1]) == 1, "before the pauses the chain is %v", w.config(0).Members)
	bothBack := 0
	for range pauses {
		w.isolate(slow...)
		w.await(5*time.Second, "both are replaced", func() bool { return w.places(slow[0])+w.places(slow[1]) == 0 && w.config(0).Open })
		standIns := w.chain(0)[1:]
		for _, m := range slow {
			// The model fetches a log at once, so the gap is given as the last half second of a copy.
			m.isolated, m.copies[0].everFull, m.copies[0].copyTicks = false, false, int((w.copyTime-500*ms)/tick)
		}
		w.run(2 * time.Second)
		if w.hadInOneChain(slow[0], slow[1]) && w.places(standIns[0])+w.places(standIns[1]) == 0 {
			bothBack++
		}
		w.changes = nil
	}
	var broken error
	if bothBack > 0 {
		broken = fmt.Errorf("both slow nodes joined and both stand-ins left after %d pauses of %d", bothBack, pauses)
	}
	if broken != nil {
		t.Error(broken)
	}
}

func (w *world) hadInOneChain(a, b *machine) bool {
	for _, c := range w.changes {
		for _, r := range c.Shards {
			if r.Config.Index(a.Peer) >= 0 && r.Config.Index(b.Peer) >= 0 {
				return true
			}
		}
	}
	return false
}

func TestANodeThatLagsTakesNoCallsWhileARackIsAway(t *testing.T) {
	w, weak, places := laggingWorld(t, func(*world) {})
	w.want(w.ends(weak) == 0, "with all racks it is a head or a tail %d times", w.ends(weak))
	stopSecondRack(w)
	w.run(time.Second)
	w.want(w.places(w.machines[1]) == 0, "the rack has not left")
	ends := 0
	for id := range cluster.ShardID(laggingShards) {
		if full := w.config(id).FullMembers(); full[0].Node == weak.Node || full[len(full)-1].Node == weak.Node {
			ends++
		}
	}
	var broken error
	if ends > 0 {
		broken = fmt.Errorf("it is the head or the tail in %d of its %d chains", ends, places)
	}
	if broken != nil {
		t.Error(broken)
	}
}

// With three racks, it is the only node that would give each chain its third.
func TestTheLastNodeOfAStoppingRackGetsOnlyItsShareOfStandIns(t *testing.T) {
	w := pacedWorld(t, 30, 3, 60, Options{})
	rack := w.rack("rack1")
	last, lost := rack[0], 0
	before := w.places(last)
	for _, m := range rack[1:] {
		lost += w.places(m)
		m.leaving = true
	}
	w.run(500 * ms)
	w.want(w.places(rack[1]) == 0, "the others have not left")
	share := lost / (len(w.machines) - len(rack[1:]))
	var broken error
	if got := w.places(last) - before; got > 2*share {
		broken = fmt.Errorf("it stands in %d times, and the mean is %d", got, share)
	}
	if broken != nil {
		t.Error(broken)
	}
}

// The service is not told of refused calls, so the node has only the queue that comes with them.
func TestAStrainedClusterReplacesANodeThatStaysFarSlower(t *testing.T) {
	placesBeside := func(longestTrip float32) int {
		w := pacedWorld(t, 12, 4, 24, Options{})
		peers := paceOf(cluster.Trip, 0.003)
		peers.Of[cluster.Trip].Most = longestTrip
		setPace(peers, w.machines...)
		w.run(time.Second)
		setPace(paceOf(cluster.Trip, 0.3), w.machines[0])
		w.run(time.Minute)
		return w.places(w.machines[0])
	}
	if places := placesBeside(0.003); places > 0 {
		t.Fatalf("in a calm cluster it is in %d chains", places)
	}
	var broken error
	if places := placesBeside(0.03); places > 0 {
		broken = fmt.Errorf("after a minute with ten times its peers' longest round trips, it is in %d chains", places)
	}
	if broken != nil {
		t.Error(broken)
	}
}

func TestASoundStandInEndsItsCopyAndTheSlowNodeThenLeaves(t *testing.T) {
	w := pacedWorld(t, 9, 9, 1, Options{})
	w.copyTime = 20 * time.Second
	slow := w.chain(0)[1:]
	setPace(paceOf(cluster.Lag, 0.05), slow...)
	w.run(2 * time.Second)
	w.flap(slow, 2*time.Second, 2*time.Second)
	w.want(len(w.config(0).FullMembers()) == 2, "after the pause the chain is %v", w.config(0).Members)
	w.await(w.copyTime, "both have left", func() bool {
		w.want(len(w.config(0).FullMembers()) >= 2, "the chain is %v", w.config(0).Members)
		return w.places(slow[0])+w.places(slow[1]) == 0
	})
	setPace(quick, slow...)
	w.awaitWhole(10 * time.Second)
}

func TestNoLargeCopyBeginsForANodeThatLagsWhileARackIsAwayBriefly(t *testing.T) {
	w, weak, _ := laggingWorld(t, func(*world) {})
	for _, s := range w.planner.shards {
		s.size = 5 * usualCopyRate
	}
	stopSecondRack(w)
	w.run(4 * time.Second)
	w.want(w.snapshots == 0, "%d copies within 4 s", w.snapshots)
	w.run(3 * time.Second)
	w.want(0 < w.snapshots && w.snapshots <= w.places(weak), "%d copies for its %d chains", w.snapshots, w.places(weak))
}

func TestChainsComeToRestAmongNodesOfAnyStanding(t *testing.T) {
	t.Parallel()
	strained := paceOf(cluster.Trip, 0.003)
	strained.Of[cluster.Trip].Most = 0.03
	paces := []*cluster.Pace{strained, paceOf(cluster.Trip, 0.1), paceOf(cluster.Trip, 0.9), paceOf(cluster.Loss, 0.6), paceOf(cluster.Sync, 0.6)}
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			w := pacedWorld(t, 8+random.IntN(6), 2+random.IntN(3), 12, Options{})
			setPace(strained, w.machines...)
			w.run(time.Second)
			for range 5 {
				switch m := w.machines[random.IntN(len(w.machines))]; random.IntN(5) {
				case 0:
					m.leaving = true
				case 1:
					w.flap([]*machine{m}, 2*time.Second, 0)
				default:
					setPace(paces[random.IntN(len(paces))], m)
				}
				w.run(time.Duration(random.IntN(1500)) * ms)
			}
			// Every verdict has been reached by then, or has run out.
			w.run(90 * time.Second)
			w.changes = nil
			w.run(5 * time.Second)
			w.want(w.epochs() == 0, "%d epochs while nothing changed", w.epochs())
			for _, m := range w.machines {
				m.leaving = false
			}
			setPace(quick, w.machines...)
			w.awaitWhole(80 * time.Second)
		})
	}
}

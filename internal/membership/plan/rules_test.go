package plan

import (
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// calmWorld has run for long enough to have its shortest time-outs.
func calmWorld(t *testing.T, nodes, shards int) *world {
	w := pacedWorld(t, nodes, 4, shards, Options{})
	w.run(25 * time.Second)
	return w
}

func TestADelayThatBeginsAsASilenceCostsOneEpoch(t *testing.T) {
	w := calmWorld(t, 8, 16)
	m := w.machines[0]
	w.isolate(m)
	w.run(300 * ms)
	onset := paceOf(cluster.Trip, 0.15)
	onset.Of[cluster.Trip].Least = 0.001
	m.isolated = false
	setPace(onset, m)
	w.run(10 * time.Second)
	w.want(w.places(m) == 0 && w.epochs() == 6, "it is in %d chains, after %d epochs", w.places(m), w.epochs())
}

func TestLongPausesOfMostNodesAreRiddenOut(t *testing.T) {
	w := newWorld(t, 12, 4, 24, Options{})
	for i := range 30 {
		if i == 10 {
			w.changes = nil
		}
		group := w.machines[i%3*4:][:4]
		w.isolate(group...)
		w.run(1700 * ms)
		for _, m := range group {
			m.isolated = false
		}
		w.run(100 * ms)
	}
	w.want(w.epochs() == 0, "%d epochs", w.epochs())
}

func TestHiccupsOfManyLinksAreRiddenOut(t *testing.T) {
	w := newWorld(t, 12, 4, 24, Options{})
	for i := range 200 {
		if i == 100 {
			w.changes = nil
		}
		chain := w.chain(cluster.ShardID(i * 7 % 24))
		chain[i%3].cannotSee = []*machine{chain[(i+1)%3]}
		w.run(250 * ms)
		chain[i%3].cannotSee = nil
		w.run(50 * ms)
	}
	w.want(w.epochs() == 0, "%d epochs", w.epochs())
}

func TestAnEarlyReportOfALinkIsNoEarlyCut(t *testing.T) {
	w := calmWorld(t, 8, 16)
	chain := w.chain(0)
	chain[0].cannotSee = []*machine{chain[1]}
	w.run(200 * ms)
	chain[0].cannotSee = nil
	w.run(time.Second)
	w.want(w.epochs() == 0, "%d epochs", w.epochs())
}

func TestTheEndOfACutWithOtherQuarrelsGoes(t *testing.T) {
	w := newWorld(t, 12, 4, 24, Options{})
	head, tail := w.chain(0)[0], w.chain(0)[2]
	strangers := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(w.chain(0), m) })
	head.cannotSee = append(strangers, tail)
	w.run(500 * ms)
	w.want(slices.Contains(w.chain(0), tail) && !slices.Contains(w.chain(0), head), "the chain is %v", w.config(0).Members)
}

func TestANodeThatHasJustReturnedAccusesNobody(t *testing.T) {
	w := newWorld(t, 6, 6, 1, Options{})
	chain := w.chain(0)
	chain[0].offline, chain[1].offline = true, true
	w.run(500 * ms)
	chain[0].offline, chain[0].cannotSee = false, chain[1:2]
	w.run(60 * ms)
	chain[0].cannotSee = nil
	w.run(2 * time.Second)
	w.want(w.epochs() == 0, "%d epochs", w.epochs())
	w.want(w.info(chain[1]).State == cluster.NodeUp, "a node that only the leader misses is %s", w.info(chain[1]).State)
}

func TestAnUnansweredProbeEndsTheWaitForARareHeartbeat(t *testing.T) {
	w := newWorld(t, 24, 4, 48, rare(24))
	w.isolate(w.machines[0])
	w.run(2 * time.Second)
	w.want(w.places(w.machines[0]) == 0 && w.longest <= 380*ms, "waited %v", w.longest)
}

// chronicAfter reports whether so many restarts, each in an overload, are held against a node.
func chronicAfter(t *testing.T, restarts int) bool {
	w := newWorld(t, 24, 4, 48, Options{})
	m := w.machines[23]
	for range restarts {
		w.kill(m)
		w.start(m)
		w.starve(w.machines[:20], 800*ms, 11*time.Second)
	}
	return w.planner.detector.Chronic(w.planner.nodes[m.Node].health)
}

func TestAnOverloadLeavesNoLongBackOff(t *testing.T) {
	if chronicAfter(t, 8) {
		t.Error("its failures are held against it")
	}
}

// Among hundreds of busy machines some always have hiccups, which looks like an overload that never ends.
func TestANodeThatAloneKeepsFailingInAnOverloadIsHeldBack(t *testing.T) {
	if !chronicAfter(t, 20) {
		t.Error("its failures are not held against it")
	}
}

func TestASlowDiskDoesNotKeepChangingItsState(t *testing.T) {
	w := calmWorld(t, 8, 16)
	m := w.machines[0]
	setPace(paceOf(cluster.Read, 0.15), m)
	w.run(time.Second)
	w.changes = nil
	for range 50 {
		m.stalledAt = w.now
		w.run(150 * ms)
		m.stalledAt = 0
		w.run(50 * ms)
	}
	w.want(len(w.changes) == 0, "%d changes", len(w.changes))
}

func TestANodeThatIsQuickOnlyAtTimesStaysOut(t *testing.T) {
	w := calmWorld(t, 8, 16)
	m := w.machines[0]
	setPace(paceOf(cluster.Sync, 0.05), m)
	w.run(time.Second)
	fitful := paceOf(cluster.Sync, 0.05)
	fitful.Of[cluster.Sync].Least = 0.001
	setPace(fitful, m)
	w.run(time.Minute)
	w.want(w.places(m) == 0, "it is back in %d chains", w.places(m))
}

func TestSlownessThatFollowsAShardEvictsFewNodes(t *testing.T) {
	w := calmWorld(t, 8, 8)
	burdened := paceOf(cluster.Trip, 0.05)
	for _, m := range w.machines {
		var since time.Duration
		m.pace = func() *cluster.Pace {
			if chain := w.chain(0); chain[len(chain)-1] != m {
				since = w.now
			}
			if w.now-since > time.Second {
				return burdened
			}
			return quick
		}
	}
	w.run(2 * time.Minute)
	w.want(w.epochs() <= 200, "%d epochs", w.epochs())
}

func TestANodeThatReturnsToWholeCopiesTakesFewAtOnce(t *testing.T) {
	w := calmWorld(t, 8, 40)
	w.copyTime = 5 * time.Second
	m := w.machines[0]
	w.isolate(m)
	w.run(20 * time.Second)
	for _, r := range m.copies {
		r.everFull = false
	}
	copying := paceOf(cluster.Sync, 0.001)
	copying.WriteLoad = 150 << 20
	m.isolated = false
	setPace(copying, m)
	most := 0
	w.await(time.Minute, "every chain is whole", func() bool {
		most = max(most, w.planner.nodes[m.Node].load.copying)
		return !slices.ContainsFunc(w.planner.shards, func(s *shard) bool { return !s.record.Config.Whole(3) })
	})
	w.want(w.snapshots == 15 && most <= 3, "%d of %d copies at once", most, w.snapshots)
}

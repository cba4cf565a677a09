package plan

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/detect"
)

// paceOf is that of a lightly loaded node whose gauge g has lasted at reading, and whose others are low.
func paceOf(g cluster.Gauge, reading float32) *cluster.Pace {
	p := &cluster.Pace{WriteLoad: 10 << 20, CPULoad: 0.3}
	for i := range p.Of {
		p.Of[i] = cluster.Range{Known: true, Least: 0.0005, Most: 0.002}
	}
	p.Of[g] = cluster.Range{Known: true, Least: reading, Most: reading}
	return p
}

func setPace(p *cluster.Pace, machines ...*machine) {
	for _, m := range machines {
		m.pace = func() *cluster.Pace { return p }
	}
}

var quick = paceOf(cluster.Sync, 0.001)

func pacedWorld(t *testing.T, nodes, racks, shards int, options Options) *world {
	w := newWorld(t, nodes, racks, shards, options)
	setPace(quick, w.machines...)
	w.run(time.Second)
	return w
}

func (w *world) info(m *machine) NodeInfo {
	infos := w.planner.Status.Nodes()
	return infos[slices.IndexFunc(infos, func(n NodeInfo) bool { return n.Name == m.Node })]
}

func TestASlowNodeIsReplacedAndNamedAndReturnsOnceWell(t *testing.T) {
	for g, word := range map[cluster.Gauge]string{
		cluster.Lag: "CPU", cluster.Loss: "2.0% of its packets", cluster.Trip: "round trips", cluster.Sync: "syncs take 20ms", cluster.Read: "reads",
	} {
		for _, options := range []Options{{}, rare(8)} {
			w := pacedWorld(t, 8, 4, 40, options)
			m := w.machines[3]
			setPace(paceOf(g, 0.02), m)
			w.await(options.HeartbeatEvery(8)+300*ms, "it is replaced", func() bool { return w.places(m) == 0 })
			w.run(time.Second)
			info := w.info(m)
			w.want(info.State == cluster.NodeSlow && info.SlowCause == g.String() && strings.Contains(info.Why, word), "%v: %+v", g, info)

			w.changes = nil
			w.elect()
			w.run(time.Minute)
			w.want(w.epochs() == 0 && w.info(m).SlowCause == g.String(), "%v: %d epochs while it stays slow", g, w.epochs())
			setPace(quick, m)
			w.awaitWhole(5 * time.Second)
			w.want(w.snapshots == 0 && w.longest <= 100*ms, "%v: %d snapshots, and a wait of %v", g, w.snapshots, w.longest)
		}
	}
}

func TestNobodyIsToBlameFor(t *testing.T) {
	loaded := func(g cluster.Gauge, disk, cpu float32) *cluster.Pace {
		p := paceOf(g, 0.1)
		p.WriteLoad, p.CPULoad = disk, cpu
		return p
	}
	for name, cause := range map[string]func(*world){
		"links that carry a flood": func(w *world) { setPace(loaded(cluster.Trip, 40<<20, 0.3), w.chain(0)...) },
		"a common cause":           func(w *world) { setPace(paceOf(cluster.Sync, 0.05), w.machines...) },
		"a common cause that lasts on one node first": func(w *world) {
			onset := paceOf(cluster.Trip, 0.05)
			onset.Of[cluster.Trip].Least = 0.001
			setPace(onset, w.machines...)
			w.run(200 * ms)
			setPace(paceOf(cluster.Trip, 0.05), w.machines[0])
		},
		"a hot shard's disks": func(w *world) { setPace(loaded(cluster.Sync, 40<<20, 0.3), w.chain(0)...) },
		"an overload that the weakest disks feel first": func(w *world) {
			w.run(30 * time.Second)
			flooded := paceOf(cluster.Sync, 0.002)
			flooded.WriteLoad = 160 << 20
			setPace(flooded, w.machines...)
			w.run(2 * time.Second)
			w.machines[0].stalledAt = w.now
			w.run(650 * ms)
			w.machines[0].stalledAt = 0
			setPace(loaded(cluster.Sync, 160<<20, 0.3), w.machines[1])
		},
		"a hot shard's head": func(w *world) { setPace(loaded(cluster.Lag, 10<<20, 1), w.chain(0)[0]) },
		"a gateway that waits for a core, and pauses": func(w *world) {
			idle, busy := paceOf(cluster.Lag, 0.001), paceOf(cluster.Lag, 0.04)
			idle.CPULoad = 0.03
			setPace(idle, w.machines...)
			setPace(busy, w.machines[0])
			w.run(30 * time.Second)
			w.isolate(w.machines[0])
			w.run(800 * ms)
			w.machines[0].isolated = false
		},
		"a pause among nodes that all wait for a core": func(w *world) {
			setPace(paceOf(cluster.Lag, 0.04), w.machines...)
			w.run(30 * time.Second)
			w.isolate(w.machines[0])
			w.run(500 * ms)
			w.machines[0].isolated = false
		},
		"a stall among disks that all have long queues": func(w *world) {
			setPace(paceOf(cluster.Sync, 0.05), w.machines...)
			w.run(30 * time.Second)
			w.machines[0].stalledAt = w.now
			w.run(600 * ms)
			w.machines[0].stalledAt = 0
		},
		"an overload that the weakest machine feels most": func(w *world) {
			setPace(paceOf(cluster.Trip, 0.014), w.machines...)
			w.run(time.Second)
			setPace(paceOf(cluster.Read, 0.12), w.machines[0])
		},
		"a delay that nobody would notice": func(w *world) {
			setPace(paceOf(cluster.Sync, 0.009), w.machines[0])
		},
		"one long wait": func(w *world) {
			spike := paceOf(cluster.Sync, 0.2)
			spike.Of[cluster.Sync].Least = 0.001
			setPace(spike, w.machines[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := pacedWorld(t, 12, 4, 24, Options{})
			cause(w)
			w.run(time.Minute)
			w.want(w.epochs() == 0, "%d epochs", w.epochs())
		})
	}
}

func TestBusyDisksEvictNobodyAndADeadOneIsStillFound(t *testing.T) {
	w := pacedWorld(t, 12, 4, 24, Options{})
	w.run(30 * time.Second)
	busy := paceOf(cluster.Sync, 0.01)
	busy.Of[cluster.Sync].Most = 0.2
	setPace(busy, w.machines[:4]...)
	w.run(time.Second)
	random := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		m := w.machines[random.IntN(12)]
		m.stalledAt = w.now
		w.run(250*ms + time.Duration(random.IntN(400))*ms)
		m.stalledAt = 0
		w.run(6 * time.Second)
	}
	w.want(w.epochs() == 0, "%d epochs", w.epochs())
	w.machines[5].stalledAt = w.now
	w.await(1100*ms, "a dead disk is replaced", func() bool { return w.places(w.machines[5]) == 0 })
}

func TestBriefStallsOfAllDisksDoNotHideADeadOneForLong(t *testing.T) {
	w := calmWorld(t, 6, 12)
	for _, at := range []time.Duration{w.now, 0} {
		for _, m := range w.machines {
			m.stalledAt = at
		}
		w.run(300 * ms)
	}
	w.want(w.epochs() == 0, "%d epochs", w.epochs())
	w.machines[5].stalledAt = w.now
	w.await(2*time.Second, "a dead disk is replaced", func() bool { return w.places(w.machines[5]) == 0 })
}

func TestSlownessCostsNoCopyThatAChainNeeds(t *testing.T) {
	w := pacedWorld(t, 3, 3, 4, Options{})
	setPace(paceOf(cluster.Sync, 0.05), w.machines[0])
	w.run(time.Minute)
	e := w.planner.Status.Explain(0)
	w.want(w.epochs() == 0 && e.Whole && w.info(w.machines[0]).State == cluster.NodeSlow, "with no spare: %d epochs, %+v", w.epochs(), e)

	w = pacedWorld(t, 9, 9, 1, Options{})
	chain := w.chain(0)
	setPace(paceOf(cluster.Sync, 0.05), chain[:2]...)
	w.run(time.Minute)
	w.want(w.epochs() == 1 && len(w.config(0).FullMembers()) == 2, "with two slow members: %d epochs, %v", w.epochs(), w.config(0).Members)
}

func TestANodeThatStaysSlowEndsInWholeChains(t *testing.T) {
	w := pacedWorld(t, 8, 4, 16, Options{StandInGrace: 10 * time.Second})
	setPace(paceOf(cluster.Trip, 0.05), w.machines[0])
	w.run(10 * time.Second)
	w.awaitWhole(10 * time.Second)
	w.want(w.places(w.machines[0]) == 0, "it is in %d chains", w.places(w.machines[0]))
}

func TestANodeThatKeepsComingBackLosesItsShards(t *testing.T) {
	w := newWorld(t, 6, 6, 12, Options{StandInGrace: time.Minute})
	m := w.machines[0]
	flap := func() {
		w.kill(m)
		w.run(time.Second)
		w.start(m)
		w.run(20 * time.Second)
	}
	for range 12 {
		flap()
	}
	w.changes = nil
	for range 12 {
		flap()
	}
	w.want(w.epochs() == 0 && w.places(m) == 0, "%d epochs in its later failures", w.epochs())
	w.await(3*time.Minute, "it gets shards again once it stays up", func() bool { return w.places(m) > 0 })
}

func TestTimeOutsFollowTheObservedWaits(t *testing.T) {
	longestWait := func(options Options, before func(*world), fault func(*world, *machine)) time.Duration {
		w := pacedWorld(t, 8, 4, 16, options)
		w.run(30 * time.Second)
		before(w)
		w.longest = 0
		fault(w, w.machines[0])
		w.run(3 * time.Second)
		w.want(w.places(w.machines[0]) == 0, "it was not replaced")
		return w.longest
	}
	calm := func(*world) {}
	jittery := func(w *world) {
		spike := paceOf(cluster.Sync, 0.001)
		spike.Of[cluster.Sync].Most = 0.07
		setPace(spike, w.machines[5:]...)
		w.isolate(w.machines[5:]...)
		for _, m := range w.machines[5:] {
			m.goneAt = never
		}
		w.run(120 * ms)
		for _, m := range w.machines {
			m.isolated = false
		}
		w.run(time.Second)
	}
	for name, fault := range map[string]func(*world, *machine){
		"silent": func(w *world, m *machine) {
			w.isolate(m)
			m.goneAt = w.now + w.planner.ReportAfter()
		},
		"stalled": func(w *world, m *machine) { m.stalledAt = w.now },
	} {
		fixed := Options{Detection: Detection{Silence: time.Second, Stall: time.Second}}
		early, usual, told := longestWait(Options{}, calm, fault), longestWait(Options{}, jittery, fault), longestWait(fixed, calm, fault)
		if early > 150*ms || usual < 200*ms || usual > 400*ms || told < 950*ms {
			t.Errorf("%s: waited %v when calm, %v after delays, and %v with a time-out of 1 s", name, early, usual, told)
		}
	}
}

func TestAStalledDiskReturnsOnlyOnceItIsAsQuickAsItsPeers(t *testing.T) {
	w := pacedWorld(t, 8, 4, 16, Options{})
	w.run(30 * time.Second)
	m := w.machines[0]
	m.stalledAt = w.now
	w.run(150 * ms)
	m.stalledAt = 0
	setPace(paceOf(cluster.Sync, 0.15), m)
	w.run(time.Minute)
	w.want(w.planner.nodes[m.Node].is(detect.Slow) && w.places(m) == 0 && w.epochs() == 6, "%d epochs", w.epochs())
	setPace(quick, m)
	w.awaitWhole(3 * time.Second)
}

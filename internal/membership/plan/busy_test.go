package plan

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

func (w *world) stallFor(m *machine, d time.Duration) {
	m.stalledAt = w.now
	w.run(d)
	m.stalledAt = 0
}

func (w *world) pauseFor(m *machine, d time.Duration) {
	m.isolated, m.goneAt = true, w.now+w.planner.ReportAfter()
	w.run(d)
	m.isolated = false
}

func (w *world) busyGateway() *machine {
	idle, m := paceOf(cluster.Lag, 0.001), w.chain(0)[0]
	idle.CPULoad = 0.03
	setPace(idle, w.machines...)
	setPace(paceOf(cluster.Lag, 0.02), m)
	w.run(time.Second)
	return m
}

func (w *world) strain(writeLoad float32) {
	p := paceOf(cluster.Trip, 0.05)
	p.WriteLoad = writeLoad
	setPace(p, w.machines...)
	w.run(10 * time.Second)
}

func TestABusyNodeKeepsItsPlacesThrough(t *testing.T) {
	for name, trouble := range map[string]func(*world){
		"a wait of its log for a core": func(w *world) { w.stallFor(w.busyGateway(), 200*ms) },
		"a pause whose end the leader hears of first": func(w *world) {
			m := w.busyGateway()
			w.chain(0)[1].cannotSee = []*machine{m}
			w.pauseFor(m, 600*ms)
			w.run(100 * ms)
			w.chain(0)[1].cannotSee = nil
		},
		"a stall that is no longer than the cluster's pauses": func(w *world) {
			for _, m := range w.machines[1:3] {
				m.offline = true
				w.run(100 * ms)
				m.offline = false
			}
			w.run(100 * ms)
			w.stallFor(w.machines[0], 140*ms)
		},
		"a pause in a strained cluster": func(w *world) {
			w.strain(10 << 20)
			w.pauseFor(w.machines[0], 140*ms)
		},
		"a long pause among long queues": func(w *world) {
			setPace(paceOf(cluster.Trip, 0.15), w.machines...)
			w.run(time.Second)
			w.pauseFor(w.machines[0], time.Second)
		},
		"a long stall under a flood": func(w *world) {
			w.strain(80 << 20)
			w.stallFor(w.machines[0], 1600*ms)
		},
		"a replica's long wait under a flood": func(w *world) {
			w.strain(80 << 20)
			w.chain(0)[0].stuck = []cluster.StuckReplica{{Shard: 0, For: 4 * time.Second}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t, 8, 16)
			trouble(w)
			w.run(2 * time.Second)
			w.want(w.epochs() == 0, "%d epochs", w.epochs())
		})
	}
}

func TestNodesThatWaitForACoreWithLittleWorkGetNoMoreTime(t *testing.T) {
	w := calmWorld(t, 8, 16)
	crowded := paceOf(cluster.Lag, 0.03)
	crowded.CPULoad = 0.05
	setPace(crowded, w.machines...)
	w.run(time.Second)
	w.isolate(w.machines[0])
	w.await(350*ms, "it is replaced", func() bool { return w.places(w.machines[0]) == 0 })
}

func TestAReplicaThatWaitsForAStalledDiskShortensNoChain(t *testing.T) {
	w := pacedWorld(t, 3, 3, 1, Options{})
	m := w.chain(0)[1]
	m.stalledAt = w.now
	w.run(time.Second)
	m.stuck = []cluster.StuckReplica{{Shard: 0, For: time.Minute}}
	w.run(5 * time.Second)
	w.want(w.places(m) == 1, "it left its chain, although nobody can stand in")
}

// A node hangs up on a leader that it has not heard for some seconds, and calls again.
func TestAStreamThatIsMadeAnewInAnOverloadIsNoFailure(t *testing.T) {
	w := calmWorld(t, 8, 16)
	for _, offline := range []bool{true, false} {
		for _, m := range w.machines {
			m.offline = offline
		}
		w.run(700 * ms)
	}
	m := w.machines[0]
	m.isolated, m.goneAt = true, w.now
	w.run(300 * ms)
	w.planner.Disconnected(w.now, m.Peer)
	w.run(500 * ms)
	m.isolated, m.registered = false, false
	w.run(2 * time.Second)
	w.want(w.epochs() == 0, "%d epochs", w.epochs())
}

func TestStuckReplicasDoNotTakeTurnsAsTheJoiner(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	hung := w.chain(0)[1:]
	for _, m := range hung {
		m.stuck = []cluster.StuckReplica{{Shard: 0, For: time.Minute}}
		w.run(2 * time.Second)
	}
	w.want(w.epochs() <= 2, "%d epochs", w.epochs())
	hung[0].stuck = nil
	w.await(2*time.Second, "the one that moves again takes over", func() bool { return w.places(hung[0]) == 1 && w.places(hung[1]) == 0 })
}

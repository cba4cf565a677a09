package plan

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// inBulk is carrying, with calls of 1 MiB for three replicas.
func inBulk(load float32, g cluster.Gauge, reading float32) *cluster.Pace {
	p := carrying(load, g, reading)
	p.Calls = load / 3
	return p
}

// grown is carrying, with calls of the usual size.
func grown(load float32, g cluster.Gauge, reading float32) *cluster.Pace {
	p := carrying(load, g, reading)
	p.Calls *= load / usualLoad
	return p
}

// forEachWeakNodeInBulk has a node fall behind in a small bulk load that it had carried well.
func forEachWeakNodeInBulk(t *testing.T, test func(*world, cluster.Gauge, *machine)) {
	for g := range cluster.Gauges {
		t.Run(g.String(), func(t *testing.T) {
			w := calmWorld(t, 8, 16)
			setPace(inBulk(floodLoad, g, 0.001), w.machines...)
			w.run(10 * time.Second)
			setPace(inBulk(floodLoad, g, 0.2), w.machines[0])
			w.run(10 * time.Second)
			w.want(w.epochs() == 0, "%d epochs", w.epochs())
			test(w, g, w.machines[0])
		})
	}
}

func TestNodesMayFallBehindStallAndPauseInABulkLoad(t *testing.T) {
	t.Parallel()
	forEachWeakNodeInBulk(t, func(w *world, _ cluster.Gauge, weak *machine) {
		w.run(time.Minute)
		w.stallFor(weak, 600*ms)
		w.pauseFor(w.machines[1], 600*ms)
		w.run(2 * time.Second)
		w.want(w.epochs() == 0, "%d epochs", w.epochs())
	})
}

func TestABulkLoadDoesNotExcuseANodeThat(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault  func(*world, cluster.Gauge, *machine)
		within time.Duration
	}{
		"dies":           {func(w *world, _ cluster.Gauge, m *machine) { w.kill(m) }, 150 * ms},
		"falls silent":   {func(w *world, _ cluster.Gauge, m *machine) { w.isolate(m) }, 2200 * ms},
		"loses its disk": {func(w *world, _ cluster.Gauge, m *machine) { m.stalledAt = w.now }, 1700 * ms},
		"is far slower":  {func(_ *world, g cluster.Gauge, m *machine) { setPace(inBulk(floodLoad, g, 0.6), m) }, 350 * ms},
		"stays slow after it": {func(w *world, g cluster.Gauge, m *machine) {
			w.carry(usualLoad, 0)
			setPace(carrying(usualLoad, g, 0.2), m)
		}, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			forEachWeakNodeInBulk(t, func(w *world, g cluster.Gauge, weak *machine) {
				c.fault(w, g, weak)
				w.await(c.within, "it is replaced", func() bool { return w.places(weak) == 0 })
			})
		})
	}
}

func TestALinkThatFailsAsTheCallsRiseIsReplacedUnlessThatIsAnOverload(t *testing.T) {
	for rise, replaced := range map[float32]bool{1.6: true, 2.7: true, 5: false} {
		for _, after := range []time.Duration{100 * ms, time.Second} {
			w := pacedWorld(t, 8, 4, 16, Options{})
			faulty := w.machines[0]
			w.carry(usualLoad, 30*time.Second)
			setPace(grown(rise*usualLoad, cluster.Trip, 0.001), w.machines...)
			w.run(after)
			setPace(grown(rise*usualLoad, cluster.Trip, 0.2), faulty)
			w.run(time.Second)
			w.want(w.places(faulty) == 0 == replaced, "%v after a rise by %v it is in %d chains", after, rise, w.places(faulty))
		}
	}
}

package plan

import (
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/knownbug"
)

// carrying is the pace of a node whose links and disk each carry so many MiB a second, beside the usual calls.
func carrying(load float32, g cluster.Gauge, reading float32) *cluster.Pace {
	p := paceOf(g, reading)
	p.NetLoad, p.WriteLoad, p.Calls = load*(1<<20), load*(1<<20), usualCalls
	return p
}

const usualCalls = 10_000

// floodLoad can fill a sound link, and diskFlood a sound disk.
const usualLoad, floodLoad, diskFlood = 15, 40, 160

func floodOf(g cluster.Gauge) float32 {
	if g == cluster.Sync || g == cluster.Read {
		return diskFlood
	}
	return floodLoad
}

// carry has all nodes carry a load well.
func (w *world) carry(load float32, d time.Duration) {
	setPace(carrying(load, cluster.Sync, 0.001), w.machines...)
	w.run(d)
}

// floodWeakNode returns it. No other falls behind.
func (w *world) floodWeakNode(g cluster.Gauge) *machine { return w.floodWeakNodeWith(floodOf(g), g) }

func (w *world) floodWeakNodeWith(load float32, g cluster.Gauge) *machine {
	w.carry(usualLoad, 30*time.Second)
	w.carry(load, 800*ms)
	setPace(carrying(load, g, 0.2), w.machines[0])
	w.run(time.Minute)
	return w.machines[0]
}

func forEachQueue(t *testing.T, test func(*world, cluster.Gauge)) {
	for _, g := range []cluster.Gauge{cluster.Trip, cluster.Loss, cluster.Sync, cluster.Read} {
		t.Run(g.String(), func(t *testing.T) { test(pacedWorld(t, 8, 4, 16, Options{}), g) })
	}
}

// floodWeakNodeTwice lets it catch up in between, and ends with a pause or a stall.
func (w *world) floodWeakNodeTwice(load float32, g cluster.Gauge) {
	weak := w.floodWeakNodeWith(load, g)
	w.carry(load, 10*time.Second)
	setPace(carrying(load, g, 0.2), weak)
	w.run(10 * time.Second)
	if g == cluster.Trip {
		w.pauseFor(weak, 600*ms)
	} else if g == cluster.Sync {
		w.stallFor(weak, 600*ms)
	}
	w.run(2 * time.Second)
}

func TestTheWeakestNodeKeepsItsPlacesInAFlood(t *testing.T) {
	forEachQueue(t, func(w *world, g cluster.Gauge) {
		w.floodWeakNodeTwice(floodOf(g), g)
		w.want(w.epochs() == 0, "%d epochs", w.epochs())
	})
}

func TestAFloodDoesNotExcuseANodeThat(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*world, cluster.Gauge){
		"stays slow after it": func(w *world, g cluster.Gauge) {
			setPace(carrying(usualLoad, g, 0.2), w.floodWeakNode(g))
		},
		"stays slow after a small one": func(w *world, g cluster.Gauge) {
			setPace(carrying(usualLoad, g, 0.2), w.floodWeakNodeWith(floodLoad, g))
		},
		"falls silent":   func(w *world, g cluster.Gauge) { w.isolate(w.floodWeakNode(g)) },
		"loses its disk": func(w *world, g cluster.Gauge) { m := w.floodWeakNode(g); m.stalledAt = w.now },
		"has carried that load well": func(w *world, g cluster.Gauge) {
			w.carry(floodLoad, 10*time.Second)
			setPace(carrying(floodLoad, g, 0.2), w.machines[0])
		},
		"has been idle, and cannot carry its peers' usual load": func(w *world, g cluster.Gauge) {
			w.carry(floodLoad, 0)
			setPace(carrying(0, g, 0.001), w.machines[0])
			w.run(20 * time.Second)
			w.carry(floodLoad, 2*time.Second)
			setPace(carrying(floodLoad, g, 0.2), w.machines[0])
		},
		"was loaded before the leader was elected": func(w *world, g cluster.Gauge) {
			w.carry(floodLoad, time.Second)
			w.elect()
			w.run(2 * time.Second)
			setPace(carrying(floodLoad, g, 0.2), w.machines[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachQueue(t, func(w *world, g cluster.Gauge) {
				fault(w, g)
				w.await(3*time.Second, "it is replaced", func() bool { return w.places(w.machines[0]) == 0 })
			})
		})
	}
}

func TestAWeakDiskKeepsItsPlacesInASmallFlood(t *testing.T) {
	for _, g := range []cluster.Gauge{cluster.Sync, cluster.Read} {
		t.Run(g.String(), func(t *testing.T) {
			w := pacedWorld(t, 8, 4, 16, Options{})
			var blamed error
			if w.floodWeakNodeTwice(floodLoad, g); w.epochs() > 0 {
				blamed = fmt.Errorf("%d epochs", w.epochs())
			}
			knownbug.Shows(t, "a disk that a small flood fills beside many calls looks faulty", blamed)
		})
	}
}

func TestAWeakDiskKeepsItsPlacesThroughTheMergesAfterAFlood(t *testing.T) {
	w := pacedWorld(t, 8, 4, 16, Options{})
	merging := carrying(usualLoad, cluster.Sync, 0.2)
	merging.WriteLoad, merging.ReadLoad = 40<<20, 25<<20
	setPace(merging, w.floodWeakNode(cluster.Sync))
	w.run(5 * time.Second)
	w.want(w.epochs() == 0, "%d epochs", w.epochs())
}

func TestADiskThatFailsAsTheLoadRisesIsReplaced(t *testing.T) {
	for _, g := range []cluster.Gauge{cluster.Sync, cluster.Read} {
		for load, wait := range map[float32]float32{floodLoad: 0.02, diskFlood: 0.6} {
			for _, after := range []time.Duration{0, 2 * time.Second} {
				w := pacedWorld(t, 8, 4, 16, Options{})
				faulty := w.machines[0]
				w.carry(usualLoad, 30*time.Second)
				w.carry(load, after)
				setPace(carrying(load, g, wait), faulty)
				w.await(time.Second, "it is replaced", func() bool { return w.places(faulty) == 0 })
				w.want(w.info(faulty).SlowCause == g.String(), "%v at %v MiB/s: %+v", g, load, w.info(faulty))
			}
		}
	}
}

func TestALinkThatFailsAsTheLoadRisesIsReplaced(t *testing.T) {
	placesLeft := func(load float32) int {
		w := pacedWorld(t, 8, 4, 16, Options{})
		faulty := w.machines[0]
		w.carry(usualLoad, 30*time.Second)
		w.carry(load, 0)
		setPace(carrying(load, cluster.Trip, 0.2), faulty)
		w.run(time.Minute)
		return w.places(faulty)
	}
	if places := placesLeft(1.4 * usualLoad); places > 0 {
		t.Fatalf("after a smaller rise it is still in %d chains", places)
	}
	var kept error
	if places := placesLeft(1.6 * usualLoad); places > 0 {
		kept = fmt.Errorf("after a minute it is still in %d chains", places)
	}
	knownbug.Shows(t, "a rise in bytes alone excuses a faulty link", kept)
}

func TestTheWeakestLinkMayQueueForSecondsInABulkLoad(t *testing.T) {
	for _, options := range []Options{{}, rare(8)} {
		w := pacedWorld(t, 8, 4, 16, options)
		w.carry(0, 30*time.Second)
		w.carry(10, time.Second)
		for _, trip := range []float32{0.5, 1, 2, 4, 8} {
			setPace(carrying(10, cluster.Trip, trip), w.machines[0])
			w.run(time.Second)
		}
		w.run(time.Minute)
		w.want(w.epochs() == 0, "%d epochs", w.epochs())
	}
}

func TestANodeThatIsTooWeakForALastingLoadIsReplaced(t *testing.T) {
	t.Parallel()
	w := pacedWorld(t, 5, 5, 2, Options{})
	weak := w.floodWeakNode(cluster.Trip)
	w.want(w.places(weak) > 0, "it has no place to lose")
	w.run(time.Hour)
	w.want(w.places(weak) == 0, "it is in %d chains", w.places(weak))
}

func TestAStrainLetsNoSlowNodeBackIn(t *testing.T) {
	w := pacedWorld(t, 8, 4, 16, Options{})
	m := w.machines[0]
	setPace(paceOf(cluster.Sync, 0.15), m)
	w.await(time.Second, "it is replaced", func() bool { return w.places(m) == 0 })
	setPace(paceOf(cluster.Trip, 0.02), w.machines[1:]...)
	w.run(20 * time.Second)
	w.want(w.places(m) == 0, "it is in %d chains", w.places(m))
}

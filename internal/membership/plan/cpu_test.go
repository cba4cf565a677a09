package plan

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/catena/internal/base/cluster"
)

// The figures here are those of real machines in a bulk load (journal/full-cores.md).

const nodesOfAHost = 4

// hostedWorld has carried a bulk load well, for long enough to have its shortest time-outs.
func hostedWorld(t *testing.T, hosts int, options Options) *world {
	options.FirstNodes = hosts * nodesOfAHost
	w := emptyWorld(t, options.FirstNodes, options)
	for i := range options.FirstNodes {
		host := i / nodesOfAHost
		w.add(fmt.Sprint("rack", host%4)).Host = fmt.Sprint("host", host)
	}
	setPace(onCores(0.62, 0.09, 0.003), w.machines...)
	w.awaitWhole(5 * time.Second)
	w.run(25 * time.Second)
	w.longest, w.changes = 0, nil
	return w
}

func (w *world) host(i int) []*machine { return w.machines[i*nodesOfAHost:][:nodesOfAHost] }

// onCores is the pace of a node whose waits for a core have lasted at lag.
func onCores(busy, own, lag float32) *cluster.Pace {
	p := carrying(17, cluster.Lag, lag)
	p.CPULoad, p.Cores = own, cluster.CoreUse{Busy: busy, Own: own}
	return p
}

func TestMachinesWhoseWorkFillsTheirCoresKeepTheirPlaces(t *testing.T) {
	for seed, options := range []Options{{}, {}, rare(8 * nodesOfAHost)} {
		w, random := hostedWorld(t, 8, options), rand.New(rand.NewPCG(uint64(seed), 1))
		between := func(least, most float32) float32 { return least + (most-least)*random.Float32() }
		for range 8 {
			weak, p := w.host(random.IntN(8)), onCores(between(0.83, 0.97), between(0.085, 0.12), between(0.015, 0.13))
			for g, most := range []float32{cluster.Trip: 0.05, cluster.Sync: 0.22, cluster.Read: 0.04} {
				if wait := between(most/4, most); wait > 0 {
					p.Of[g] = cluster.Range{Known: true, Least: wait, Most: 2 * wait}
				}
			}
			setPace(p, weak...)
			w.run(2 * time.Second)
			w.pauseFor(weak[random.IntN(nodesOfAHost)], time.Duration(between(130, 600))*ms)
			w.run(time.Second)
			setPace(onCores(0.62, 0.09, 0.003), weak...)
		}
		w.want(w.epochs() == 0, "seed %d: %d epochs", seed, w.epochs())
	}
}

func TestWorkExcusesNoWaitsOfANode(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"whose cores have time to spare":   func(w *world) { setPace(onCores(0.62, 0.09, 0.04), w.host(0)...) },
		"whose cores go to something else": func(w *world) { setPace(onCores(0.95, 0.04, 0.04), w.host(0)...) },
		"that shares only its host with the busy ones": func(w *world) {
			p := onCores(0.95, 0.09, 0.04)
			p.Cores.First = 2
			setPace(p, w.machines[0])
		},
		"whose peers' cores are as full": func(w *world) {
			setPace(onCores(0.97, 0.09, 0.003), w.machines...)
			w.run(time.Second)
			setPace(onCores(1, 0.09, 0.04), w.machines[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := hostedWorld(t, 8, Options{})
			fault(w)
			w.await(350*ms, "it is replaced", func() bool { return w.places(w.machines[0]) == 0 })
		})
	}
}

func TestANodeOnFullCoresIsReplacedWhenIt(t *testing.T) {
	for name, c := range map[string]struct {
		fault  func(*world, ...*machine)
		within time.Duration
	}{
		"dies":         {(*world).kill, 150 * ms},
		"falls silent": {(*world).isolate, 1500 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			w := hostedWorld(t, 8, Options{})
			setPace(onCores(0.95, 0.1, 0.02), w.host(0)...)
			w.run(time.Second)
			w.want(w.epochs() == 0, "%d epochs", w.epochs())
			c.fault(w, w.machines[0])
			w.await(c.within, "it is replaced", func() bool { return w.places(w.machines[0]) == 0 })
		})
	}
}

func TestAWaitThatTheNetworkHidesIsNotWorthACopy(t *testing.T) {
	for sync, evicts := range map[float32]bool{0.017: false, 0.03: true} {
		w := calmWorld(t, 8, 16)
		usual, slower := paceOf(cluster.Trip, 0.005), paceOf(cluster.Sync, sync)
		slower.Of[cluster.Trip] = usual.Of[cluster.Trip]
		setPace(usual, w.machines...)
		w.run(time.Second)
		setPace(slower, w.machines[0])
		w.run(350 * ms)
		w.want(w.epochs() > 0 == evicts, "%d epochs for syncs of %v s", w.epochs(), sync)
	}
}

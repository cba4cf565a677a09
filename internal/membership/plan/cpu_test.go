package plan

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// The figures here are those of real machines in a bulk load (journal/full-cores.md).

// onCores is the pace of a node in a bulk load, whose waits for a core have lasted at lag.
func onCores(busy, lag float32) *cluster.Pace {
	p := inBulk(17, cluster.Lag, lag)
	p.CPULoad, p.BusyCores = 0.1, busy
	return p
}

func TestMachinesThatABulkLoadFillsKeepTheirPlaces(t *testing.T) {
	for seed, options := range []Options{{}, {}, rare(32)} {
		w, random := pacedWorld(t, 32, 4, 32, options), rand.New(rand.NewPCG(uint64(seed), 1))
		between := func(least, most float32) float32 { return least + (most-least)*random.Float32() }
		setPace(onCores(0.62, 0.003), w.machines...)
		w.run(25 * time.Second)
		for range 8 {
			weak, p := w.machines[4*random.IntN(8):][:4], onCores(between(0.83, 0.97), between(0.015, 0.13))
			for g, most := range []float32{cluster.Trip: 0.05, cluster.Sync: 0.22, cluster.Read: 0.04} {
				if wait := between(most/4, most); wait > 0 {
					p.Of[g] = cluster.Range{Known: true, Least: wait, Most: 2 * wait}
				}
			}
			setPace(p, weak...)
			w.run(2 * time.Second)
			w.pauseFor(weak[random.IntN(4)], time.Duration(between(130, 600))*ms)
			w.run(time.Second)
			setPace(onCores(0.62, 0.003), weak...)
		}
		w.want(w.epochs() == 0, "seed %d: %d epochs", seed, w.epochs())
	}
}

func TestFullCoresExcuseNoWaits(t *testing.T) {
	ordinary := func(busy, cpu, lag float32) *cluster.Pace {
		p := carrying(usualLoad, cluster.Lag, lag)
		p.CPULoad, p.BusyCores = cpu, busy
		return p
	}
	for name, c := range map[string]struct{ peers, full *cluster.Pace }{
		"under an ordinary load":                 {ordinary(0.63, 0.29, 0.001), ordinary(0.93, 0.38, 0.028)},
		"in a bulk load that leaves others idle": {onCores(0.16, 0.001), onCores(0.78, 0.028)},
	} {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t, 8, 16)
			setPace(c.peers, w.machines...)
			w.run(10 * time.Second)
			setPace(c.full, w.machines[0])
			w.await(350*ms, "it is replaced", func() bool { return w.places(w.machines[0]) == 0 })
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

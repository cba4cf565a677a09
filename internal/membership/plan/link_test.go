package plan

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

func nameOutlier(m, to *machine, trip, next float32) {
	p := *m.pace()
	p.Outlier = &cluster.Outlier{To: to.Node, Trip: trip, Next: next}
	setPace(&p, m)
}

func (w *world) flood() {
	flooded := *quick
	flooded.WriteLoad = 100 << 20
	setPace(&flooded, w.machines...)
	w.run(10 * time.Second)
}

func (w *world) shared(a, b *machine) (chains int) {
	for id := range w.committed {
		if chain := w.chain(cluster.ShardID(id)); slices.Contains(chain, a) && slices.Contains(chain, b) {
			chains++
		}
	}
	return chains
}

func TestTheEndsOfASlowLinkArePartedUntilItIsWell(t *testing.T) {
	for _, lasting := range []bool{false, true} {
		w := pacedWorld(t, 8, 4, 16, Options{StandInGrace: 20 * time.Second})
		a, b := w.chain(0)[0], w.chain(0)[1]
		shared := w.shared(a, b)
		nameOutlier(a, b, 0.03, 0.002)
		nameOutlier(b, a, 0.03, 0.002)
		w.await(time.Second, "they share no chain", func() bool { return w.shared(a, b) == 0 })
		// Hiccups on other links hide this one from both ends for a moment, and from one for long.
		setPace(quick, a, b)
		w.run(1500 * ms)
		nameOutlier(a, b, 0.03, 0.01)
		w.run(10 * time.Second)
		w.want(w.epochs() == shared, "%d epochs for %d chains", w.epochs(), shared)
		w.want(strings.Contains(w.info(a).Why, "link to "+string(b.Node)+" take 30ms"), "status says %q", w.info(a).Why)
		if !lasting {
			setPace(quick, a, b)
		}
		w.awaitWhole(15 * time.Second)
		w.run(time.Minute)
		w.want((w.shared(a, b) == 0) == lasting && (w.snapshots > 0) == lasting, "they share %d chains, after %d snapshots", w.shared(a, b), w.snapshots)
	}
}

func TestNoChainChangesForALinkThat(t *testing.T) {
	for name, trouble := range map[string]func(w *world, a, b *machine){
		"only one end finds slow": func(_ *world, a, b *machine) { nameOutlier(a, b, 0.03, 0.002) },
		"is not alone in being slow": func(_ *world, a, b *machine) {
			nameOutlier(a, b, 0.03, 0.002)
			nameOutlier(b, a, 0.03, 0.01)
		},
		"fills up first in an overload": func(w *world, a, b *machine) {
			w.flood()
			nameOutlier(a, b, 0.8, 0.03)
			nameOutlier(b, a, 0.8, 0.03)
		},
		"is silent for a moment in an overload": func(w *world, a, b *machine) {
			w.flood()
			a.cannotSee = []*machine{b}
			w.run(700 * ms)
			a.cannotSee = nil
		},
		"carries a hot shard": func(_ *world, a, b *machine) {
			nameOutlier(a, b, 0.03, 0.002)
			nameOutlier(b, a, 0.03, 0.002)
			a.pace().WriteLoad, b.pace().WriteLoad = 40<<20, 40<<20
		},
	} {
		w := pacedWorld(t, 8, 4, 16, Options{})
		trouble(w, w.chain(0)[0], w.chain(0)[1])
		w.run(10 * time.Second)
		w.want(w.epochs() == 0, "%s: %d epochs", name, w.epochs())
	}
}

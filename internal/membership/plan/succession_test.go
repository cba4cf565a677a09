package plan

import (
	"slices"
	"testing"
	"time"
)

func TestLateAnswersToANewLeaderDoNotExcuseAnOlderSilence(t *testing.T) {
	w := newWorld(t, 24, 4, 48, rare(24))
	gone := w.rack("rack0")
	w.isolate(gone...)
	w.now += time.Second
	w.elect()
	// The nodes greet the leader, and are late with their answers to its first probes.
	w.run(tick)
	for _, m := range w.machines {
		m.offline = true
	}
	w.run(290 * ms)
	for _, m := range w.machines {
		m.offline = false
	}
	w.await(200*ms, "the rack is replaced", func() bool {
		return !slices.ContainsFunc(gone, func(m *machine) bool { return w.places(m) > 0 })
	})
}

func TestOneCutDoesNotHaveALargeClustersStandInsChecked(t *testing.T) {
	w := newWorld(t, 160, 4, 160, Options{})
	chain := w.chain(0)
	chain[0].cannotSee = chain[1:2]
	w.run(5 * time.Second)
	gone := w.rack(chain[2].Rack)
	began := w.now
	w.isolate(gone...)
	w.await(2*time.Second, "the rack is replaced", func() bool {
		return !slices.ContainsFunc(gone, func(m *machine) bool { return w.places(m) > 0 })
	})
	checks := 0
	for _, m := range w.machines {
		for _, span := range m.checks {
			if span[0] >= began {
				checks++
			}
		}
	}
	w.want(checks <= 120, "%d links were checked for 120 chains", checks)
}

package plan

import (
	"slices"
	"testing"
	"time"
)

// A change of order waits until all of the home has joined, so it can be due for as long as the chain is short.
func TestAShortChainCrossesACutWhateverItsOrder(t *testing.T) {
	w := newWorld(t, 5, 5, 1, Options{})
	short, bridge := w.chain(0)[:2], w.chain(0)[2]
	others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(short, m) })
	w.kill(others...)
	w.run(5 * time.Second)
	short[0].cannotSee, short[1].cannotSee = others, others
	for _, m := range others {
		w.start(m)
	}
	w.run(5 * time.Second)
	// The checks go on, and the chain stays as it is.
	short[0].cannotSee = slices.DeleteFunc(slices.Clone(others), func(m *machine) bool { return m == bridge })
	w.loseChange = func() bool { return true }
	w.run(5 * time.Second)
	w.planner.sync()
	s, members := w.planner.shards[0], slices.Clone(w.config(0).Members)
	for range 2 {
		slices.Reverse(members)
		next := w.planner.repairer.crossing(s, &proposal{job: &w.planner.repairer, s: s, members: members})
		w.want(next != nil && next.has(bridge.Node), "%v does not cross to %s", members, bridge.Node)
	}
}

package plan

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

var seeds = flag.Int("seeds", 100, "how many seeds TestRandomFaults runs")

// stormOptions are short, so that a storm outlasts each grace period.
var stormOptions = Options{StandInGrace: 4 * time.Second, Detection: Detection{MaxBackoff: 2 * time.Second}}

// storm throws random faults at a cluster, heals them, and lets it settle.
func storm(t testing.TB, seed int) *world {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	w := newWorld(t, 3+random.IntN(6), 1+random.IntN(4), 1+random.IntN(8), stormOptions)
	w.loseChange = func() bool { return random.IntN(20) == 0 }
	badDisks := 0
	pace := []int{5, 30, 150}[random.IntN(3)]
	for range 80 {
		m := w.machines[random.IntN(len(w.machines))]
		switch random.IntN(16) {
		case 0, 1:
			w.kill(m)
		case 2:
			w.isolate(m)
		case 3:
			m.stalledAt = w.now
		case 4:
			m.cannotSee = append(m.cannotSee, w.machines[random.IntN(len(w.machines))])
		case 5:
			m.offline = true
		case 6:
			m.leaving = true
		case 7:
			w.elect()
		case 8:
			// The other failure that a chain of three allows is a missing member.
			if badDisks++; badDisks == 1 {
				w.kill(m)
				m.wipe()
			}
		case 9:
			if c, err := w.planner.Commands.Drain(m.Node); err == nil && random.IntN(3) == 0 {
				w.commit(c, nil)
			}
		default:
			w.heal(m)
		}
		w.run(time.Duration(1+random.IntN(pace)) * tick)
	}
	w.loseChange = nil
	for _, m := range w.machines {
		w.heal(m)
	}
	w.rest(time.Minute)
	w.awaitWhole(10 * time.Second)
	// A node that kept failing gets its share back only once it is forgiven, which may be seconds after the rest.
	w.await(10*time.Second, "every node is forgiven", func() bool {
		return !slices.ContainsFunc(w.planner.ring, func(n *node) bool { return w.planner.detector.Chronic(n.health) })
	})
	w.rest(time.Minute)
	w.run(8 * time.Second)
	return w
}

func (w *world) heal(m *machine) {
	if !m.running || m.leaving {
		w.kill(m)
		w.start(m)
	}
	m.isolated, m.offline, m.stalledAt = false, false, 0
	m.cannotSee = nil
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := storm(t, seed)
			for i := range w.committed {
				id := cluster.ShardID(i)
				e, record := w.planner.Status.Explain(id), w.state.Shard(id)
				w.want(e.Whole && e.Problem == "" && len(record.Former)+len(record.Config.Drop) == 0, "shard %d: %+v, %+v", id, e, record)
				for _, m := range w.machines {
					w.want(m.copies[id] == nil || slices.Contains(w.chain(id), m), "%s still has a copy of shard %d", m.Node, id)
				}
			}
			fresh := NewPlanner(w.state, w.options, w.now)
			for _, n := range w.planner.ring {
				o := fresh.nodes[n.Node]
				w.want(n.load == o.load && slices.Equal(n.shards, o.shards), "%s has load %+v, but %+v counted afresh", n.Node, n.load, o.load)
			}
		})
	}
}

func TestSameEventsGiveSameChanges(t *testing.T) {
	for seed := range 10 {
		if !bytes.Equal(encode(t, storm(t, seed).changes), encode(t, storm(t, seed).changes)) {
			t.Errorf("seed %d gave two different runs", seed)
		}
	}
}

func encode(t testing.TB, v any) []byte {
	t.Helper()
	data, err := json.Marshal(v)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

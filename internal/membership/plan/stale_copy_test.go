package plan

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/knownbug"
)

// The restarts take the epochs far ahead, and trim the stale copy's epoch from the table.
func TestAStaleCopyIsNotTakenForAnotherHistory(t *testing.T) {
	w := newWorld(t, 4, 4, 1, Options{})
	rebuild := func() {
		w.run(time.Second)
		change, err := w.planner.Rebuild(Attestation{Nodes: 4}, uint32(w.lastRun))
		w.want(err == nil && w.state.Apply(change) == nil, "the rebuild fails: %v", err)
		for _, m := range w.machines {
			m.Binding = w.state.Binding()
		}
		w.elect()
	}
	w.loseService()
	rebuild()
	w.awaitWhole(time.Minute)
	w.run(time.Second)

	stale, c := w.chain(0)[2], w.config(0)
	memos := []cluster.Memo{{Epoch: c.Epoch, Members: c.Members, Opened: c.Epoch, Highest: c.Epoch, Taken: c.Epoch, Held: true}}
	w.kill(stale)
	w.await(time.Hour, "the node is replaced", func() bool { return w.places(stale) == 0 && w.config(0).Whole(3) })
	for range 170 {
		chain := w.chain(0)
		w.kill(chain...)
		w.lastRun += epochScatter / 3
		for _, m := range chain {
			w.start(m)
		}
		w.awaitWrites(time.Minute)
		w.await(time.Minute, "the chain is whole", func() bool { return w.config(0).Whole(3) })
	}
	// Real nodes trim their tables, and the model's do not.
	w.tables[0] = w.tables[0].Trim(w.committed[0], 128)
	for _, m := range w.chain(0) {
		m.copies[0].table = w.tables[0]
	}
	w.run(time.Second)
	// A chain that kept running would vouch for its history.
	w.kill(w.chain(0)...)
	w.loseService()
	stale.Memos = memos
	for _, m := range w.machines {
		w.start(m)
	}
	rebuild()
	w.run(time.Minute)

	var broken error
	if e := w.planner.Explain(0); !e.Available {
		w.want(strings.Contains(e.Problem, "two histories"), "the shard waits for another reason: %s", e.Problem)
		broken = fmt.Errorf("a shard with one history waits: %s", e.Problem)
	}
	knownbug.Shows(t, "a second rebuild takes a very old copy for another history", broken)
}

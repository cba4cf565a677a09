package plan

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/knownbug"
)

// loseService starts the service with empty folders. The machines that have a copy of shard 0 remember its chain.
func (w *world) loseService() {
	c := w.config(0)
	for _, m := range w.machines {
		m.Binding = w.state.Binding()
		if r := m.copies[0]; r != nil {
			m.Memos = []cluster.Memo{{Epoch: c.Epoch, Members: c.Members, Opened: c.LastOpened(), Highest: c.Epoch, Taken: r.table.Newest(), Held: true}}
		}
	}
	w.state = NewState("empty", w.state.Settings())
	w.elect()
}

func TestARebuildDoesNotCountANodeThatWasOffAtItsRemoval(t *testing.T) {
	w := newWorld(t, 5, 5, 1, Options{})
	spares := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return w.places(m) > 0 })
	removed, missing := spares[0], spares[1]
	w.kill(removed)
	w.run(time.Minute)
	w.commit(w.planner.Remove(removed.Node))
	w.kill(missing)
	w.loseService()
	w.run(time.Second)
	_, err := w.planner.Rebuild(Attestation{Nodes: 4}, 7)
	w.want(err != nil && strings.Contains(err.Error(), "only 3 of the 4 nodes"), "without the removed node, the error is %v", err)

	w.start(removed)
	w.run(time.Second)
	var broken error
	if _, err := w.planner.Rebuild(Attestation{Nodes: 4}, 7); err == nil {
		broken = fmt.Errorf("the rebuild counts the removed %s, and goes on without %s", removed.Node, missing.Node)
	}
	knownbug.Shows(t, "a node that was off at its removal is counted in a rebuild", broken)
}

// Only the head fails, with two writes that no other node has. The service is lost before the next epoch opens.
func TestAScarredLogNeedsNoOperatorAfterARebuild(t *testing.T) {
	rebuilt := func(scarred bool) *world {
		w := newWorld(t, 3, 3, 1, Options{})
		head, last := w.chain(0)[0], w.committed[0]
		w.kill(head)
		w.await(time.Minute, "a chain without the head is ordered", func() bool { return !w.config(0).Open })
		w.loseService()
		head.copies[0].prefix, head.copies[0].log = 0, []cluster.Span{{First: 1, Last: last + 2}}
		if scarred {
			head.Runs, head.copies[0].log = nil, []cluster.Span{{First: 1, Last: last}, {First: last + 2, Last: last + 2}}
		}
		w.start(head)
		w.run(time.Second)
		change, err := w.planner.Rebuild(Attestation{Nodes: 3}, 7)
		w.want(err == nil && w.state.Apply(change) == nil, "the rebuild fails: %v", err)
		for _, m := range w.machines {
			m.Binding = w.state.Binding()
		}
		w.elect()
		w.run(time.Minute)
		return w
	}
	w := rebuilt(false)
	w.want(w.planner.Explain(0).Available, "with a sound log, the shard waits: %s", w.planner.Explain(0).Problem)

	w = rebuilt(true)
	var broken error
	if e, acknowledged := w.planner.Explain(0), w.committed[0]; !e.Available {
		broken = fmt.Errorf("the shard waits, although two nodes have every acknowledged write: %s", e.Problem)
		w.commit(w.planner.AcceptLoss(0))
		w.await(time.Minute, "an assembly is ordered", func() bool { return w.config(0).Recovery.Assembly != nil })
		w.want(w.committed[0] >= acknowledged, "accepting the loss ends the history at %d, before %d", w.committed[0], acknowledged)
		w.awaitWrites(time.Minute)
	}
	knownbug.Shows(t, "after a rebuild, a scarred log can need accept-loss", broken)
}

func TestCopiesFromBeforeTheFirstEpochOpenedShareNoEpoch(t *testing.T) {
	goOn := func(attempt cluster.RunID) *cluster.Config {
		w := emptyWorld(t, 1, Options{FirstNodes: 3})
		for i := range 3 {
			w.add(fmt.Sprint("rack", i))
		}
		w.await(time.Minute, "the shard is placed", w.state.Placed)
		w.want(w.config(0).LastOpened() == 0, "an epoch has opened before the copy")
		w.kill(w.machines...)
		w.elect()
		w.commit(w.planner.Restarted(), nil)
		w.lastRun += 100 * attempt
		for _, m := range w.machines {
			w.start(m)
		}
		w.awaitWhole(time.Minute)
		return w.config(0)
	}
	var broken error
	if a, b := goOn(1), goOn(2); a.Epoch == b.Epoch {
		broken = fmt.Errorf("the chains %v and %v both take writes in epoch %d", a.Members, b.Members, a.Epoch)
	}
	knownbug.Shows(t, "two copies from before a shard's first epoch opened can share epochs", broken)
}

package plan

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// saveFolders copies the folders of the service and of all machines, in a world of one shard. The function
// that it returns starts them on those copies and resumes the shard, while the machines added since hang.
func (w *world) saveFolders() (goBack func()) {
	current, err := json.Marshal(w.state)
	w.want(err == nil, "the state cannot be saved: %v", err)
	committed, table := w.committed[0], w.tables[0]
	var volumes []volume
	for _, m := range w.machines {
		volumes = append(volumes, m.snapshot())
	}
	return func() {
		w.kill(w.machines[:len(volumes)]...)
		w.isolate(w.machines[len(volumes):]...)
		w.state, w.committed[0], w.tables[0] = new(state.State), committed, table
		w.want(json.Unmarshal(current, w.state) == nil, "the saved state cannot be read")
		w.elect()
		w.commit(w.planner.Restarted(), nil)
		for i, v := range volumes {
			w.startOn(w.machines[i], v)
		}
		w.await(time.Minute, "the shard is resumed", func() bool {
			c := w.config(0)
			return c.Open && c.Epoch > table.Newest()
		})
	}
}

// rememberChain gives the members of shard 0 a memo of their chain.
func (w *world) rememberChain() {
	memo, _ := cluster.Memo{}.After(w.config(0))
	memo.Taken, memo.Held = memo.Epoch, true
	for _, m := range w.chain(0) {
		m.Binding, m.Memos = w.state.Binding(), []cluster.Memo{memo}
	}
}

// closes reports whether a halted service tells m to stop serving shard 0.
func (w *world) closes(m *machine) bool {
	w.t.Helper()
	w.want(w.state.Behind(), "the service has not halted")
	fork, _ := errors.AsType[Fork](w.planner.Register(w.now, m.Registration))
	return slices.Contains(fork.Shards, 0)
}

func TestARebuildDoesNotChooseTheChainThatTheHaltHasClosed(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	old, goBack := w.chain(0), w.saveFolders()
	for _, m := range old {
		w.add(m.Rack)
	}
	w.run(time.Second)
	for _, m := range old {
		w.commit(w.planner.Commands.Drain(m.Node))
		w.await(time.Minute, "the node is drained", func() bool { return w.places(m) == 0 })
	}
	w.awaitWhole(time.Minute)
	w.rememberChain()
	moved := w.chain(0)
	acknowledged := moved[0].copies[0].at(w.committed[0])

	goBack()
	w.rememberChain()
	// The model writes to an open chain in every step, so none is taken until the rebuild.
	for _, m := range moved {
		m.isolated = false
		w.want(errors.Is(w.planner.Register(w.now, m.Registration), state.ErrBehind), "%s is let in", m.Node)
	}
	w.commit(w.planner.Plan(w.now), nil)
	for _, m := range w.machines {
		w.want(w.closes(m) == slices.Contains(old, m), "the halt is wrong about the chain of %s", m.Node)
	}
	change, err := w.planner.Rebuilder.Rebuild(Attestation{Nodes: 6}, 7)
	w.want(err == nil && w.state.Apply(change) == nil, "the rebuild fails: %v", err)
	for _, m := range w.machines {
		m.Binding, m.Origins = w.state.Binding(), m.Origins.After(m.Binding, w.state.Binding())
	}
	w.elect()
	w.run(20 * time.Second)

	// To wait for an operator's choice is right too.
	if w.config(0).Open && !w.chain(0)[0].copies[0].table.Has(acknowledged) {
		t.Errorf("the shard serves without the acknowledged write %v, with alarms for %d nodes", acknowledged, len(w.state.Shard(0).Alarms))
	}
}

func TestAHaltClosesAResumedChainWhoseMapTheWitnessHasFromAPeer(t *testing.T) {
	closed := func(fromPeer bool) bool {
		w := newWorld(t, 3, 3, 1, Options{})
		goBack := w.saveFolders()
		witness := w.add("rack0").Registration
		w.run(time.Second)
		// In its history, ranges may have moved to a second shard.
		witness.Binding, witness.Memos = w.state.Binding(), []cluster.Memo{{Shard: 1, Highest: 1, Count: 2}}
		witness.Since, witness.Recalled = w.state.Version(), []cluster.Recollection{{Opened: w.config(0).Epoch}, {Opened: 1}}

		goBack()
		w.rememberChain()
		if fromPeer {
			m := (*cluster.Map)(nil).With(w.state.Delta(0))
			w.want(m.Version > witness.Since, "a node with version %d takes no map of version %d", witness.Since, m.Version)
			witness.Since, witness.Recalled = m.Version, m.Recall()
		}
		w.want(errors.Is(w.planner.Register(w.now, witness), state.ErrBehind), "the witness is let in")
		w.commit(w.planner.Plan(w.now), nil)
		return w.closes(w.chain(0)[0])
	}
	if !closed(false) {
		t.Fatal("a witness with its own map does not close the chain")
	}
	if !closed(true) {
		t.Error("the service has halted, and the source of a move serves on")
	}
}

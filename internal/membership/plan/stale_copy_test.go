package plan

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// The restarts take the epochs far ahead, and trim the stale copy's epoch from the table.
func TestAStaleCopyIsNotTakenForAnotherHistory(t *testing.T) {
	w := newWorld(t, 4, 4, 1, Options{})
	w.loseService()
	w.rebuild(Attestation{Nodes: 4})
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
	w.rebuild(Attestation{Nodes: 4})
	w.run(time.Minute)
	w.want(w.planner.Status.Explain(0).Available, "a shard with one history waits: %s", w.planner.Status.Explain(0).Problem)
}

// Each of two rebuilds heard one of the nodes, and the higher history's table no longer reaches back to where they parted.
func TestTheHistoriesOfRivalRebuildsAreToldApartBelowATrimmedTable(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	w.kill(w.machines...)
	w.loseService()
	for i, m := range w.machines {
		m.Binding.Generation, m.Binding.Rebuild = 1, uint32(1+min(i, 1))
		epoch, r := m.Binding.FirstEpoch()+3, m.copies[0]
		r.prefix += cluster.Seq(100 * min(i, 1))
		r.table = cluster.EpochTable{entry(epoch, r.prefix-5)}
		m.Memos = []cluster.Memo{{Epoch: epoch, Members: []cluster.Member{{Peer: w.machines[min(i, 1)].Peer, Role: cluster.Full}}, Opened: epoch, Highest: epoch, Taken: epoch, Held: true}}
	}
	for _, m := range w.machines {
		w.start(m)
	}
	w.rebuild(Attestation{Nodes: 3})
	w.wantWaiting(20*time.Second, "two histories", w.machines...)
}

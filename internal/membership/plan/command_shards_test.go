package plan

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// addShard adds one shard, and waits until it takes writes.
func (w *world) addShard() {
	w.t.Helper()
	id := len(w.committed)
	change, err := w.planner.Commands.AddShards(id + 1)
	w.want(err == nil && w.state.Apply(change) == nil, "no shard is added: %v", err)
	w.committed, w.commitAt, w.tables = append(w.committed, 0), append(w.commitAt, 0), append(w.tables, nil)
	w.await(time.Minute, "the added shard takes writes", func() bool { return w.commitAt[id] == w.now })
}

// Only that node has heard of shard 1, so the rebuild leaves it out, and another of its number is added.
func TestANodeThatWasCalledDestroyedKeepsItsCopyOfAShardThatIsAddedAgain(t *testing.T) {
	for name, nodes := range map[string]int{"the new chain needs it": 3, "the new chain is whole": 4} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, nodes, nodes, 1, Options{})
			holder := w.chain(0)[2]
			w.kill(holder)
			w.run(time.Second)
			w.loseService()
			table := cluster.EpochTable{{Epoch: 1, Seq: 1}}
			holder.copies[1] = &replica{table: table, prefix: 40, everFull: true}
			holder.Memos = append(holder.Memos, cluster.Memo{Shard: 1, Count: 2, Epoch: 1, Opened: 1, Highest: 1, Taken: 1, Held: true})
			w.rebuild(Attestation{Nodes: nodes, Destroyed: []cluster.NodeName{holder.Node}})
			w.awaitWrites(time.Minute)
			w.addShard()
			w.elect()

			w.start(holder)
			w.run(time.Minute)
			kept := holder.copies[1]
			w.want(kept != nil, "the copy was erased")
			w.want(kept.last() == 40 && slices.Equal(kept.table, table), "the copy was taken for the new shard's: %+v", kept)
			alarm := w.state.Shard(1).AlarmOf(holder.Node)
			w.want(alarm != nil && alarm.Write == kept.at(40) && !alarm.Vague, "the alarm is %+v", alarm)
			w.want(w.commitAt[1] == w.now, "the new shard takes no writes")

			w.commit(w.planner.Commands.Discard(holder.Node, nil))
			w.await(time.Minute, "the alarm ends", func() bool { return !w.state.Shard(1).Barred(holder.Node) })
			w.awaitWhole(time.Minute)
		})
	}
}

func TestAnAddedShardThatIsInNoFolderOpensAfterARebuild(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	w.loseService()
	w.machines[0].Count = 2
	w.run(time.Second)
	change, err := w.planner.Rebuilder.Rebuild(Attestation{Nodes: 3}, 7)
	w.want(err == nil && w.state.Apply(change) == nil, "the rebuild fails: %v", err)
	w.committed, w.commitAt, w.tables = append(w.committed, 0), append(w.commitAt, 0), append(w.tables, nil)
	for _, m := range w.machines {
		m.Binding = w.state.Binding()
	}
	w.elect()
	w.await(time.Minute, "both shards open", func() bool { return w.config(0).Open && w.config(1).Open })
}

// The node had made the shard's folder, and logged nothing of it, when the service was lost.
func TestAReportFromBeforeAShardIsAddedCounts(t *testing.T) {
	w := newWorld(t, 4, 4, 1, Options{})
	for _, m := range w.machines {
		m.copies[1] = &replica{}
		w.report(m, cluster.Report{Shard: 1})
	}
	w.addShard()
	w.await(time.Minute, "only the chain has copies", func() bool {
		return !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.copies[1] != nil && !slices.Contains(w.chain(1), m) })
	})
}

func TestALostServiceDoesNotBlameTheLevel(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	w.loseService()
	_, err := w.planner.Commands.AddShards(2)
	w.want(errors.Is(err, cluster.ErrNotPlaced), "the refusal is: %v", err)
}

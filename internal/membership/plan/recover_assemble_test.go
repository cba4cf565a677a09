package plan

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

func TestACopyWhoseDatabaseEndsRightBelowItsTableIsRecovered(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	w.changeEpoch(w.machines[0])
	w.kill(w.machines...)
	r := w.machines[1].copies[0]
	trimmed, database := r.table[1:], r.at(r.table[1].Seq-1)
	w.startEmpty(w.machines[0], w.machines[2])
	w.await(10*time.Second, "a seal", func() bool { return w.config(0).Recovery != nil })
	w.start(w.machines[1])
	w.commit(nil, w.planner.Register(w.now, w.machines[1].Registration))
	w.planner.Report(w.now, w.machines[1].Peer, cluster.Report{Epoch: w.config(0).Epoch, Holdings: &cluster.Holdings{
		Table: trimmed, Database: database, Log: []cluster.Span{{First: trimmed.Start(), Last: r.last()}}, Last: r.at(r.last()),
	}})
	w.machines[1].offline = true
	w.await(time.Second, "an assembly", func() bool { return w.config(0).Recovery.Assembly != nil })
	a := w.config(0).Recovery.Assembly
	w.want(a.End == r.at(r.last()) && a.Table.Has(database), "the assembly is %+v", a)
}

// The sound member was the head, and has writes in flight that the damaged one dropped as it took the next epoch.
// If that epoch has a write too, it has opened, and overrules them.
func TestARebuiltShardGoesOnWithoutAnOpeningThatOnlyADamagedCopyHas(t *testing.T) {
	for last, end := range map[cluster.Seq]cluster.Position{33: entry(4, 43), 34: entry(5, 34)} {
		w := newWorld(t, 3, 3, 1, Options{})
		s := w.planner.shards[0]
		s.record = &state.ShardRecord{Config: cluster.Config{Epoch: cluster.Binding{Generation: 1}.FirstEpoch(), Follows: 4}, Unsure: true, Rebuilt: true}
		sound := s.pieceOf(s.members[0], &cluster.Holdings{
			Table: cluster.EpochTable{entry(4, 1)}, Database: entry(4, 32), Log: []cluster.Span{{First: 33, Last: 43}}, Last: entry(4, 43),
		})
		harmed := s.pieceOf(s.members[1], &cluster.Holdings{
			Table: cluster.EpochTable{entry(4, 1), entry(5, 33)}, Log: []cluster.Span{{First: 33, Last: last}}, Last: entry(5, last),
		})
		harmed.damaged = true
		all := []piece{sound, harmed}
		answers := &tally{forced: true, pieces: all, sources: all, disks: all[:1], best: farthest(s.record, all)}
		a, _ := answers.assemble(s)
		w.want(a != nil && a.End == end, "with a damaged log up to %v the assembly is %+v", harmed.Last, a)
	}
}

package plan

import (
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// upgradeFrom stops all nodes, and leaves shard 0 with no record of its recoveries. The nodes have last run that release, and will
// run this one. In format 2 the state is as release 0.5.0 has upgraded it. It returns the nodes that were running.
func (w *world) upgradeFrom(release string, format int) []*machine {
	running := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return !m.running })
	w.kill(running...)
	shard := *w.state.Shard(0)
	shard.Rifts, shard.Passed, shard.Config.Late = nil, nil, nil
	change := &state.Change{Format: format, Base: w.state.Version(), Shards: []*state.ShardRecord{&shard}}
	for _, m := range w.machines {
		record := *w.state.Node(m.Node)
		record.Release, m.Release = release, "new"
		if change.Nodes = append(change.Nodes, &record); m.copies[0] != nil {
			var memo cluster.Memo
			if release != "" {
				memo = m.Memos[0]
			}
			memo.Held, memo.Taken = true, m.copies[0].table.Newest()
			m.Memos = []cluster.Memo{memo}
		}
	}
	w.commit(change, nil)
	w.elect()
	return running
}

func TestACopyThatAnOldReleaseLeftOutIsKept(t *testing.T) {
	for _, format := range []int{1, 2} {
		for _, destroyed := range []bool{false, true} {
			w := newWorld(t, 6, 3, 1, Options{})
			dark := w.chain(0)
			w.kill(dark...)
			if w.run(time.Minute); destroyed {
				w.commit(w.planner.Commands.DeclareDestroyed(dark[0].Node))
			}
			w.commit(w.planner.Commands.AcceptLoss(0))
			w.awaitWrites(time.Minute)
			w.startAll(w.upgradeFrom("", format)...)
			w.awaitWrites(time.Minute)
			w.startAll(dark...)
			w.run(time.Minute)
			for _, m := range dark {
				e := w.planner.Status.Explain(0)
				w.want(slices.Contains(e.KeptBy, m.Node) && m.copies[0] != nil, "from format %d, %s does not keep its copy: %+v", format, m.Node, e)
				w.commit(w.planner.Commands.Discard(m.Node, nil))
				m.Memos = nil
			}
			w.run(time.Minute)
			w.elect()
			w.run(time.Minute)
			w.want(len(w.planner.Status.Explain(0).KeptBy) == 0, "the alarm outlasts a discard")
		}
	}
}

func TestALeftOutCopyIsKeptAlthoughItsNodeHasSinceHadAnotherFolder(t *testing.T) {
	w := newWorld(t, 6, 3, 1, Options{})
	dark := w.chain(0)
	w.kill(dark...)
	w.run(time.Minute)
	w.commit(w.planner.Commands.AcceptLoss(0))
	w.awaitWrites(time.Minute)
	running := w.upgradeFrom("", 2)
	for _, m := range dark {
		record := *w.state.Node(m.Node)
		record.Release = "0.5.0"
		w.commit(&state.Change{Format: state.Format, Base: w.state.Version(), Nodes: []*state.NodeRecord{&record}}, nil)
	}
	w.elect()
	w.startAll(running...)
	w.awaitWrites(time.Minute)
	w.startAll(dark...)
	w.run(time.Minute)
	for _, m := range dark {
		w.want(slices.Contains(w.planner.Status.Explain(0).KeptBy, m.Node) && m.copies[0] != nil, "%s does not keep its copy", m.Node)
	}
}

func TestANodeThatOnlyMissedAnUpgradeRejoins(t *testing.T) {
	for release, format := range map[string]int{"": 1, "0.4.0": 2} {
		w := newWorld(t, 3, 3, 1, Options{})
		w.rememberChain()
		absent := w.chain(0)[0]
		w.kill(absent)
		// This entry never committed.
		absent.copies[0].prefix++
		w.run(time.Minute)
		w.startAll(w.upgradeFrom(release, format)...)
		w.awaitWrites(time.Minute)
		w.start(absent)
		w.awaitWhole(time.Minute)
	}
}

func TestAShardThatHasWaitedForItsDestroyedNodesServesFromThemAfterTheUpgrade(t *testing.T) {
	for _, format := range []int{1, 2} {
		w := newWorld(t, 4, 3, 1, Options{})
		chain := w.chain(0)
		w.kill(chain...)
		w.run(time.Minute)
		for _, m := range chain {
			w.commit(w.planner.Commands.DeclareDestroyed(m.Node))
		}
		w.run(time.Minute)
		w.startAll(w.upgradeFrom("", format)...)
		w.run(time.Second)
		w.startAll(chain...)
		w.run(time.Minute)
		e := w.planner.Status.Explain(0)
		w.want(e.Whole && len(e.KeptBy) == 0, "the shard is not whole: %s", e.Problem)
	}
}

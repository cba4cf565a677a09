package plan

import (
	"strings"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

func TestTheAdviceForAForfeitNamesANodeWithoutAnAlarm(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	chain := w.chain(0)
	w.report(chain[0], cluster.Report{Epoch: w.config(0).Epoch, Forfeited: &cluster.RangeTable{{HashRange: cluster.AllHashes, Shard: 1, Since: 1}}})
	w.planner.edit(w.planner.shards[0], func(r *state.ShardRecord) { r.Aside = []cluster.NodeName{chain[0].Node} })
	problem := w.planner.Status.Explain(0).Problem
	w.want(strings.Contains(problem, "catena discard "+string(chain[1].Node)), "the status says: %s", problem)
}

func TestForfeitedRowsHaveAnAlarmUntilTheyAreDiscarded(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	head, lost := w.chain(0)[0], cluster.RangeTable{{HashRange: cluster.AllHashes, Shard: 1, Since: 7}}
	w.report(head, cluster.Report{Epoch: w.config(0).Epoch, Forfeited: &lost, KeepsForfeited: true})
	kept := w.planner.Status.Explain(0).RowsKeptBy
	w.want(kept != "" && w.config(0).ForfeitsSeen == 0, "the alarm is for %q", kept)
	_, err := w.planner.Commands.Discard(w.chain(0)[2].Node, nil)
	w.want(err != nil, "the discard of a node with no alarm erases the rows")
	w.commit(w.planner.Commands.DiscardRows(kept, 0))
	w.want(w.planner.Status.Explain(0).RowsKeptBy == "" && w.config(0).ForfeitsSeen == 7, "after the discard the head is told %+v", w.config(0))
}

// A head that has yet to open its database reports the ranges, and not the rows.
func TestTheEndOfAWarningErasesNoRows(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	head, lost := w.chain(0)[0], cluster.RangeTable{{HashRange: cluster.AllHashes, Shard: 1, Since: 7}}
	w.report(head, cluster.Report{Epoch: w.config(0).Epoch, Forfeited: &lost})
	w.commit(w.planner.Commands.Discard(head.Node, new(cluster.ShardID)))
	w.want(w.planner.Status.Explain(0).Problem == "", "the warning stands")
	w.report(head, cluster.Report{Epoch: w.config(0).Epoch, Forfeited: &lost, KeepsForfeited: true})
	w.want(w.planner.Status.Explain(0).RowsKeptBy != "" && w.config(0).ForfeitsSeen == 0, "the rows have no alarm")
}

func TestTheDiscardOfANodesAlarmNeverErasesAShardsRows(t *testing.T) {
	for _, only := range []*cluster.ShardID{nil, new(cluster.ShardID)} {
		w := newWorld(t, 3, 3, 1, Options{})
		head, lost := w.chain(0)[0], cluster.RangeTable{{HashRange: cluster.AllHashes, Shard: 1, Since: 7}}
		w.report(head, cluster.Report{Epoch: w.config(0).Epoch, Forfeited: &lost, KeepsForfeited: true})
		w.planner.edit(w.planner.shards[0], func(r *state.ShardRecord) { r.Aside = []cluster.NodeName{head.Node} })
		w.commit(w.planner.change(), nil)
		w.commit(w.planner.Commands.Discard(head.Node, only))
		if change, err := w.planner.Commands.Discard(head.Node, only); err == nil {
			w.commit(change, nil)
		}
		w.want(w.config(0).ForfeitsSeen == 0, "a repeat of the command erases the rows")
	}
}

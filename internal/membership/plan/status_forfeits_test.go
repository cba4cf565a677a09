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
	kept := w.planner.Status.Explain(0).KeptBy
	w.want(len(kept) == 1 && w.config(0).ForfeitsSeen == 0, "the alarm is for %v", kept)
	_, err := w.planner.Commands.Discard(w.chain(0)[2].Node, nil)
	w.want(err != nil, "the discard of a node with no alarm erases the rows")
	w.commit(w.planner.Commands.Discard(kept[0], nil))
	w.want(len(w.planner.Status.Explain(0).KeptBy) == 0 && w.config(0).ForfeitsSeen == 7, "after the discard the head is told %+v", w.config(0))
}

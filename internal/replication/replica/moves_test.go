package replica

import (
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/move"
)

func TestOnlyItsOwnEntriesHoldUpAShardsMoves(t *testing.T) {
	r := newRig(t)
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	r.write(a, "first")
	answers := 0
	// Nothing commits within one step.
	a.inside(func(head *replica) {
		head.store.Configure(&cluster.Config{Epoch: 1, Count: 2})
		for range 4 * eagerEntries {
			head.proposeRecord(nil, func(error) {})
		}
		shortage, _ := head.headLimits()
		for range 8 * eagerEntries {
			head.writes.moves.hear((&move.Message{Verb: move.Ask, From: 1, Query: 1}).Append(nil))
			if head.proposeMove(shortage) {
				answers++
			}
		}
	})
	if answers != 2*eagerEntries {
		t.Errorf("a busy head has made %d entries for a survey", answers)
	}
}

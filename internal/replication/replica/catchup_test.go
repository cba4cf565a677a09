package replica

import (
	"testing"
	"testing/synctest"
	"time"
)

func newJoiners(count int) (joiners []*replica) {
	set := &Set{applyTurns: make(turns, 1)}
	for range count {
		joiners = append(joiners, &replica{set: set})
	}
	return joiners
}

// gotTurn runs the replica's tasks after d, and reports whether there were any.
func (r *replica) gotTurn(d time.Duration) bool {
	time.Sleep(d)
	synctest.Wait()
	r.inbox.take(&r.batch)
	tasks := r.batch.tasks
	for _, task := range tasks {
		task()
	}
	return len(tasks) > 0
}

func TestJoinersTakeTurnsToCatchUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		joiners := newJoiners(2)
		first, second := joiners[0], joiners[1]
		if first.mayCatchUp(1) || !first.gotTurn(0) || second.mayCatchUp(1) || second.gotTurn(longestRest) {
			t.Fatal("want a turn for the first replica alone")
		}
		if !first.mayCatchUp(2*catchUpSlice) || first.mayCatchUp(1) {
			t.Fatal("want one entry of any size applied, and then none")
		}
		first.endCatchUp()
		if second.gotTurn(0) || !second.gotTurn(nap) || !second.mayCatchUp(1) || !second.mayCatchUp(2) {
			t.Fatal("the turn did not pass to the second replica after a nap")
		}
		if first.gotTurn(longestRest) || !first.gotTurn(longestTurn) {
			t.Fatal("want a turn that never ends to hold others up for a while, but not for good")
		}
		first.endCatchUp()
		second.endCatchUp()
		time.Sleep(longestRest)
	})
}

func TestAJoinerGainsOnItsChainWithoutATurn(t *testing.T) {
	r := newJoiners(1)[0]
	r.catchUp.asked = true
	const entry, arrivals = 1000, 500
	applied := 0
	for range arrivals {
		for r.catchUp.earn(entry); r.mayCatchUp(entry); {
			applied++
		}
	}
	if applied != catchUpGain*arrivals {
		t.Fatalf("applied %d entries while %d came", applied, arrivals)
	}
}

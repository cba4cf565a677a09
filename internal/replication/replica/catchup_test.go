package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/base/rounds"
)

type oneCore struct{ realScheduler }

func (oneCore) Cores() int { return 1 }

// idleReplica returns one whose steps never run.
func idleReplica(set *Set) *replica {
	return &replica{set: set, inbox: inbox{task: (*rounds.Task)(nil)}}
}

func newJoiners(count int) (joiners []*replica) {
	set := &Set{applyPermits: newPermits(oneCore{})}
	set.Scheduler = oneCore{}
	for range count {
		joiners = append(joiners, idleReplica(set))
	}
	return joiners
}

// gotPermit runs the replica's tasks after d, and reports whether there were any.
func (r *replica) gotPermit(d time.Duration) bool {
	time.Sleep(d)
	synctest.Wait()
	r.inbox.take(&r.batch)
	tasks := r.batch.tasks
	for _, task := range tasks {
		task()
	}
	return len(tasks) > 0
}

func TestJoinersNeedPermitsToCatchUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		joiners := newJoiners(2)
		first, second := joiners[0], joiners[1]
		if first.mayCatchUp(1) || !first.gotPermit(0) || second.mayCatchUp(1) || second.gotPermit(longestRest) {
			t.Fatal("want a permit for the first replica alone")
		}
		if !first.mayCatchUp(2*catchUpSlice) || first.mayCatchUp(1) {
			t.Fatal("want one entry of any size applied, and then none")
		}
		first.endCatchUp()
		if second.gotPermit(0) || !second.gotPermit(nap) || !second.mayCatchUp(1) || !second.mayCatchUp(2) {
			t.Fatal("the permit did not pass to the second replica after a nap")
		}
		if first.gotPermit(longestRest) || !first.gotPermit(longestPermit) {
			t.Fatal("want a permit that never ends to hold others up for a while, but not for good")
		}
		first.endCatchUp()
		second.endCatchUp()
		time.Sleep(longestRest)
	})
}

func TestAJoinerGainsOnItsChainWithoutAPermit(t *testing.T) {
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

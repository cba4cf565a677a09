package replica

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/replication/bulk"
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
		if first.catchUp.mayApply(first, 1) || !first.gotPermit(0) || second.catchUp.mayApply(second, 1) || second.gotPermit(longestRest) {
			t.Fatal("want a permit for the first replica alone")
		}
		if !first.catchUp.mayApply(first, 2*catchUpSlice) || first.catchUp.mayApply(first, 1) {
			t.Fatal("want one entry of any size applied, and then none")
		}
		first.catchUp.finish()
		if second.gotPermit(0) || !second.gotPermit(nap) || !second.catchUp.mayApply(second, 1) || !second.catchUp.mayApply(second, 2) {
			t.Fatal("the permit did not pass to the second replica after a nap")
		}
		if first.gotPermit(longestRest) || !first.gotPermit(longestPermit) {
			t.Fatal("want a permit that never ends to hold others up for a while, but not for good")
		}
		first.catchUp.finish()
		second.catchUp.finish()
		time.Sleep(longestRest)
	})
}

func TestAJoinerGainsOnItsChainWithoutAPermit(t *testing.T) {
	r := newJoiners(1)[0]
	r.catchUp.asked = true
	const entry, arrivals = 1000, 500
	applied := 0
	for range arrivals {
		for r.catchUp.earn(entry); r.catchUp.mayApply(r, entry); {
			applied++
		}
	}
	if applied != catchUpGain*arrivals {
		t.Fatalf("applied %d entries while %d came", applied, arrivals)
	}
}

// slowSource counts the fetches that have begun, and ends none.
type slowSource struct{ fetches *atomic.Int64 }

func (s slowSource) Entries(ctx context.Context, _ cluster.Peer, _ cluster.ShardID, _ cluster.Span) (bulk.Batch, error) {
	s.fetches.Add(1)
	<-ctx.Done()
	return bulk.Batch{}, ctx.Err()
}

func TestJoinersFetchNoMoreThanTheGreatestValuesLeaveRoomFor(t *testing.T) {
	r := newRig(t)
	n := r.start("a")
	var fetches atomic.Int64
	n.Copier = slowSource{&fetches}
	room := n.Ledger.Replication.Free()
	for shard := range cluster.ShardID(replayedShards) {
		n.leadAlone(shard, 1)
		n.insideShard(shard, func(r *replica) {
			r.catchUp.earn(1)
			host{r}.Fetch(math.MaxUint64, cluster.Peer{Node: "b"}, cluster.Span{First: 1, Last: 1})
		})
	}
	r.until("each has begun or waits", func() bool { return fetches.Load()+n.Ledger.Replication.Shortages() == replayedShards })
	// One more may overdraw.
	if most := room/(2*wire.MaxValue) + 1; int(fetches.Load()) > most {
		t.Fatalf("%d fetches run at once, and there is room for %d", fetches.Load(), most)
	}
}

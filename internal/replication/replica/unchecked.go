package replica

import (
	"cmp"
	"context"
	"sync/atomic"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/record"
)

// The check after a forced recovery is a job beside the head: see package traces. A replica only calls for it, and reports its word.

// checking is what a replica shares with that job.
type checking struct {
	due atomic.Bool
	// obstacle is a string.
	obstacle atomic.Value
}

// whyUnchecked returns cluster.Report.Unchecked. It goes on calling for the job, since an earlier one may just be ending.
func (r *replica) whyUnchecked() string {
	c := &r.checking
	if r.chain == nil || !r.chain.Leading() || !r.store.Check().Due {
		if c.due.Swap(false) {
			c.obstacle.Store("")
		}
		return ""
	}
	c.due.Store(true)
	r.set.ChecksDue.Raise()
	if !r.store.Check().Open {
		return "it waits until the shard takes calls"
	}
	obstacle, _ := c.obstacle.Load().(string)
	return cmp.Or(obstacle, "the check is under way")
}

// Unchecked returns the shards that need the job on this node.
func (s *Set) Unchecked() (shards []cluster.ShardID) {
	for id, r := range s.all() {
		if r.checking.due.Load() {
			shards = append(shards, id)
		}
	}
	return shards
}

// NoteCheck takes what the job waits for, for the status.
func (s *Set) NoteCheck(shard cluster.ShardID, obstacle string) {
	if r := s.all()[shard]; r != nil {
		r.checking.obstacle.Store(obstacle)
	}
}

// Check is store.Shard.Check for a shard that this node leads.
func (s *Set) Check(ctx context.Context, shard cluster.ShardID) (record.Check, error) {
	var check record.Check
	err := s.asHeadWhen(ctx, shard, atOnce, func(r *replica, done func(error)) {
		check = r.store.Check()
		done(nil)
	})
	if err != nil {
		return record.Check{}, err
	}
	return check, nil
}

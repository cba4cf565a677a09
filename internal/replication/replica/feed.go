package replica

import (
	"cmp"
	"context"
	"errors"
	"time"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/storage/store/record"
)

// Consumers of the change feed read a store by themselves. A replica's steps only confirm its state for them.

var (
	errNotServing = errors.New("the node is not a full member of the shard's chain")
	errInDoubt    = errors.New("the shard does not know yet which ranges it has")
)

// confirmation is one that a consumer waits for.
type confirmation struct {
	ctx   context.Context
	chain *chain.Replica
	round chain.ReadRound
	// since is a time that the head's clock has yet to reach. through is its last entry at that moment.
	since   int64
	through cluster.Seq
	done    func(error)
}

// Confirm says for the shard of each place whether its store has all that was committed before the call.
func (s *Set) Confirm(ctx context.Context, places []changes.Place, patience time.Duration) map[cluster.ShardID]bool {
	confirmed := map[cluster.ShardID]bool{}
	for shard := range s.Prove(ctx, places, 0, patience, patience) {
		confirmed[shard] = true
	}
	return confirmed
}

// Prove is like Confirm, and gives each shard that has confirmed with the parts that it has yet to apply.
// Once one has, the others get only so much grace. Unless since is zero, a shard also has every record that it will ever give an earlier time.
func (s *Set) Prove(ctx context.Context, places []changes.Place, since int64, patience, grace time.Duration) map[cluster.ShardID][]record.HeldPart {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	type result struct {
		shard     cluster.ShardID
		confirmed bool
		held      []record.HeldPart
	}
	asked, results := map[cluster.ShardID]bool{}, make(chan result, len(places))
	for _, p := range places {
		if asked[p.Shard] {
			continue
		}
		asked[p.Shard] = true
		s.confirm(ctx, p.Shard, since, func(err error) {
			r := result{shard: p.Shard}
			if db := s.Store(p.Shard); err == nil && db != nil {
				r.confirmed, r.held = true, db.HeldParts()
			}
			results <- r
		})
	}
	proofs := map[cluster.ShardID][]record.HeldPart{}
	for range len(asked) {
		select {
		case r := <-results:
			if !r.confirmed {
				continue
			}
			if proofs[r.shard] = r.held; len(proofs) == 1 {
				defer time.AfterFunc(grace, cancel).Stop()
			}
		case <-ctx.Done():
			return proofs
		}
	}
	return proofs
}

// confirm calls done once, which must not wait. Unless it is given an error, it runs in the replica's step.
func (s *Set) confirm(ctx context.Context, shard cluster.ShardID, since int64, done func(error)) {
	r := s.all()[shard]
	if r == nil {
		done(errNotServing)
		return
	}
	r.inbox.do(func() {
		if !r.serving() {
			done(errNotServing)
			return
		}
		r.reads.consumers = append(r.reads.consumers, confirmation{ctx: ctx, chain: r.chain, round: r.chain.Confirm(), since: since, done: done})
	})
}

// answerConsumers is a part of each step.
func (r *replica) answerConsumers() {
	waiting := r.reads.consumers
	r.reads.consumers = nil
	for _, c := range waiting {
		switch {
		case !r.serving() || r.chain != c.chain || c.since > 0 && !r.chain.IsHead():
			c.done(errNotServing)
		case r.store.InDoubt():
			c.done(errInDoubt)
		case r.hasAllBefore(&c) && r.chain.Confirmed() >= c.round:
			c.done(nil)
		case c.ctx.Err() != nil:
			c.done(c.ctx.Err())
		default:
			r.reads.consumers = append(r.reads.consumers, c)
		}
	}
}

// hasAllBefore reports whether no entry with a time before c.since is on its way down the chain, or yet to be made.
func (r *replica) hasAllBefore(c *confirmation) bool {
	if c.since > 0 && r.set.clock().UnixMilli() >= c.since {
		c.since, c.through = 0, r.chain.Next().Seq-1
	}
	return c.since == 0 && r.store.Applied().Seq >= c.through
}

// clock is the best that the node has for the time of its next entry.
func (s *Set) clock() time.Time {
	now := s.Scheduler.Now()
	if s.ClusterTime != nil {
		now = cmp.Or(s.ClusterTime(now), now)
	}
	return s.stamp(now)
}

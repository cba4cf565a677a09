package replica

import (
	"context"
	"errors"
	"time"

	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/storage/store"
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
	done  func(error)
}

// Confirm says for the shard of each place whether its store has all that was committed before the call.
func (s *Set) Confirm(ctx context.Context, places []changes.Place, patience time.Duration) map[cluster.ShardID]bool {
	confirmed := map[cluster.ShardID]bool{}
	for shard := range s.Prove(ctx, places, patience, patience) {
		confirmed[shard] = true
	}
	return confirmed
}

// Prove is like Confirm, and gives each shard that has confirmed with the parts that it has yet to apply.
// Once one has, the others get only so much grace.
func (s *Set) Prove(ctx context.Context, places []changes.Place, patience, grace time.Duration) map[cluster.ShardID][]store.HeldPart {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	type result struct {
		shard     cluster.ShardID
		confirmed bool
		held      []store.HeldPart
	}
	asked, results := map[cluster.ShardID]bool{}, make(chan result, len(places))
	for _, p := range places {
		if asked[p.Shard] {
			continue
		}
		asked[p.Shard] = true
		s.confirm(ctx, p.Shard, func(err error) {
			r := result{shard: p.Shard}
			if db := s.Store(p.Shard); err == nil && db != nil {
				r.confirmed, r.held = true, db.HeldParts()
			}
			results <- r
		})
	}
	proofs := map[cluster.ShardID][]store.HeldPart{}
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
func (s *Set) confirm(ctx context.Context, shard cluster.ShardID, done func(error)) {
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
		r.reads.consumers = append(r.reads.consumers, confirmation{ctx, r.chain, r.chain.Confirm(), done})
	})
}

// answerConsumers is a part of each step.
func (r *replica) answerConsumers() {
	waiting := r.reads.consumers
	r.reads.consumers = nil
	for _, c := range waiting {
		switch {
		case !r.serving() || r.chain != c.chain:
			c.done(errNotServing)
		case r.store.InDoubt():
			c.done(errInDoubt)
		case r.chain.Confirmed() >= c.round:
			c.done(nil)
		case c.ctx.Err() != nil:
			c.done(c.ctx.Err())
		default:
			r.reads.consumers = append(r.reads.consumers, c)
		}
	}
}

package replica

import (
	"context"
	"errors"
	"time"

	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/replication/chain"
)

// Consumers of the change feed read a store by themselves. A replica's steps only confirm its state for them.

var errNotServing = errors.New("the node is not a full member of the shard's chain")

// confirmation is one that a consumer waits for.
type confirmation struct {
	ctx   context.Context
	chain *chain.Replica
	round chain.ReadRound
	done  func(error)
}

// Confirm says for the shard of each place whether its store has all that was committed before the call.
func (s *Set) Confirm(ctx context.Context, places []changes.Place, patience time.Duration) map[cluster.ShardID]bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	type result struct {
		shard cluster.ShardID
		err   error
	}
	confirmed, results := map[cluster.ShardID]bool{}, make(chan result, len(places))
	for _, p := range places {
		if _, asked := confirmed[p.Shard]; !asked {
			confirmed[p.Shard] = false
			s.confirm(ctx, p.Shard, func(err error) { results <- result{p.Shard, err} })
		}
	}
	for range len(confirmed) {
		select {
		case r := <-results:
			confirmed[r.shard] = r.err == nil
		case <-ctx.Done():
			return confirmed
		}
	}
	return confirmed
}

// confirm calls done once, which must not wait.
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
		case r.chain.Confirmed() >= c.round:
			c.done(nil)
		case c.ctx.Err() != nil:
			c.done(c.ctx.Err())
		default:
			r.reads.consumers = append(r.reads.consumers, c)
		}
	}
}

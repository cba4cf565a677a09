package replica

import (
	"context"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/storage/store/record"
)

// ProposeChecksum has every replica of a shard that this node leads compute a
// checksum of its state at the returned position. It returns once that entry has committed.
func (s *Set) ProposeChecksum(ctx context.Context, shard cluster.ShardID) (cluster.Position, error) {
	after, err := s.Commit(ctx, shard, new(record.ComputeChecksum))
	return after.At, err
}

// Checksum returns the newest checksum that the shard's replica has finished, or why it could not.
func (s *Set) Checksum(shard cluster.ShardID) (at cluster.Position, sum [16]byte, _ error) {
	if db := s.Store(shard); db != nil {
		c := db.Checksum()
		return c.At, c.Sum, c.Err
	}
	return at, sum, nil
}

// NoSpace says why the shard's replica can begin no checksum until its disk has space, if that is so.
func (s *Set) NoSpace(shard cluster.ShardID) error {
	if db := s.Store(shard); db != nil {
		return db.NoSpace()
	}
	return nil
}

// Condemn marks a shard's database as damaged, if its newest checksum is the
// one at the given position. A late order so spares a copy that was rebuilt.
func (s *Set) Condemn(shard cluster.ShardID, at cluster.Position) {
	r := s.all()[shard]
	if r == nil {
		return
	}
	r.withChain(func(*chain.Replica) {
		if newest, _, err := s.Checksum(shard); err == nil && newest == at && r.store != nil {
			r.store.Condemn()
		}
	})
}

package store

import (
	"fmt"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/record"
)

// Ranges returns the range table as of the last entry applied.
func (s *Shard) Ranges() cluster.RangeTable { return s.applied.Ranges }

func (s *Shard) ownersIn(state *record.Meta) cluster.Owners {
	return state.Owners(int(s.env.shards.Load()))
}

// elsewhere is why a shard does not answer for a partition. It does not look the ID up either, since only the owner has all of them.
type elsewhere cluster.Ownership

func (e elsewhere) Error() string { return fmt.Sprintf("the partition belongs to shard %d", e.Shard) }

// checkOwner returns why the shard does not answer for a partition in this state, or nil.
func (s *Shard) checkOwner(state *record.Meta, partition []byte) error {
	if s.inDoubt(state) {
		return errInDoubt
	}
	if owners, h := s.ownersIn(state), cluster.HashOfBytes(partition); owners.Locate(h) != s.ID {
		return elsewhere(owners.At(h))
	}
	return nil
}

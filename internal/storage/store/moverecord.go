package store

import (
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store/digests"
	"example.com/catena/internal/storage/store/record"
)

// applyMove follows the reading of a step with what it does to the rows, the holds and the decisions.
func (s *Shard) applyMove(p *record.Move) error {
	if p.Changes > 0 {
		if err := s.loadMoved(p); err != nil {
			return err
		}
	}
	switch p.Verb {
	case move.Release, move.Yield:
		s.pending.Release(p.HashRange)
	case move.Acquire, move.Reclaim:
		// A head has executed no call since this entry.
		if err := s.loadPending(func(t record.PendingTable) error { return t.Load(p.Pending) }); err != nil {
			return err
		}
	case move.Claim:
	case move.Reach:
		s.mover.stirred = true
		return nil
	case move.Erased:
		for _, erased := range s.applied.Moves.Void {
			if erased.Since == p.Query {
				s.ids.Void(erased.HashRange)
			}
		}
		return nil
	default:
		return nil
	}
	s.digests = digests.Cache{}
	s.breakLatches(func(l *longCall) bool { return p.Has(cluster.HashOf(l.partition)) })
	return nil
}

func (s *Shard) loadMoved(p *record.Move) error {
	var encoded []byte
	local := s.applied.Version - wire.Version(p.Changes)
	return record.EachMoved(p.Body, func(c *record.MovedChange) {
		switch local++; c.Space {
		case record.SpaceTimely:
			encoded = s.loadExpiringID(encoded, c.Partition, c.Name, c.Value.Bytes)
		case record.SpacePrefixes:
			s.rows.DeletePrefix(c.Partition, c.Name, local)
		default:
			s.rows.Load(new(c.Key()), &c.Value, local)
		}
	})
}

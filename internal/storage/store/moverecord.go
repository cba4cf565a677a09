package store

import (
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store/digests"
	"example.com/catena/internal/storage/store/record"
)

// apply follows the reading of a step with what it does to the rows, the holds and the decisions.
func (v *mover) apply(p *record.Move) error {
	if p.Changes > 0 {
		if err := v.loadMoved(p); err != nil {
			return err
		}
	}
	switch p.Verb {
	case move.Release, move.Yield:
		v.shard.pending.Release(p.HashRange)
	case move.Acquire, move.Reclaim:
		// A head has executed no call since this entry.
		if err := v.shard.loadPending(func(t record.PendingTable) error { return t.Load(p.Pending) }); err != nil {
			return err
		}
	case move.Claim:
	case move.Reach:
		v.stirred = true
		return nil
	case move.Erased:
		for _, erased := range v.shard.applied.Moves.Void {
			if erased.Since == p.Query {
				v.shard.ids.Void(erased.HashRange)
			}
		}
		return nil
	default:
		return nil
	}
	v.shard.digests = digests.Cache{}
	v.shard.latches.breakIf(func(l *longCall) bool { return p.Has(cluster.HashOf(l.partition)) })
	return nil
}

func (v *mover) loadMoved(p *record.Move) error {
	var encoded []byte
	local := v.shard.applied.Version - wire.Version(p.Changes)
	return record.EachMoved(p.Body, func(c *record.MovedChange) {
		switch local++; c.Space {
		case record.SpaceTimely:
			encoded = v.shard.loadExpiringID(encoded, c.Partition, c.Name, c.Value.Bytes)
		case record.SpacePrefixes:
			v.shard.rows.DeletePrefix(c.Partition, c.Name, local)
		default:
			v.shard.rows.Load(new(c.Key()), &c.Value, local)
		}
	})
}

package sim

import (
	"bytes"
	"errors"
	"fmt"
	"maps"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn/plain"
)

// audit holds a capture to the model, and discards it.
func (d *database) audit(c *engine.Capture) {
	d.medium.Finish()
	d.counts[Audits]++
	s, want := d.shard, d.shard.stateAt(c.Position)
	if err := s.compare(c, d.ownedIn(s, want), want, false); err != nil {
		d.failf("in shard %d at %v of %v, %v", s.id, c.Position, d.peer, err)
	}
	if c.Position == d.Applied() {
		d.checkErased(want)
	}
}

// eachRow reads a capture as a backup does, and discards it.
func eachRow(c *engine.Capture, visit func(*record.Row)) error {
	err := c.Scan(engine.Selection{}, engine.Cursor{}, engine.Visitor{Interrupt: func() {}, Record: func(row *record.Row, _ engine.Cursor) error {
		visit(row)
		return nil
	}})
	return errors.Join(err, c.Discard())
}

// compare returns an error unless some partitions of a capture have just the keys, IDs and locks of a state, and a whole economy.
// Only a standby may have others. It discards the capture.
func (b *book) compare(c *engine.Capture, names [][]byte, want *modelState, ofStandby bool) error {
	partitions, closed, recorded := map[string]plain.Partition{}, map[string]bool{}, make([]bool, len(b.requests))
	for _, name := range names {
		partitions[string(name)] = plain.Partition{}
	}
	var wrong error
	err := eachRow(c, func(row *record.Row) {
		switch p, value := partitions[string(row.Partition)], row.Value; {
		case p == nil && ofStandby:
		case p == nil:
			wrong = fmt.Errorf("%s has rows, and belongs elsewhere", row.Partition)
		case row.Kind == record.KeyRow:
			value.Bytes = bytes.Clone(value.Bytes)
			p[string(row.Name)] = value
		case row.IsLock():
			closed[string(row.Partition)] = true
		case row.Kind != record.HoldRow && row.Kind != record.DecisionRow && !row.IsFence():
			id := requestIDOf(row.Name)
			recorded[id-1] = true
			if v := want.verdict(id); v != nil && row.Kind == record.NamedIDRow && (!bytes.Equal(v.row.Bytes, value.Bytes) || v.row.Deadline != value.Deadline) {
				wrong = fmt.Errorf("request %d has another outcome or end than it was given", id)
			}
		}
	})
	if err := errors.Join(err, wrong); err != nil {
		return err
	}
	equal := equalValues
	if ofStandby {
		equal = fedEqual
	}
	for _, name := range names {
		got, door := partitions[string(name)], want.doors[string(name)]
		if err := checkEconomy(got); err != nil && door.lock.Content == record.Intact {
			return fmt.Errorf("in %s, %w", name, err)
		}
		if !maps.EqualFunc(got, want.partitions[string(name)], equal) || closed[string(name)] != door.closed {
			return fmt.Errorf("%s has other keys or another lock than in the model", name)
		}
	}
	for i, r := range b.requests {
		v := want.verdict(requestID(i + 1))
		// The model's verdict of an ID behind its shard's edge has no record.
		expired := len(r.Name) == 0 && (r.Expiring.Millis() < int64(c.Edge) || ofStandby && v != nil && v.outcome.Status == wire.TooOld)
		if !expired && recorded[i] != (v != nil) && partitions[string(r.Partition)] != nil {
			return fmt.Errorf("request %d is recorded (%v), and the model has %+v", i+1, recorded[i], v)
		}
	}
	return nil
}

func equalValues(a, b wire.Value) bool {
	return a.Kind == b.Kind && a.Version == b.Version && a.Counter == b.Counter && a.Deadline == b.Deadline && bytes.Equal(a.Bytes, b.Bytes)
}

// auditReplicas audits every sound database that is open.
func (au *auditor) auditReplicas() {
	for _, n := range au.running() {
		for _, r := range n.latest.replicas {
			// A process that has had no map yet does not know what its shards own.
			if r.hasSoundDatabase() && r.db.Outline().Owners.Founders > 0 {
				r.absorb()
			}
		}
	}
}

func (r *replica) hasSoundDatabase() bool {
	return !r.dead && r.db != nil && !r.stored.damaged && !r.installing
}

// checkChecksum sees that all replicas agree on the digest that `catena verify` compares.
func (d *database) checkChecksum() {
	s, c := d.shard, d.Checksum()
	if d.mustSucceed(c.Err); c.At.Seq == 0 {
		return
	}
	if other, known := s.checksums[c.At]; !known {
		s.checksums[c.At] = c.Sum
		d.counts[Checksums]++
	} else if other != c.Sum {
		d.failf("%v has another checksum of shard %d at %v than its fellows", d.peer, s.id, c.At)
	}
}

package sim

import (
	"bytes"
	"maps"

	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/txn/plain"
)

// audit reads a capture as a backup does, and discards it. It must have just the model's keys and IDs, and a whole economy.
func (d *database) audit(c *store.Capture) {
	d.medium.Finish()
	d.counts[Audits]++
	s, want := d.shard, d.shard.stateAt(c.Position)
	partitions, recorded := map[string]plain.Partition{}, make([]bool, len(s.requests))
	for _, name := range d.ownedIn(s, want) {
		partitions[string(name)] = plain.Partition{}
	}
	d.mustSucceed(c.Scan(store.Selection{}, store.Cursor{}, store.Visitor{Interrupt: func() {}, Record: func(row *store.Row, _ store.Cursor) error {
		if value := row.Value; row.Kind == store.KeyRow {
			value.Bytes = bytes.Clone(value.Bytes)
			partitions[string(row.Partition)][string(row.Name)] = value
		} else if row.Kind != store.HoldRow && row.Kind != store.DecisionRow && !row.IsFence() {
			recorded[requestIDOf(row.Name)-1] = true
		}
		return nil
	}}))
	if d.mustSucceed(c.Discard()); c.Position == d.Applied() {
		d.checkErased(want)
	}
	for _, name := range d.ownedIn(s, want) {
		got := partitions[string(name)]
		if err := checkEconomy(got); err != nil && want.doors[string(name)].lock.Content == store.Intact {
			d.failf("in %s at %v of %v, %v", name, c.Position, d.peer, err)
		}
		if !maps.EqualFunc(got, want.partitions[string(name)], equalValues) {
			d.failf("%v has other keys in %s than the model at %v", d.peer, name, c.Position)
		}
	}
	for i, r := range s.requests {
		v := want.verdict(requestID(i + 1))
		expired := len(r.Name) == 0 && r.Expiring.Millis() < int64(c.Edge)
		if !expired && recorded[i] != (v != nil) {
			d.failf("%v has request %d of shard %d recorded (%v) at %v, and the model has %+v", d.peer, i+1, s.id, recorded[i], c.Position, v)
		}
	}
}

func equalValues(a, b wire.Value) bool {
	return a.Kind == b.Kind && a.Version == b.Version && a.Counter == b.Counter && a.Deadline == b.Deadline && bytes.Equal(a.Bytes, b.Bytes)
}

// auditReplicas audits every sound database that is open.
func (w *world) auditReplicas() {
	for _, n := range w.running() {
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

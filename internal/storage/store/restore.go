package store

import (
	"cmp"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/store/rows"
)

// Origin returns the origin as of the last entry applied.
func (s *Shard) Origin() record.Origin { return s.applied.Origin }

// logEarliest gives that time a record of its own. It returns the rest of the step.
func (x *recordExecution) logEarliest(b record.BeginRestore) record.Record {
	if x.overlay.Meta.Origin.Stage == record.Empty || x.overlay.Meta.Origin.Restores(b.Backup) {
		x.leaveBehind(b.Earliest)
		if x.noteLoss(); x.overlay.Meta.Origin.Stage == record.Empty && x.overlay.Meta.Lost != (record.Loss{}) {
			x.uncheck()
		}
		x.inheritLoss(b.Lost)
	}
	b.Earliest, b.Lost = 0, 0
	return &b
}

// load stores rows that have been checked. Their versions are out of order, which the table allows because each key comes once.
func (s *Shard) load(loaded []byte) (failed error) {
	s.latches.breakIf(func(*longCall) bool { return true })
	var encoded []byte
	err := record.EachRow(loaded, func(r *record.Row) {
		if r.IsPending() {
			failed = cmp.Or(failed, s.loadPending(r.LoadInto))
			return
		}
		if r.Kind == record.ExpiringIDRow {
			encoded = s.loadExpiringID(encoded, r.Partition, r.Name, r.Value.Bytes)
			return
		}
		space, partition := rows.Data, rows.NewPartition(r.Partition)
		if r.Kind == record.NamedIDRow {
			space = record.SpaceNamed
		}
		key := partition.Key(space, r.Name)
		s.put(&key, &r.Value)
	})
	return cmp.Or(err, failed)
}

// loadExpiringID stores one that comes from elsewhere. It returns its buffer for the next.
func (s *Shard) loadExpiringID(buffer, partition, id, verdict []byte) []byte {
	buffer = (&ids.Record{Partition: partition, ID: id, Verdict: verdict}).Append(buffer[:0])
	s.ids.Add(ids.TimeOf(id), s.clock, buffer)
	return buffer
}

// admitReplay keeps the shard a leap above its source, which may have jumped since the backup, and may do so again after its last record here.
func (x *recordExecution) admitReplay(p *record.Replay) (done bool, _ error) {
	if m := &x.overlay.Meta; p.Count > 0 && m.Origin.Restores(p.Backup) && uint64(m.Version) < cluster.LeastLeap(uint64(p.Version)) {
		x.raiseVersions(cluster.Leap(uint64(p.Version), x.random()))
	}
	return false, nil
}

// replay stores the records of the Replay that has just been read.
func (s *Shard) replay(p *record.Replay) (failed error) {
	s.latches.breakIf(func(*longCall) bool { return true })
	var encoded []byte
	local := s.applied.Version - wire.Version(p.Count)
	err := changes.Each(p.Records, func(r *changes.Record) {
		local++
		partition := rows.NewPartition(r.Partition)
		if id, has := record.IDRow(r); has && r.Named {
			s.rows.Load(new(partition.Key(record.SpaceNamed, r.ID)), &id.Value, local)
		} else if has {
			encoded = s.loadExpiringID(encoded, r.Partition, r.ID, r.Verdict)
		}
		for i := range r.Changes {
			c := record.Change{Key: partition.Key(rows.Space(r.Changes[i].Space), r.Changes[i].Key), Value: r.Changes[i].Value}
			switch c.Value.Version = r.Version; {
			case r.Changes[i].Prefix:
				s.rows.DeletePrefix(r.Partition, c.Key.Name, local)
			case record.IsPending(c.Key.Space):
				failed = cmp.Or(failed, s.loadPending(func(t record.PendingTable) error { return record.ChangePending(t, &c) }))
			default:
				s.rows.Load(&c.Key, &c.Value, local)
			}
		}
	})
	return cmp.Or(err, failed)
}

package partition

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn"
)

// A restore changes only the IDs whose present rows belong to what it undoes, and writes each at most once. So wherever it
// stops, an ID that must never run again has its row. Such are refusals, cancellations and commits over several partitions.

// idFate is what has become of a name since the time.
type idFate struct {
	// then is its row at the time. ended says that the keep of that row, or an operator, has ended it, so that it stays gone.
	then  wire.Value
	ended bool
	// These describe its present row.
	now      rowClass
	deadline wire.Deadline
	// restored is that row, if a restore has written or removed it.
	restored *wire.Value
}

type rowClass byte

const (
	noRow rowClass = iota
	// sameRow has the outcome that the name had at the time.
	sameRow
	undoneRow
	refusalRow
	// jointRow is that of a commit whose other partitions keep their parts.
	jointRow
)

// take follows a change at a time.
func (f *idFate) take(row *wire.Value, at int64, byRestore bool) {
	if f.restored = nil; byRestore {
		f.restored = new(*row)
		f.restored.Bytes = bytes.Clone(row.Bytes)
	}
	switch f.deadline = row.Deadline; {
	case row.Kind == wire.Missing:
		f.now, f.ended = noRow, f.ended || f.now == sameRow && !byRestore
		return
	case bytes.Equal(row.Bytes, f.then.Bytes):
		f.now, f.ended = sameRow, false
		return
	case record.Undoable(row.Bytes) || record.IsTombstone(row):
		f.now = undoneRow
	case record.IsApplied(row.Bytes):
		f.now = jointRow
	default:
		f.now = refusalRow
	}
	// A row that a restore had removed has no record of its end.
	f.ended = f.ended || f.then.Deadline.Before(wire.Deadline(at))
}

// change returns the row that must replace the present one, if any must.
func (f *idFate) change() (row wire.Value, changes bool) {
	if !f.ended {
		row = f.then
	}
	if f.now == refusalRow && record.IsApplied(row.Bytes) {
		// The commit is in force again, so its ID must not deny that.
		return record.InPlaceOfRefusal(row, f.deadline), true
	}
	return row, f.now == undoneRow || f.now == noRow && row.Kind != wire.Missing
}

// rewoundIDs works out the changes of a partition's IDs.
type rewoundIDs struct {
	// ofCopy says that the cluster may lack the remnants and the expiring IDs too.
	ofCopy bool
	// then has the changes of named IDs up to the time, and later those after it.
	then  stepSpool
	later spool
	// expiring has the expiring IDs of the commits that are undone, and copied those that a copy's source had at the time.
	expiring, copied spool
	steps            stepSpool
	// contradicted has the names for which the cluster had another outcome than a copy's source, and whether that gives way.
	contradicted map[string]bool
	// paidTwice has those of them that both have applied, and whose run in the cluster has parts in other partitions, which stay.
	paidTwice []string
	// firstGuest is the least record.GuestTimeIn among a copy's IDs, or zero for none.
	firstGuest ids.Millis
}

func (r *rewoundIDs) takeEarlier(name []byte, row wire.Value) error {
	if record.IsRemnant(&row) && !r.ofCopy {
		return nil
	}
	r.noteGuest(record.GuestTimeIn(&row))
	return r.then.writeID(name, row)
}

func (r *rewoundIDs) noteGuest(began ids.Millis) {
	r.firstGuest = min(cmp.Or(r.firstGuest, ids.Never), began)
}

func (r *rewoundIDs) takeExpiring(id, verdict []byte) error {
	if !r.ofCopy {
		return nil
	}
	if bytes.HasPrefix(verdict, record.TraceVerdict) {
		r.noteGuest(ids.TimeOf(id))
	}
	return r.copied.add(append(wire.AppendBytes(nil, id), verdict...))
}

func (r *rewoundIDs) takeLater(name []byte, row wire.Value, at int64, byRestore bool) error {
	if record.IsRemnant(&row) || record.IsMarker(&row) {
		return nil
	}
	return r.later.add(row.Append(wire.AppendBool(binary.AppendVarint(wire.AppendBytes(nil, name), at), byRestore)))
}

// fates returns those of the names that have changed since the time.
func (r *rewoundIDs) fates() (map[string]*idFate, error) {
	fates := map[string]*idFate{}
	err := r.later.each(func(change []byte) error {
		fates[string(new(wire.NewDecoder(change)).Bytes())] = new(idFate)
		return nil
	})
	err = errors.Join(err, r.then.eachStep(func(step *record.LockStep, _ int) error {
		for _, id := range step.IDs {
			if fate := fates[string(id.Key)]; fate != nil && id.Value.Kind == wire.Missing {
				*fate = idFate{}
			} else if fate != nil {
				id.Value.Bytes = bytes.Clone(id.Value.Bytes)
				*fate = idFate{then: id.Value, now: sameRow}
			}
		}
		return nil
	}))
	return fates, errors.Join(err, r.later.each(func(change []byte) error {
		var row wire.Value
		d := wire.NewDecoder(change)
		name, at, byRestore := d.Bytes(), d.Varint(), d.Bool()
		row.Decode(&d)
		if fate := fates[string(name)]; fate != nil {
			fate.take(&row, at, byRestore)
		}
		return d.Err()
	}))
}

// plan makes the steps, once all changes up to the lock have been taken. now is the lock's time.
// After a gap it repeats the changes of earlier attempts, which a forced recovery may have lost.
func (r *rewoundIDs) plan(partition []byte, window time.Duration, now int64, afterGap bool) error {
	fates, err := r.fates()
	if err != nil {
		return err
	}
	err = r.expiring.each(func(id []byte) error {
		stone := record.Tombstone(partition, id, window)
		if int64(stone.Value.Deadline) < now {
			return nil
		}
		delete(fates, string(stone.Key))
		return r.steps.writeID(stone.Key, stone.Value)
	})
	for name, fate := range fates {
		if row, changes := fate.change(); err == nil && changes {
			err = r.steps.writeID([]byte(name), row)
		} else if err == nil && afterGap && fate.restored != nil {
			err = r.steps.writeID([]byte(name), *fate.restored)
		}
	}
	return err
}

// planMissing is for a copy under the partition's own name. It makes steps for the IDs of the time that are not
// present, and joins the other rows with those that are. It reports whether any ID is among them.
func (r *rewoundIDs) planMissing(expired txn.Write, window time.Duration, eachPresent func(visit func(*record.Row)) error) (hasIDs bool, _ error) {
	missing := map[string]wire.Value{}
	r.contradicted = map[string]bool{}
	err := r.then.eachStep(func(step *record.LockStep, _ int) error {
		for _, id := range step.IDs {
			id.Value.Bytes = bytes.Clone(id.Value.Bytes)
			missing[string(id.Key)] = record.ForWindow(id.Value, window)
		}
		return nil
	})
	// The source may have such a row too, from a copy of its own.
	if row := record.JoinIDs(&expired.Value, new(missing[string(expired.Key)])); row.Kind != wire.Missing {
		missing[string(expired.Key)] = row
	}
	if err == nil {
		err = eachPresent(func(present *record.Row) {
			if row, copied := missing[string(present.Name)]; copied {
				joined := record.JoinIDs(&row, &present.Value)
				if missing[string(present.Name)] = joined; record.Contradicts(&row, &present.Value) {
					r.contradicted[string(present.Name)] = joined.Kind != wire.Missing
					if record.IsApplied(row.Bytes) && record.LeftTraces(present.Value.Bytes) {
						r.paidTwice = append(r.paidTwice, string(present.Name))
					}
				}
			}
		})
	}
	// The fence that each ID leaves turns away all calls so far, for good. The remnant of its earlier use must not replace that.
	for _, remnants := range []bool{false, true} {
		for name, row := range missing {
			if err == nil && row.Kind != wire.Missing && record.IsRemnant(&row) == remnants {
				hasIDs, err = hasIDs || !remnants && !record.IsMarker(&row), r.steps.writeID([]byte(name), row)
				delete(missing, string(record.RemnantName([]byte(name))))
			}
		}
	}
	return hasIDs, err
}

// planMarkers gives each copied ID a marker of its own, unless that would have ended by now. It returns an edge
// that is past all those others. So a wrong time costs rows or refusals, and leaves no ID free to run again.
func (r *rewoundIDs) planMarkers(partition []byte, window time.Duration, now int64) (edge ids.Millis, _ error) {
	err := r.copied.each(func(copied []byte) error {
		d := wire.NewDecoder(copied)
		id := d.Bytes()
		row := record.Marker(partition, id, d.Rest(), window)
		if int64(row.Value.Deadline) < now {
			edge = max(edge, ids.TimeOf(id)+1)
			return nil
		}
		return r.steps.writeID(row.Key, row.Value)
	})
	return edge, err
}

func (r *rewoundIDs) close() error {
	return errors.Join(r.then.close(), r.later.close(), r.expiring.close(), r.copied.close(), r.steps.close())
}

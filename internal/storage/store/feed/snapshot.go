package feed

import (
	"bytes"
	"encoding/binary"
	"slices"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/rows"
)

// A snapshot keeps nothing on the node. Each of its pages is read from what the disk has then, once the
// consumer has had the records up to there. Of those it gets only the changes to keys that it has copied. So it
// always holds exactly the keys before its row, as of its version, and any replica can go on from that.

// seekCost is what passing over a partition counts as, in bytes.
const seekCost = 1 << 10

// copyMore takes the state on disk.
func (r *Reader) copyMore(stored changes.Run, scan Scan) (changes.Status, error) {
	p := &r.place
	if stored.Version < p.Version {
		r.Database.FlushSoon()
		r.page.Next = []changes.Place{*p}
		return changes.Served, nil
	}
	// A flush may have ended since the view was taken.
	status, err := r.readThrough(min(stored.Version, r.view.Version))
	if status != changes.Served || err != nil || r.page.Behind {
		return status, err
	}
	if r.page.Behind = true; p.Version == stored.Version {
		err = r.copyRows(stored, scan)
		r.page.Next[0] = *p
	}
	return changes.Served, err
}

// keepCopied takes from the record its changes to keys that are yet to be copied, and reports whether any are left.
// A record of the partition that is being copied is no longer whole, so it goes as a part of the snapshot.
func (r *Reader) keepCopied() bool {
	record, row := &r.record, r.place.Row
	r.row = changes.AppendRow(r.row[:0], record.Partition, nil)
	if len(row) <= len(r.row) || row[:len(r.row)] != string(r.row) {
		return string(r.row) < row
	}
	next := row[len(r.row):]
	kept := slices.DeleteFunc(record.Changes, func(c changes.Change) bool { return string(c.Key) >= next })
	*record = changes.Record{Cause: changes.Snapshot, Partition: record.Partition, Changes: kept}
	return len(kept) > 0
}

// copyRows adds keys from the place's row on, and moves that on.
func (r *Reader) copyRows(at changes.Run, scan Scan) error {
	p, keyPrefix := &r.place, r.question.KeyPrefix
	from, end := append([]byte{byte(rows.Data)}, p.Row...), []byte{byte(rows.Data) + 1}
	for ; !r.full(); r.passed += seekCost {
		var partition []byte
		err := scan(from, end, func(key, _ []byte) (bool, error) {
			first, _, ok := rows.SplitStored(key)
			if !ok {
				return false, errMalformed
			}
			partition = bytes.Clone(first)
			return false, nil
		})
		if err != nil || partition == nil {
			p.Copying, p.Row = false, ""
			return err
		}
		if r.leavesOut(partition) {
			return changes.ErrLeftOut
		}
		if !r.question.Admits(partition) {
			from = append(from[:1], r.nextAdmitted(partition)...)
			continue
		}
		whole := rows.AppendStored(nil, rows.Data, partition, nil)
		if r.wants(partition) {
			first := append(slices.Clip(whole), keyPrefix...)
			stopped, err := r.copyKeys(at, scan, partition, slices.MaxFunc([][]byte{from, first}, bytes.Compare), wire.PrefixEnd(first))
			if err != nil {
				return err
			}
			if from = stopped; stopped != nil {
				break
			}
		}
		from = wire.PrefixEnd(whole)
	}
	p.Row = string(from[1:])
	return nil
}

// copyKeys adds one record with keys of a partition. It returns the stored key before which it has stopped, if any.
func (r *Reader) copyKeys(at changes.Run, scan Scan, partition, start, end []byte) (stopped []byte, err error) {
	r.body = (&changes.Record{Cause: changes.Snapshot, Partition: partition}).AppendBody(r.body[:0])
	empty := len(r.body)
	err = scan(start, end, func(key, stored []byte) (bool, error) {
		var tooLarge error
		if len(r.body) == empty || len(r.out)+len(r.body) < r.budget.Bytes {
			// A value that is gone has been replaced in a later flush, from which the next page reads.
			collected := true
			err := r.Database.Row(key, stored, func(v wire.Value) {
				if collected = false; len(v.Bytes) >= wire.Large {
					tooLarge = r.budget.Grow(len(r.out) + 2*len(r.body) + 3*len(v.Bytes))
				}
				if tooLarge == nil {
					r.body = (&changes.Change{Space: changes.Keys, Key: key[3+len(partition):], Value: v}).Append(r.body)
				}
			})
			if err != nil {
				return false, err
			}
			if !collected {
				return true, tooLarge
			}
		}
		stopped = bytes.Clone(key)
		return false, nil
	})
	if len(r.body) > empty {
		r.add(at, r.body)
	}
	return stopped, err
}

// nextAdmitted returns the first row after a partition that is not asked for at which one may be. That shows
// a consumer only names that it has given itself, and so none that it has no right to see.
func (r *Reader) nextAdmitted(partition []byte) []byte {
	length, prefixes := len(partition), r.question.Prefixes
	next := binary.BigEndian.AppendUint16(nil, uint16(length+1))
	if only := r.question.Partition; len(only) > 0 {
		if next = changes.AppendRow(nil, only, nil); bytes.Compare(next, changes.AppendRow(nil, partition, nil)) < 0 {
			return []byte{0xff}
		}
		return next
	}
	for _, prefix := range prefixes {
		row := append(binary.BigEndian.AppendUint16(nil, uint16(length)), prefix...)
		if len(prefix) <= length && prefix > string(partition) && bytes.Compare(row, next) < 0 {
			next = row
		}
	}
	return next
}

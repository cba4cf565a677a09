package record

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/rows"
)

// Settlement is what one shard of a cut has yet to apply of the commits that the cut has decided.
// It changes the shard's keys as they pass, so that a reader of the whole cut sees no half of a commit.
type Settlement struct {
	// prefixes are deleted first. They are stored keys, and edits are in the order of theirs.
	prefixes [][]byte
	edits    []edit
	stored   []byte
	// Traces are those that the commits leave of their IDs.
	Traces []Row
}

// edit is a row's new value, or an amount to add to it.
type edit struct {
	stored []byte
	Row
	credit bool
}

// Settle returns the settlement of each shard, given Outline.Pending of all shards of one cut.
// If partition is not empty, they leave out all others. A row that they change has the version of its hold.
func Settle(pending [][]byte, partition []byte) ([]*Settlement, error) {
	var all cross.Table
	tables, settlements := make([]cross.Table, len(pending)), make([]*Settlement, len(pending))
	for i, encoded := range pending {
		if err := cmp.Or(tables[i].Load(encoded), all.Load(encoded)); err != nil {
			return nil, fmt.Errorf("the holds and decisions of a shard: %w", err)
		}
	}
	for i := range tables {
		s := new(Settlement)
		for _, held := range tables[i].Holds() {
			if held.IsLock() && (len(partition) == 0 || bytes.Equal(partition, held.Partition)) {
				return nil, fmt.Errorf("the partition %q is in the middle of a restore, which must be finished first", held.Partition)
			}
			if g := all.Committed(held.Name, held.Voucher); g != nil && (len(partition) == 0 || bytes.Equal(partition, held.Partition)) {
				s.add(held, g.Moved)
			}
		}
		slices.SortFunc(s.edits, func(a, b edit) int {
			return cmp.Or(bytes.Compare(a.stored, b.stored), cmp.Compare(a.Value.Version, b.Value.Version))
		})
		settlements[i] = s
	}
	return settlements, nil
}

// IsHeld reports whether a shard with this Outline.Pending may lack a part of a commit in the partition.
func IsHeld(pending, partition []byte) bool {
	var t cross.Table
	return t.Load(pending) != nil || slices.ContainsFunc(t.Holds(), func(h *cross.Hold) bool { return h.Changes() && bytes.Equal(h.Partition, partition) })
}

// add relies on no deleted prefix having a key of another hold.
func (s *Settlement) add(held *cross.Hold, moved []byte) {
	stored := func(name []byte) []byte { return rows.AppendStored(nil, rows.Data, held.Partition, name) }
	if trace := TraceRow(held); trace.Kind != 0 {
		s.Traces = append(s.Traces, trace)
	}
	prefixes, writes := held.Settle(moved)
	for _, prefix := range prefixes {
		s.prefixes = append(s.prefixes, stored(prefix))
	}
	for _, w := range writes {
		w.Value.Version = held.Voucher
		s.edits = append(s.edits, edit{stored(w.Key), Row{KeyRow, held.Partition, w.Key, w.Value}, false})
	}
	for _, u := range held.Uses {
		if u.Mode == cross.Credits {
			amount := wire.Value{Kind: wire.Counter, Version: held.Voucher, Counter: u.Amount}
			s.edits = append(s.edits, edit{stored(u.Key), Row{KeyRow, held.Partition, u.Key, amount}, true})
		}
	}
}

// Pass takes the shard's next key, in the order of a scan, and emits what stands in its place.
func (s *Settlement) Pass(row *Row, emit func(*Row) error) error {
	if len(s.edits)+len(s.prefixes) == 0 {
		return emit(row)
	}
	s.stored = rows.AppendStored(s.stored[:0], rows.Data, row.Partition, row.Name)
	if err := s.emitBefore(s.stored, emit); err != nil {
		return err
	}
	settled := *row
	if slices.ContainsFunc(s.prefixes, func(prefix []byte) bool { return bytes.HasPrefix(s.stored, prefix) }) {
		settled.Value = wire.Value{}
	}
	return s.emitEdited(s.stored, &settled, emit)
}

// Finish emits the new keys that come after the shard's last.
func (s *Settlement) Finish(emit func(*Row) error) error { return s.emitBefore(nil, emit) }

func (s *Settlement) emitBefore(end []byte, emit func(*Row) error) error {
	for len(s.edits) > 0 && wire.Before(s.edits[0].stored, end) {
		next := &s.edits[0]
		if err := s.emitEdited(next.stored, &Row{Kind: KeyRow, Partition: next.Partition, Name: next.Name}, emit); err != nil {
			return err
		}
	}
	return nil
}

func (s *Settlement) emitEdited(stored []byte, row *Row, emit func(*Row) error) error {
	for v := &row.Value; len(s.edits) > 0 && bytes.Equal(s.edits[0].stored, stored); s.edits = s.edits[1:] {
		if e := &s.edits[0]; e.credit {
			v.Kind, v.Version, v.Counter = wire.Counter, max(v.Version, e.Value.Version), v.Counter+e.Value.Counter
		} else {
			*v = e.Value
		}
	}
	if row.Value.Kind == wire.Missing {
		return nil
	}
	return emit(row)
}

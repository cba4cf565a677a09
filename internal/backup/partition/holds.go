package partition

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn"
)

// A commit over several partitions happens when its home decides it, and a guest applies its part some time later.
// So a partition's state at a time includes each of its holds that was decided by then.

// heldParts has the partition's holds at the time, and then the decisions about them.
type heldParts struct {
	cross.Table
	// since is when each was taken, or zero for one in the backup. Its decision is no earlier.
	since map[cross.Name]int64
	// ended has the version of the record that ended each, after the time.
	ended map[cross.Name]wire.Version
	// latest has, for each entry after the backup, the latest time in it or in one before.
	latest []int64
}

func (h *heldParts) take(name []byte, hold wire.Value, at int64) error {
	if hold.Kind == wire.Missing {
		h.EndHold(cross.Name(name))
		delete(h.since, cross.Name(name))
		return nil
	}
	h.since[cross.Name(name)] = at
	return h.LoadHold(hold.Bytes)
}

func (h *heldParts) noteEnd(name []byte, version wire.Version) {
	if _, held := h.since[cross.Name(name)]; held {
		h.ended[cross.Name(name)] = version
	}
}

// late returns the versions of the records after the time that belong to its state.
func (h *heldParts) late() (versions []wire.Version) {
	for _, held := range h.decided() {
		versions = append(versions, h.ended[held.Name])
	}
	return versions
}

func (h *heldParts) noteEntry(e *format.Entry) {
	var latest int64
	if n := len(h.latest); n > 0 {
		latest = h.latest[n-1]
	}
	for _, s := range e.Sections {
		latest = max(latest, s.Latest)
	}
	h.latest = append(h.latest, latest)
}

func (h *heldParts) takeDecision(encoded []byte) error {
	var d cross.Decision
	d.Decode(new(wire.NewDecoder(encoded)))
	if !slices.ContainsFunc(d.Guests, func(g cross.Guest) bool { _, held := h.since[g.Name]; return held }) {
		return nil
	}
	return h.LoadDecision(encoded)
}

// decided returns those holds, in the order in which they apply.
func (h *heldParts) decided() []*cross.Hold {
	holds := slices.DeleteFunc(slices.Clone(h.Holds()), func(held *cross.Hold) bool { return h.Committed(held.Name, held.Voucher) == nil })
	slices.SortFunc(holds, func(a, b *cross.Hold) int { return cmp.Compare(a.Voucher, b.Voucher) })
	return holds
}

// findDecisions reads only what can have one. The archive must have been scanned up to the time.
func (r *rewinder) findDecisions(ctx context.Context, from *control.Reading) error {
	var homes []cluster.Hash
	since := r.before
	for _, held := range r.held.Holds() {
		if !held.IsLock() && held.Changes() {
			homes, since = append(homes, cluster.HashOfBytes(held.Label.Home())), min(since, r.held.since[held.Name])
		}
	}
	if homes == nil {
		return nil
	} else if since == 0 {
		if err := r.findDecisionsInBackup(ctx, from, homes); err != nil || r.archive == nil {
			return err
		}
	}
	take := func(rec *changes.Record) error {
		if c := rec.Changes; rec.Time < r.before && len(c) > 0 && c[0].Space == record.DecisionSpace && c[0].Value.Kind != wire.Missing {
			return r.held.takeDecision(c[0].Value.Bytes)
		}
		return nil
	}
	tooEarly, _ := slices.BinarySearch(r.held.latest, since)
	return r.eachArchived(ctx, r.base.Number+uint64(tooEarly), r.scanned, take, func(e *format.Entry) ([]format.Section, error) {
		return slices.DeleteFunc(e.Sections, func(s format.Section) bool { return !slices.ContainsFunc(homes, s.Has) }), nil
	})
}

func (r *rewinder) findDecisionsInBackup(ctx context.Context, from *control.Reading, homes []cluster.Hash) error {
	take := func(row *record.Row, _ []byte) error {
		if row.Kind == record.DecisionRow {
			return r.held.takeDecision(row.Value.Bytes)
		}
		return nil
	}
	for i, file := range from.Manifest.Shards {
		hasHome := slices.ContainsFunc(file.Ranges, func(owned cluster.HashRange) bool { return slices.ContainsFunc(homes, owned.Has) })
		for _, piece := range from.Manifest.PiecesOf(cluster.ShardID(i)) {
			if !hasHome || piece.Others == 0 {
				continue
			} else if err := from.EachRow(ctx, piece, &r.read, take); err != nil {
				return err
			}
		}
	}
	return nil
}

// settleHolds adds the decided parts to the state.
func (r *rewinder) settleHolds() (err error) {
	holds, credited := r.held.decided(), map[string]wire.Value{}
	for _, held := range holds {
		for _, u := range held.Uses {
			if u.Mode == cross.Credits {
				credited[string(u.Key)] = wire.Value{}
			}
		}
	}
	follow := func(prefixes [][]byte, writes []txn.Write) {
		for _, prefix := range prefixes {
			for key := range credited {
				if bytes.HasPrefix([]byte(key), prefix) {
					credited[key] = wire.Value{}
				}
			}
		}
		for _, w := range writes {
			if _, is := credited[string(w.Key)]; is {
				credited[string(w.Key)] = wire.Value{Counter: w.Value.Counter, Deadline: w.Value.Deadline}
			}
		}
	}
	if len(credited) > 0 {
		err = r.state.eachStep(func(step *record.LockStep, _ int) error { follow(step.Prefixes, step.Writes); return nil })
	}
	for _, held := range holds {
		prefixes, writes := held.Settle(r.held.Committed(held.Name, held.Voucher).Moved)
		follow(prefixes, writes)
		for _, u := range held.Uses {
			if v := credited[string(u.Key)]; u.Mode == cross.Credits {
				v.Kind, v.Counter = wire.Counter, v.Counter+u.Amount
				credited[string(u.Key)], writes = v, append(writes, txn.Write{Key: u.Key, Value: v})
			}
		}
		for _, prefix := range prefixes {
			err = errors.Join(err, r.state.deletePrefix(prefix))
		}
		for _, w := range writes {
			err = errors.Join(err, r.state.write(w.Key, w.Value))
		}
		if r.ids.ofCopy {
			err = errors.Join(err, r.takeRow(new(record.TraceRow(held)), nil))
		}
	}
	return err
}

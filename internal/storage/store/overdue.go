package store

import (
	"errors"

	"example.com/catena/internal/base/wire"
)

// No scan, count or range guard shows a key that is overdue, however far the sweep is behind. A member sends such a
// read on to the head. The head runs the call once to find those keys, deletes them as it goes, and then runs it again.
// So a call pays only for the keys that lie before the end of its answer, and no key is paid for twice.

// overdueAfter is in ms after a deadline. A sweep that keeps up needs far less, so the scans of a range
// whose keys expire all the time stay on the members. It leaves as much again of the second that is promised.
const overdueAfter = 500

// expiryWork is that of deleting a key, beside its names. A slice so has about a page of the sweep.
const expiryWork = sliceWork/sweepPage - rowWork

var errSpoiled = errors.New("keys in the call's ranges have expired while it ran")

// overdue returns the time before which a deadline keeps a key out of the call's ranges.
func (v *view) overdue() wire.Deadline {
	s, call := v.shard, v.call
	due := s.dueFor(!v.uncommitted)
	if call.FromOldClient {
		due = min(due, s.dueForOldClient())
	}
	bound := max(due-overdueAfter, nothingDue)
	if call.overdue == 0 {
		if call.overdue, call.since = bound, s.applied.version; v.uncommitted {
			call.since = s.overlay.meta.version
		}
	}
	// The clock may have gone back, or the shard been frozen, since then.
	return min(bound, call.overdue)
}

// isOverdue leaves out a key that is held, which must stay until that commit has ended.
func (v *view) isOverdue(name []byte, value *wire.Value) bool {
	return value.Deadline.Before(v.overdue()) && value.Version <= v.call.since && !v.shard.isHeld(v.partition.Name, name)
}

// passOver hides an overdue key from the run, and has it deleted when that ends.
func (v *view) passOver(name []byte, value *wire.Value) error {
	switch {
	case !v.uncommitted:
		return errDue
	case !v.hasLatch && v.shard.isLatched(v.partition.Name, name):
		return errLatched
	}
	*value, v.met, v.progress.Spoiled = wire.Value{}, append(v.met, name), true
	v.work += expiryWork + (len(v.partition.Name)+len(name))/bytesInWork
	return nil
}

// Arrears says how far a head's sweep is behind.
type Arrears struct {
	// No key has a deadline before Swept, unless it is held. None should have one before Overdue.
	Swept   wire.Deadline `json:"swept_ms"`
	Overdue wire.Deadline `json:"overdue_ms"`
}

// Arrears is for an export, which cannot have keys deleted as it goes. It includes the entries that are not applied.
func (s *Shard) Arrears() Arrears {
	if !s.usable() || s.overlay.meta.origin.Frozen {
		return Arrears{}
	}
	overdue, first := max(s.timing.due-overdueAfter, nothingDue), s.expiries.first
	if w := s.expiries.sweep; w != nil {
		if first = w.cursor.at.Earlier(w.rewind); w.running > 0 {
			first = first.Earlier(w.gathered)
		}
	}
	return Arrears{overdue.Earlier(first).Earlier(s.rows.NextDeadline()), overdue}
}

// orSpoiled follows each run of the executor on a head.
func (v *view) orSpoiled(err error) error {
	if err == nil && v.progress.Spoiled {
		return errSpoiled
	}
	return err
}

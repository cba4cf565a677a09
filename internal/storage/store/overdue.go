package store

import (
	"errors"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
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
	bound := max(due-overdueAfter, nothingDue)
	if call.overdue == 0 {
		if call.overdue, call.since = bound, s.applied.Version; v.uncommitted {
			call.since = s.overlay.Meta.Version
		}
	}
	// The clock may have gone back, or the shard been frozen, since then.
	return min(bound, call.overdue)
}

func (v *view) isOverdue(value *wire.Value) bool {
	return value.Deadline.Before(v.overdue()) && value.Version <= v.call.since
}

// heldOverdue is a key that a call may not show, and that cannot be deleted before a read over several partitions has ended.
type heldOverdue []byte

func (heldOverdue) Error() string { return "a key that is overdue is held" }

// queueForExpiry has a call wait for the holds on such a key, as if it wrote that.
func (x *callExecution) queueForExpiry(r *request, key []byte) error {
	x.uses = append(x.uses.Of(r.ops), cross.Use{Mode: cross.Writes, Key: key})
	return x.queue(r)
}

// passOver hides an overdue key from the run, and has it deleted when that ends.
func (v *view) passOver(name []byte, value *wire.Value) error {
	switch {
	case !v.uncommitted:
		return errDue
	case v.shard.isHeld(v.partition.Name, name):
		return heldOverdue(name)
	case !v.hasLatch && v.shard.latches.covers(v.partition.Name, name):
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
	// Held has the earliest deadline of the keys that wait for holds, by their partition's hash. It needs level 2.
	Held map[cluster.Hash]wire.Deadline `json:"held_ms,omitempty"`
}

// SweptIn returns the time before which no key of a partition has a deadline, or no key at all if that is empty.
func (a Arrears) SweptIn(partition string) wire.Deadline {
	for hash, first := range a.Held {
		if partition == "" || hash == cluster.HashOf(partition) {
			a.Swept = a.Swept.Earlier(first)
		}
	}
	return a.Swept
}

// Arrears is for an export, which cannot have keys deleted as it goes. It includes the entries that are not applied.
func (s *Shard) Arrears() Arrears {
	if !s.usable() || s.overlay.Meta.Origin.Frozen {
		return Arrears{}
	}
	overdue, first := max(s.timing.due-overdueAfter, nothingDue), s.expiries.first
	if w := s.expiries.sweep; w != nil {
		if first = w.cursor.At.Earlier(w.rewind); w.running > 0 {
			first = first.Earlier(w.gathered)
		}
	}
	return Arrears{overdue.Earlier(first).Earlier(s.rows.NextDeadline()), overdue, s.expiries.heldArrears(overdue)}
}

func (e *expiries) heldArrears(overdue wire.Deadline) map[cluster.Hash]wire.Deadline {
	w := e.sweep
	if w == nil {
		return nil
	}
	held := map[cluster.Hash]wire.Deadline{}
	for _, b := range w.kept {
		if partition := wire.PartitionOf(b.request); !b.ofID && b.first.Before(overdue) && e.shard.newestPending().Lock(partition) == nil {
			hash := cluster.HashOfBytes(partition)
			held[hash] = held[hash].Earlier(b.first)
		}
	}
	return held
}

// orSpoiled follows each run of the executor on a head.
func (v *view) orSpoiled(err error) error {
	if v.progress.Spoiled && (err == nil || cross.IsOversize(err)) {
		return errSpoiled
	}
	return err
}

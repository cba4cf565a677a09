package store

import (
	"bytes"
	"errors"
	"slices"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/overlay"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/store/rows"
	"example.com/catena/internal/storage/txn"
)

var errCold = errors.New("the call needs the disk")

// view is one partition as one call sees it. It is the txn.State that joins the layers.
type view struct {
	shard     *Shard
	call      *Call
	partition *rows.Partition
	// uncommitted says whether the overlay is included.
	uncommitted bool
	// due is the time before which a deadline makes Get return errDue.
	due wire.Deadline
	// fetch has what was read from the disk for the call. It may be nil.
	fetch *fetch
	// replied is the bytes of the reply that the call keeps for its next run.
	replied int
	// gathered is the bytes that this run has copied out of the tables.
	gathered int
	// room is the batch's for those.
	room *[]byte
	// lacking is the page for want of which Scan returned errCold.
	lacking *page
	// lackingValue is the row for want of whose bytes Get did.
	lackingValue *fetchedRow
	// outdated says that Scan met rows or values which the next flush takes off the disk.
	outdated bool
	// guesses is how many more pages the call may ask for before it needs them.
	guesses int
	// operations counts the call's guards and operations.
	operations int
	// work is what this run has done in ranges (see sliceWork).
	work int
	// setUp is the part of it that came before the run's first new key, once resumed is set. The next run may have to repeat it.
	setUp   int
	resumed bool
	// pending has the partition's uncommitted changes, once pendingKnown is set.
	pending      []*record.Change
	pendingKnown bool
	progress     txn.Progress
	// hasLatch says that the call has latched its partition.
	hasLatch bool
	// advanced says that the run has visited a key which no later run needs.
	advanced bool
	// met has the overdue keys that the run's scans have passed over.
	met [][]byte
}

// Progress implements txn.Resumer.
func (v *view) Progress() *txn.Progress { return &v.progress }

// Get implements txn.State.
func (v *view) Get(name []byte, content bool, value *wire.Value) error {
	switch err := v.lookUp(name, content, value); {
	case err != nil || value.Deadline == 0:
		return err
	case value.Deadline < v.due:
		return errDue
	case v.isOverdue(value) && !v.shard.isHeld(v.partition.Name, name):
		// A latch has kept it from expiring before the run. Only a commit that has happened gets this far with one that is held.
		return v.passOver(name, value)
	}
	return nil
}

// lookUp is Get for a key that may be due.
func (v *view) lookUp(name []byte, content bool, value *wire.Value) error {
	k := v.partition.Key(rows.Data, name)
	if err := v.get(&k, content, value); err != nil {
		return err
	}
	if value.Kind == wire.Missing {
		*value = wire.Value{}
	} else if v.uncommitted {
		if _, hidden := v.shard.overlay.Hiding(k.Partition, name, value.Version); hidden {
			*value = wire.Value{}
		}
	}
	return nil
}

// get finds the newest value that was written to a key. It ignores the overlay's cuts.
func (v *view) get(k *rows.Key, content bool, value *wire.Value) error {
	if v.uncommitted {
		if newest := v.shard.overlay.Get(k); newest != nil {
			*value = *newest
			return nil
		}
	}
	if v.shard.rows.Get(k, false, value) {
		if content && value.Kind == wire.Bytes && value.Bytes == nil {
			return v.gather(k, value)
		}
		return nil
	}
	row := v.fetch.row(k, content)
	if row == nil {
		return errCold
	}
	if v.shard.rows.Hides(k, row.value.Version) {
		*value = wire.Value{}
		return nil
	}
	if content && row.partial {
		v.lackingValue = row
		return errCold
	}
	*value = row.value
	return nil
}

// gatherRoom is how many bytes a read gathers into reused memory.
const gatherRoom = 128 << 10

// gather copies a large value out of the tables, once the call has room for it. Otherwise a batch of
// calls that must wait would each make the copy and a reply in vain, faster than those are collected.
func (v *view) gather(k *rows.Key, value *wire.Value) error {
	before := v.gathered
	v.gathered += v.shard.rows.Length(k)
	if err := v.call.reserve(&v.shard.env.Ledger.Reads, v.gathered); err != nil {
		return err
	}
	var room []byte
	// A read copies the value to its reply at once.
	if !v.uncommitted && v.gathered <= gatherRoom {
		if *v.room == nil {
			*v.room = make([]byte, gatherRoom)
		}
		room = (*v.room)[before:before:v.gathered]
	}
	value.Bytes = v.shard.rows.Gather(k, room)
	return nil
}

// verdict returns what is recorded for an ID, or nil.
func (v *view) verdict(space rows.Space, id []byte) ([]byte, error) {
	k := v.partition.Key(space, id)
	if space == record.SpaceNamed {
		var value wire.Value
		err := v.get(&k, true, &value)
		return value.Bytes, err
	}
	if value := v.shard.overlay.Get(&k); value != nil {
		return value.Bytes, nil
	}
	if verdict, known := v.shard.ids.Find(&k); known {
		return verdict, nil
	}
	if v.fetch != nil && v.fetch.expiring != nil {
		return v.fetch.expiring.Verdict, nil
	}
	return nil, errCold
}

// Scan implements txn.State. It merges the names that memory may have added
// with the pages read from the disk; where both have a name, memory is newer.
func (v *view) Scan(start, end []byte, reverse bool, contents int64, visit func([]byte, *wire.Value) bool) error {
	stored := diskCursor{view: v, start: start, end: end, reverse: reverse, content: contents > 0}
	stored.at, _ = stored.inOrder(start, end)
	applied := v.shard.rows.Added(v.partition.Name, stored.at, reverse)
	stored.deadFrom, stored.changed = stored.at, applied.Changed
	if err := stored.next(); err != nil {
		return err
	}
	var uncommitted [][]byte
	if v.uncommitted {
		if uncommitted = overlay.WrittenIn(v.pendingChanges(), start, end); reverse {
			slices.Reverse(uncommitted)
		}
	}
	v.endSetUp()
	for {
		name := applied.Peek()
		if len(uncommitted) > 0 && (name == nil || applied.Precedes(uncommitted[0], name)) {
			name = uncommitted[0]
		}
		changed := name != nil && (stored.name == nil || !applied.Precedes(stored.name, name))
		if !changed {
			name = stored.name
		}
		if name == nil || stored.isBeyond(name) {
			return nil
		}
		value := &stored.value
		if changed {
			value = &stored.spare
			if err := v.lookUp(name, stored.content, value); err != nil {
				return err
			}
			v.work += workOf(value)
			if applied.Skip(name); len(uncommitted) > 0 && bytes.Equal(uncommitted[0], name) {
				uncommitted = uncommitted[1:]
			}
		}
		onDisk := bytes.Equal(name, stored.name)
		if value.Kind != wire.Missing {
			if value.Deadline != 0 && v.isOverdue(value) {
				if err := v.passOver(name, value); err != nil {
					return err
				}
			} else {
				contents--
			}
			if !visit(name, value) {
				return nil
			}
			if onDisk {
				stored.page.visited = stored.offset
			}
			// Only a visit is progress, so only here may the run end.
			if v.advanced = true; v.hasDoneASlice() {
				return errPaused
			}
			stored.content = contents > 0
		}
		if onDisk {
			v.outdated = v.outdated || value.Kind == wire.Missing
			if err := stored.next(); err != nil {
				return err
			}
		}
	}
}

// pendingChanges searches the shard's uncommitted changes once in a run, and charges its caller for a look at those that it returns.
func (v *view) pendingChanges() []*record.Change {
	if !v.pendingKnown {
		var searched int
		v.pending, searched = v.shard.overlay.ChangesOf(v.partition.Name)
		v.pendingKnown, v.work = true, v.work+searched
	}
	v.work += len(v.pending)
	return v.pending
}

// endSetUp notes that the run has found its way back to where the last one stopped.
func (v *view) endSetUp() {
	if !v.resumed {
		v.resumed, v.setUp = true, v.work
	}
}

// hasDoneASlice reports whether the run may end. It must have done as much new work as its
// set-up took, so that all runs of a call together take at most twice its own work.
func (v *view) hasDoneASlice() bool { return v.work >= max(v.shard.env.slice, 2*v.setUp) }

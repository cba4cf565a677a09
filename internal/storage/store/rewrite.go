package store

import (
	"errors"
	"time"

	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/rows"
	"example.com/catena/internal/storage/txn"
)

// A partition is replaced in a serving shard by a chain of Rewrite records. The first takes its lock, and the last ends
// that. No call sees the partition in between. The changes are ordinary ones, so the feed has them, and they take new versions.

// ErrOvertaken says that the partition's lock is not the one that a Rewrite follows.
var ErrOvertaken = errors.New("another restore of the partition has begun, or a recovery has lost a part of this one")

// FirstLockTicket is above every version, so no call's hold waits for its turn behind a lock.
const FirstLockTicket wire.Version = 1 << 63

// lockedOut is the restriction of a partition that has a lock.
const lockedOut restriction = "partition"

// Rewrite is the record that changes a partition under its lock.
type Rewrite struct {
	// After is the ticket that the lock must have, or zero to take it. Ticket is its next, or zero to end it.
	After, Ticket wire.Version
	// IDs are named ones, with their verdicts as bytes, or missing.
	IDs []txn.Write
	// Receipt goes with no tickets. It changes nothing, and is only passed to the feed.
	Receipt []byte
	Effects
}

func (*Rewrite) kind() recordKind { return kindRewrite }

func (w *Rewrite) isReceipt() bool { return w.After == 0 && w.Ticket == 0 }

// ReceiptIn returns the Receipt that a raw record has in the place of an ID, or nil.
func ReceiptIn(r *changes.Record) []byte {
	if r.Cause != changes.Internal || !r.Named {
		return nil
	}
	return r.ID
}

func (w *Rewrite) append(payload []byte) []byte {
	payload = appendUvarints(payload, uint64(w.After), uint64(w.Ticket), uint64(len(w.IDs)))
	for i := range w.IDs {
		payload = w.IDs[i].Value.Append(wire.AppendBytes(payload, w.IDs[i].Key))
	}
	if w.isReceipt() {
		payload = wire.AppendBytes(payload, w.Receipt)
	}
	return w.Effects.append(payload)
}

func (w *Rewrite) decode(body *wire.Decoder) {
	*w = Rewrite{After: wire.Version(body.Uvarint()), Ticket: wire.Version(body.Uvarint())}
	for n := body.Uvarint(); n > 0 && body.Err() == nil; n-- {
		id := txn.Write{Key: body.Bytes()}
		id.Value.Decode(body)
		w.IDs = append(w.IDs, id)
	}
	if w.isReceipt() {
		w.Receipt = body.Bytes()
	}
	w.Effects.decode(body)
	for _, id := range w.IDs {
		if row := (namedID{w.Partition, id.Key, id.Value}); !row.valid() {
			body.Fail()
		}
	}
	// Other holds may remain when the lock is taken.
	if w.Ticket != 0 && w.Ticket < FirstLockTicket || w.After == 0 && (w.Ticket == 0 && len(w.Receipt) == 0 || len(w.IDs)+len(w.Prefixes)+len(w.Writes) > 0) {
		body.Fail()
	}
}

func (w *Rewrite) apply(r *entryReader) {
	if w.isReceipt() {
		return
	}
	lock := pendingRow{space: spaceHolds, partition: w.Partition, name: new(cross.LockName(w.Partition))[:]}
	if w.Ticket != 0 {
		lock.content = cross.EncodeLock(w.Partition, w.Ticket, cross.Age(int64(r.time)*int64(time.Millisecond)))
	}
	lock.apply(r)
	w.Effects.apply(r)
	for _, id := range w.IDs {
		(&namedID{w.Partition, id.Key, id.Value}).apply(r)
	}
}

// cause shows consumers the changes of keys, and the end.
func (w *Rewrite) cause() changes.Cause {
	if w.Ticket == 0 && !w.isReceipt() || len(w.Prefixes)+len(w.Writes) > 0 {
		return changes.Restored
	}
	return changes.Internal
}

// admit reports whether the record is one that the shard has taken already, or else why it must not be logged now.
func (w *Rewrite) admit(x *execution) (repeated bool, _ error) {
	state, pending := &x.overlay.meta, x.newestPending()
	if err := x.checkOwner(state, w.Partition); err != nil {
		return false, err
	} else if !x.MayExecute() {
		return false, errBusy
	}
	var ticket wire.Version
	if lock := pending.Lock(w.Partition); lock != nil {
		ticket = lock.Ticket
	}
	switch {
	case ticket == w.Ticket && !w.isReceipt():
		return true, nil
	case state.origin.Frozen:
		return false, restriction(cluster.Frozen)
	case w.After == 0:
		return false, nil
	case ticket != w.After:
		return false, ErrOvertaken
	case pending.HeldByCalls(w.Partition):
		return false, errHeld
	}
	return false, nil
}

// checkLock lets only the Commits through that end a partition's older holds. An expiry finds each key held.
func (s *Shard) checkLock(r *request, call *Call, read bool) error {
	var lock *cross.Hold
	if read {
		lock = s.pending.Lock(r.Partition)
	} else {
		lock = s.newestPending().Lock(r.Partition)
	}
	if lock == nil || call.isInternal() && !(call.isErrand() && call.turn.Errand.Verb == cross.Prepare) {
		return nil
	}
	return lockedOut
}

// LockIn reports whether a raw change is of its partition's lock, and the ticket that it leaves.
func LockIn(partition []byte, c *changes.Change) (ticket wire.Version, is bool) {
	if rows.Space(c.Space) != spaceHolds || len(c.Key) != len(cross.Name{}) || cross.LockName(partition) != cross.Name(c.Key) {
		return 0, false
	}
	var h cross.Hold
	h.Decode(new(wire.NewDecoder(c.Value.Bytes)))
	return h.Ticket, true
}

// IsLock reports whether the row is its partition's lock.
func (r *Row) IsLock() bool {
	return r.Kind == HoldRow && len(r.Name) == len(cross.Name{}) && cross.LockName(r.Partition) == cross.Name(r.Name)
}

// The Spaces of raw changes of named IDs, holds and decisions. One of the last two is always the first of its record.
const (
	NamedIDSpace  = byte(spaceNamed)
	HoldSpace     = byte(spaceHolds)
	DecisionSpace = byte(spaceDecisions)
)

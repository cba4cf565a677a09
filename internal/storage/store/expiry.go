package store

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/store/rows"
	"example.com/catena/internal/storage/txn"
)

// A key exists until the head has logged its Expiry. No replica hides one by its clock, so none comes back, and
// guards, digests and checksums need no rule of their own. A call that names a due key has it expired first, and
// the sweep (sweep.go) finds the others. overdue.go is for the ranges that it has not reached in time.

var (
	errDue      = errors.New("the call reads a key that is due to expire")
	errNoClocks = fmt.Errorf("the head has yet to hear from the membership service: %w", errBusy)
)

// nothingDue comes after no deadline.
const nothingDue wire.Deadline = 1

// timing is what the entry being made knows of the clocks. Lifetimes count from the later of the head's clock
// and that of most members of the service, and end by the earlier. So one wrong clock makes no key die early.
type timing struct {
	// Keys expire if their deadline is before due.
	due wire.Deadline
	// latest is the later clock. It is zero while no key can get a deadline.
	latest time.Time
}

func (x *callExecution) readClocks() {
	now := &x.now
	x.timing = timing{due: nothingDue}
	if now.Doubt == math.MaxInt64 {
		return
	}
	if now.Lag >= 0 {
		x.timing.latest = now.Wall.Add(now.Lag)
	}
	if x.accessIn(&x.overlay.Meta) == cluster.Unrestricted && now.Shortage.State < cluster.DiskOverfull {
		x.timing.due = max(wire.Deadline(now.confirmed()), nothingDue)
	}
}

// dueFor returns the time before which a key's deadline stops a call. A member sends such a read on to the head.
// So a wrong clock costs it only time. The shard's time alone is as old as any outage that has just ended.
func (s *Shard) dueFor(reads bool) wire.Deadline {
	switch {
	case !reads:
		return s.timing.due
	case s.applied.Origin.Frozen:
		return nothingDue
	}
	return max(wire.Deadline(s.applied.Time), s.expiries.present, nothingDue)
}

// SeeTime gives reads the node's clock, and reports whether any key may be due by that.
func (s *Shard) SeeTime(now time.Time) (due bool) {
	e := &s.expiries
	e.present = wire.Deadline(record.ClockAt(now))
	return s.usable() && e.first.Earlier(s.rows.NextDeadline()).Before(e.present)
}

// Now implements txn.Timer.
func (v *view) Now() (wire.Deadline, error) {
	t := &v.shard.timing
	if t.latest.IsZero() {
		return 0, errNoClocks
	}
	return wire.Deadline(record.ClockAt(t.latest)), nil
}

// runOnLiveKeys is run, after the expiry of the due keys that the call names and of the overdue ones in its ranges.
func (x *callExecution) runOnLiveKeys(r *request) error {
	for v := &x.view; ; v.pendingKnown, v.gathered = false, 0 {
		err := x.run(r)
		if err == nil {
			return nil
		}
		x.logExpiry(v.met)
		key, held := errors.AsType[heldOverdue](err)
		switch v.met = v.met[:0]; {
		case held:
			return x.queueForExpiry(r, key)
		case errors.Is(err, errSpoiled):
			if v.due, v.progress = x.timing.due, (txn.Progress{}); v.hasLatch {
				x.latches.begin(v.call.long, r)
			}
		case errors.Is(err, errDue):
			// A key that is not in memory stops the next run, and is looked at after that.
			x.expireNamed(r)
			if v.due = nothingDue; !v.hasLatch {
				v.progress = txn.Progress{}
			}
		default:
			return err
		}
	}
}

// expireNamed logs the expiry of the due keys that a call names. It reports whether any key is not in memory, and whether any must stay for now.
func (x *callExecution) expireNamed(r *request) (cold, kept bool) {
	v := &x.view
	var (
		due   [][]byte
		value wire.Value
	)
	look := func(key []byte) {
		switch err := v.lookUp(key, false, &value); {
		case err != nil:
			cold = true
		case !value.Deadline.Before(v.due):
		case x.latches.covers(r.Partition, key) || x.isHeld(r.Partition, key):
			kept = true
		default:
			due = append(due, key)
		}
	}
	for i := range r.ops {
		op := &r.ops[i]
		if !op.Code.HasRange() && op.Code != wire.OpDeletePrefix {
			look(op.Key)
		}
		if op.Code == wire.OpMove {
			look(op.Value)
		}
	}
	x.logExpiry(due)
	return cold, kept
}

// expireWritten follows an applied commit. A key that it has given a past deadline goes in the same entry,
// so that no read sees it, and an import cannot bring back one that has expired.
func (x *callExecution) expireWritten(partition []byte, logged []record.Change) {
	var due [][]byte
	for i := range logged {
		if c := &logged[i]; c.Value.Deadline.Before(x.timing.due) && c.Key.Space == rows.Data && !x.isHeld(partition, c.Key.Name) {
			due = append(due, c.Key.Name)
		}
	}
	x.logExpiry(due)
}

// logExpiry deletes keys of the running call's partition.
func (x *callExecution) logExpiry(keys [][]byte) {
	if len(keys) == 0 {
		return
	}
	slices.SortFunc(keys, bytes.Compare)
	expiry := record.Expiry{Partition: x.view.partition.Name, Keys: slices.CompactFunc(keys, bytes.Equal)}
	x.log(&expiry)
	x.names += len(expiry.Partition) * len(expiry.Keys)
	x.env.expired.Add(uint64(len(expiry.Keys)))
}

// Expired returns how many keys the node has expired as a head.
func (e *Env) Expired() uint64 { return e.expired.Load() }

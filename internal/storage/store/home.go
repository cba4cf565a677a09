package store

import (
	"errors"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn"
)

// mostPending bounds the bytes of a shard's holds and decisions. Large ones are turned away from a quarter on, so that small ones still find room.
// Those of homes that are down may take a further half.
const mostPending = 32 << 20

// declined is the outcome with which a guest has turned its part away.
type declined []byte

func (declined) Error() string { return "a guest has turned the call away" }

// splitHome leaves a request that spans with its home's operations, which are all that the shard's rows have to do with.
func (w *scratch) splitHome(r *request) {
	r.all, r.allGuards = r.ops, r.guards
	if !r.Spans {
		return
	}
	w.whole.Open(&r.Request, r.ops, r.guards)
	own, guards := w.whole.Part(0)
	first := len(w.ops)
	w.ops = append(w.ops, own...)
	r.ops, r.guards = w.ops[first:], guards
}

// awaitVotes returns nil once every guest holds its part and no hold is in the home's way.
// x.replies then has the guests' replies, behind a place for the home's.
func (x *callExecution) awaitVotes(r *request) error {
	if h := x.crossHead(); !h.Has(x.view.call.turn) && (h.Overrun() || h.Size() >= mostPending) {
		return errBusy
	}
	t, err := x.turn()
	if err != nil {
		return err
	}
	x.whole.Open(&r.Request, r.all, r.allGuards)
	switch {
	case !t.Crosses():
		return x.askGuests(r, t)
	case t.TooLong():
		return txn.ErrReplyTooLarge
	case t.Declined() != nil:
		return declined(t.Declined())
	case t.Expired && !t.HasVotes():
		return x.wait(t)
	}
	if err := x.view.call.reserveForVotes(&x.env.Ledger.Votes, x.head.RoomForReplies(t)); err != nil {
		return err
	}
	var all bool
	if x.replies, all = x.head.Votes(t, append(x.replies[:0], nil)); !all {
		return errWaits
	} else if t.Rechecks() {
		return nil
	}
	return x.awaitHolds(r)
}

// askGuests first waits for its turn, and for the holds in the home's way, since it holds nothing until then.
func (x *callExecution) askGuests(r *request, t *cross.Turn) error {
	if t.Expired || !x.head.Admit(t) {
		return x.wait(t)
	}
	if err := x.awaitHolds(r); err != nil {
		return err
	}
	// Behind a gap, a guest's trace may be of another use than the one that has ended here.
	justEnded := x.overlay.Meta.Unsure() == 0 && new(r.asCall()).FollowsEnd(r.remnant.Fence)
	x.head.Begin(t, &x.whole, cross.Past{Erased: int64(r.remnant.Erased), JustEnded: justEnded})
	return errWaits
}

// runPart runs the operations that a commit has in one partition. Its notes tell an operator what to undo, should a loss split the commit.
func (x *callExecution) runPart(state txn.State, r *request, version wire.Version) (*txn.Result, error) {
	noting := x.executor.Noting
	x.executor.MaxGot, x.executor.Noting = cross.MaxPartGot, true
	result, err := x.executor.Commit(state, r.ops[:r.guards], r.ops[r.guards:], version)
	if x.executor.MaxGot, x.executor.Noting = 0, noting; errors.Is(err, txn.ErrGotTooMuch) {
		err = cross.ErrGetsTooMuch
	}
	return result, x.view.orSpoiled(err)
}

// readPart leaves in x.reply what a read finds in the newest state. share is as txn.Executor.Share.
func (x *callExecution) readPart(r *request, share int) (err error) {
	x.executor.Share = share
	x.reply, err = x.executor.Read(x.reply[:0], &x.view, r.ops[:r.guards], r.ops[r.guards:], x.overlay.Meta.Version)
	x.executor.Share = 0
	return x.view.orSpoiled(err)
}

// commitWhole returns the home's effects with the outcome of all parts. If that is applied, so is the decision, which must be logged first.
func (x *callExecution) commitWhole(r *request) (_ *txn.Result, moved [][]byte, _ error) {
	if err := x.awaitVotes(r); err != nil {
		return nil, nil, err
	}
	result, err := x.runPart(&x.view, r, x.nextVersion()+1)
	switch {
	case err == nil:
		x.reply = result.Outcome.Append(x.reply[:0])
	case cross.IsOversize(err):
		x.reply = cross.AppendOversize(x.reply[:0], err)
	default:
		return nil, nil, err
	}
	x.replies[0] = x.reply
	outcome, moved, err := x.whole.JoinCommit(x.replies)
	if err != nil {
		return nil, nil, err
	}
	x.joined = txn.Result{Outcome: *outcome}
	if outcome.Status == wire.Applied {
		if x.head.AskForRoom(x.view.call.turn, moved[1:]) {
			return nil, nil, errWaits
		}
		cross.Deliver(result.Writes, moved[0])
		x.joined = *result
		x.joined.Outcome, x.joined.Size = *outcome, result.Size+len(moved[0])
	}
	return &x.joined, moved, nil
}

// decide logs the decision of the running call.
func (x *callExecution) decide(r *request, moved [][]byte) {
	c := x.head.Decide(x.view.call.turn, moved[1:])
	x.encoded = c.Append(x.encoded[:0])
	x.logPending(record.SpaceDecisions, r.Partition, c.Name(), x.encoded)
	x.head.Decided(c)
}

// runQueuedRead answers a read that has met a hold or a key that is due, or that spans.
func (x *callExecution) runQueuedRead(r *request) error {
	if x.reply = x.reply[:0]; !r.Spans {
		if err := x.awaitHolds(r); err != nil {
			return err
		}
		return x.readPart(r, 0)
	}
	if err := x.awaitVotes(r); err != nil {
		return err
	}
	t := x.view.call.turn
	if t.Rechecks() {
		answer, stands := t.Rechecked()
		if !stands {
			return errHeld
		}
		x.reply = append(x.reply, answer...)
		return nil
	}
	if err := x.readPart(r, x.whole.Share(0)); cross.IsOversize(err) {
		x.reply = cross.AppendOversize(x.reply[:0], err)
	} else if err != nil {
		return err
	}
	x.replies[0] = x.reply
	joined, err := x.whole.JoinRead(x.encoded[:0], x.replies)
	if x.reply, x.encoded = joined, x.reply; err == nil && x.head.Recheck(t, joined) {
		x.reply = x.reply[:0]
		return errWaits
	}
	return err
}

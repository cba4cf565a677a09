package store

import (
	"errors"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/txn"
)

var (
	errTooOld     = errors.New("the request ID has expired")
	errIDReused   = errors.New("the request ID was used for a different request")
	errOutOfSight = errors.New("the outcome of this ID needs a certificate that may read every partition of its commit")
	errClockAhead = errors.New("the time in the request ID is more than a minute ahead of the server's clock")
)

// run judges any call in the head's queue, and leaves its reply in x.reply.
func (x *execution) run(r *request) error {
	if call := x.view.call; call.isErrand() {
		return x.runErrand(r, call.turn.Errand)
	} else if r.Queued {
		return x.runQueuedRead(r)
	}
	space, id := r.id()
	at, expiring := ids.Millis(r.Expiring.Millis()), space == spaceTimely
	if x.isPastWindow(r) {
		return errTooOld
	}
	if r.Kind.EditsID() {
		return x.editID(r)
	}
	if !expiring {
		if err := x.expireID(r); err != nil {
			return err
		}
	}
	verdict, err := x.view.verdict(space, id)
	if err == nil && verdict == nil {
		err = x.checkStandIn(r)
	}
	switch {
	case err != nil:
		return err
	case verdict != nil:
		return x.replay(r, verdict)
	case r.Kind == wire.KindPeek:
		x.reply = (&wire.Outcome{Status: wire.Conflict, Reason: wire.ReasonNoOutcome}).Append(x.reply[:0])
		return nil
	case expiring && at > x.clock+mostAhead:
		return errClockAhead
	}
	if err := r.CheckIntent(r.all, r.allGuards); err != nil {
		return err
	}
	if r.keptUntil, err = x.keptUntil(r); err == nil && !expiring {
		err = x.checkBegan(r)
	}
	if err != nil {
		return err
	}
	if began := r.began(); began != 0 && began < x.overlay.meta.runsFrom(r) {
		return errMayBeLost
	}
	if err := x.checkWritable(r); err != nil {
		return err
	}
	switch {
	case expiring && at < x.clock-ids.Millis(x.now.Window.Milliseconds()):
		// Only this head's clock says so. Unless it is recorded, for any body, a head whose clock differs would run the ID.
		r.Kind = wire.KindResolve
		x.record(r, &txn.Result{Outcome: wire.Outcome{Status: wire.TooOld}})
		return nil
	case r.Kind == wire.KindResolve:
		x.cancel(r)
		return nil
	}
	result, moved, err := x.commit(r)
	if err != nil {
		return err
	}
	if result.Outcome.Status == wire.Conflict {
		x.reply = result.Outcome.Append(x.reply[:0])
		return nil
	}
	if x.latchedByAnother(&x.view, result) {
		return errLatched
	}
	// A move makes an entry that is larger than its request.
	if err := x.view.call.reserve(&x.env.ledger.Reads, result.Size-len(x.view.call.Request)); err != nil {
		return err
	}
	if moved != nil {
		x.decide(r, moved)
	}
	x.record(r, result)
	if result.Outcome.Status == wire.Applied {
		x.expireWritten(r.Partition, result.Writes)
	}
	return nil
}

func (x *execution) isPastWindow(r *request) bool {
	return len(r.Name) == 0 && ids.Millis(r.Expiring.Millis()) < x.overlay.meta.horizon.Edge
}

// checkWritable returns why the shard may record nothing of a request now, or nil.
func (x *execution) checkWritable(r *request) error {
	switch {
	case x.overlay.meta.origin.Frozen:
		return restriction(cluster.Frozen)
	case x.now.Shortage.bars(r):
		return x.now.Shortage
	}
	return nil
}

// commit runs a request's guards and operations. moved is set if it spans and applies.
func (x *execution) commit(r *request) (result *txn.Result, moved [][]byte, err error) {
	if r.Spans {
		return x.commitWhole(r)
	}
	if err = x.awaitHolds(r); err == nil {
		result, err = x.executor.Commit(&x.view, r.ops[:r.guards], r.ops[r.guards:], x.nextVersion())
	}
	return result, nil, x.view.orSpoiled(err)
}

func (x *execution) replay(r *request, verdict []byte) error {
	if wire.Status(outcomeIn(verdict)[0]) == wire.TooOld {
		if r.mayPrecede(x.overlay.meta.cancelsFrom()) {
			return errMayBeLost
		}
		return errTooOld
	}
	if err := x.checkStamp(r, stampIn(verdict)); err != nil {
		return err
	}
	if !answers(verdict, &r.Request) {
		return errIDReused
	}
	if err := x.checkUndone(r, verdict); err != nil {
		return err
	}
	if guests := guestsIn(verdict); guests != nil && !x.view.call.maySee(r, guests) {
		return errOutOfSight
	}
	x.reply = append(x.reply[:0], outcomeIn(verdict)...)
	x.reply[0] |= wire.ReplayBit
	return nil
}

// record makes an outcome final.
func (x *execution) record(r *request, result *txn.Result) {
	x.start()
	space, name := r.id()
	x.reply = r.appendVerdict(x.reply[:0], &result.Outcome, x.stampFor(r))
	id := ids.Record{Partition: r.Partition, ID: name, Named: space == spaceNamed, Verdict: x.reply}
	var version wire.Version
	// A named ID's row may follow a deleted one, and rows are ordered by their versions.
	// Only a version shows an archive that it has missed a record while the feed was off.
	if result.Outcome.Status == wire.Applied || x.overlay.meta.feed.Used() || id.Named && x.header.level > release.Level0 {
		version = x.nextVersion()
	}
	x.payload = x.header.appendCommit(x.payload, &id, result, version)
	x.takeIn(version)
	if r.keptUntil != 0 {
		x.keepID(r, id.Verdict)
	}
	x.reply = append(x.reply[:0], outcomeIn(x.reply)...)
	x.names += len(r.Partition) * len(result.Writes)
	if !id.Named {
		x.overlay.ticker.Accept(ids.TimeOf(name))
	}
}

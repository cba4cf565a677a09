package store

import (
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn"
)

// run judges any call in the head's queue, and leaves its reply in x.reply.
func (x *callExecution) run(r *request) error {
	if call := x.view.call; call.isErrand() {
		return x.runErrand(r, call.turn.Errand)
	} else if r.Queued {
		return x.runQueuedRead(r)
	}
	if r.Kind.EditsID() {
		return x.editID(r)
	} else if r.Kind == wire.KindReadTrace {
		return x.readTrace(r)
	}
	var state ids.State
	call := r.asCall()
	verdict, err := x.stateOf(r, &call, &state)
	if err != nil {
		return err
	}
	ruling := ids.Judge(&call, &state)
	if verdict == nil && ruling.Answer != ids.NoOutcome && ruling.Answer != ids.Expired {
		if err := r.CheckIntent(r.all, r.allGuards); err != nil {
			return err
		}
		// This fails while the shard's time may be stale, so that no call with a keep is refused by that.
		if r.keptUntil, err = x.keptUntil(r); err != nil {
			return err
		}
	}
	if ruling.Remnant != (ids.Remnant{}) {
		if err := x.checkWritable(r); err != nil {
			return err
		}
		x.addRemnant(r, ruling.Remnant)
	}
	switch err := refusalIn(ruling); {
	case ruling.Answer == ids.Wait:
		x.overlay.checkWanted = true
		return err
	case err != nil:
		return err
	case ruling.Answer == ids.Replay:
		x.reply = append(x.reply[:0], record.OutcomeIn(verdict)...)
		x.reply[0] |= wire.ReplayBit
		return nil
	case ruling.Answer == ids.NoOutcome:
		x.reply = (&wire.Outcome{Status: wire.Conflict, Reason: wire.ReasonNoOutcome}).Append(x.reply[:0])
		return nil
	}
	return x.runFirst(r, ruling.Answer)
}

// runFirst is for the answers that give an ID its outcome.
func (x *callExecution) runFirst(r *request, answer ids.Answer) error {
	switch err := x.checkWritable(r); {
	case err != nil:
		return err
	case answer == ids.Expire:
		// As a resolve's, the outcome counts for any body.
		r.Kind = wire.KindResolve
		x.record(r, &txn.Result{Outcome: wire.Outcome{Status: wire.TooOld}})
		return nil
	case answer == ids.Cancel, answer == ids.Stop:
		outcome := wire.Outcome{Status: wire.Refused, Reason: wire.ReasonCancelled}
		if answer == ids.Stop && len(r.Name) == 0 {
			// A named ID has this in its stamp.
			outcome = wire.Outcome{Status: wire.TooOld}
		}
		if x.record(r, &txn.Result{Outcome: outcome}); answer == ids.Stop {
			x.reply = append(x.reply[:0], errUnsure...)
		}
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
	if x.latches.wouldChange(&x.view, result) {
		return errLatched
	}
	// A move makes an entry that is larger than its request.
	if err := x.view.call.reserve(&x.env.Ledger.Reads, result.Size-len(x.view.call.Request)); err != nil {
		return err
	}
	if moved != nil {
		x.decide(r, moved)
	}
	x.expireWritten(r.Partition, x.record(r, result))
	return nil
}

func (x *callExecution) isPastWindow(r *request) bool {
	return len(r.Name) == 0 && ids.Millis(r.Expiring.Millis()) < x.overlay.Meta.Horizon.Edge
}

// checkWritable returns why the shard may record nothing of a request now, or nil.
func (x *callExecution) checkWritable(r *request) error {
	switch {
	case x.overlay.Meta.Origin.Frozen:
		return restriction(cluster.Frozen)
	case x.now.Shortage.bars(r):
		return x.shortage()
	}
	return nil
}

// commit runs a request's guards and operations. moved is set if it spans and applies.
func (x *callExecution) commit(r *request) (result *txn.Result, moved [][]byte, err error) {
	if r.Spans {
		return x.commitWhole(r)
	}
	if err = x.awaitHolds(r); err == nil {
		result, err = x.executor.Commit(&x.view, r.ops[:r.guards], r.ops[r.guards:], x.nextVersion())
	}
	return result, nil, x.view.orSpoiled(err)
}

// record makes an outcome final, and returns its changes.
func (x *callExecution) record(r *request, result *txn.Result) []record.Change {
	x.start()
	space, name := r.id()
	x.reply = record.AppendFullVerdict(x.reply[:0], &r.Request, r.all, &result.Outcome, x.stampFor(r))
	id := ids.Record{Partition: r.Partition, ID: name, Named: space == record.SpaceNamed, Verdict: x.reply}
	var version wire.Version
	// A named ID's row may follow a deleted one, and rows are ordered by their versions.
	// Only a version shows an archive that it has missed a record while the feed was off.
	if result.Outcome.Status == wire.Applied || x.overlay.Meta.Feed.Used() || id.Named {
		version = x.nextVersion()
	}
	x.payload = x.header.AppendCommit(x.payload, &id, result, version)
	changes := x.takeIn(version)
	if r.keptUntil != 0 {
		x.keepID(r, id.Verdict)
	}
	x.reply = append(x.reply[:0], record.OutcomeIn(x.reply)...)
	x.names += len(r.Partition) * len(result.Writes)
	if !id.Named {
		x.overlay.ticker.Accept(ids.TimeOf(name))
	}
	return changes
}

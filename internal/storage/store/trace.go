package store

import (
	"bytes"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn"
)

// A forced recovery can lose a commit's ID with its home's part, while the guests keep theirs. Such a commit must not run again.
//
// So each guest keeps a trace of the ID among its own. A home asks for a part only if it has no outcome for the ID.
// So it has lost the use of any trace that has not ended, unless it tells of an erasure. No shard need know of the recovery.
// A call with other guests, or none, is stopped by the home once the traces have come there: see loss.go.
// There a trace is a row like any other, so moves, backups, standbys, copies and exports carry it. An expiring ID gets a marker.

var splitByLoss = tooOld(ids.SplitByLossMessage)

// leaveTrace goes with a settlement. The trace outlasts every call that begins before the ID's end.
func (x *callExecution) leaveTrace(held *cross.Hold) {
	if !held.Changes() {
		return
	}
	x.trace = request{Request: record.TraceOf(held.Partition, held.Label)}
	switch trace := &x.trace; {
	case len(trace.Name) > 0:
		x.log(&record.NamedID{Partition: trace.Partition, Name: trace.Name, Verdict: record.NamedTrace(record.LifeIn(held))})
	case !x.isPastWindow(trace):
		x.record(trace, &txn.Result{Outcome: wire.Outcome{Status: wire.TooOld}})
		x.reply = x.reply[:0]
	}
	x.trace = request{}
}

// checkTrace turns a part away if this guest has applied one of a call that the home has lost. Otherwise it returns the life of the part's own trace.
func (x *callExecution) checkTrace(r *request, m *cross.Message) (life cross.Life, err error) {
	if r.Kind == wire.KindRead {
		return life, nil
	}
	var row wire.Value
	switch trace := (request{Request: record.TraceOf(r.Partition, m.Label)}); {
	case len(trace.Name) > 0:
		if row, err = x.view.namedRow(trace.Name); err == nil {
			err = x.checkNamedTrace(r, m, &row)
		}
	case x.isPastWindow(&trace):
		err = tooOld("the request ID has expired in one of the commit's other partitions")
	default:
		err = x.checkExpiringTrace(&trace)
	}
	// A lost home's Commit may still be on its way to a hold, which has no trace until then.
	if err == nil && x.overlay.oldHolds.HasEarlier(x.head, m, x.now.Mono) {
		err = errHeld
	}
	return record.LifeOf(&r.Request, m.Time, &row), err
}

func (x *callExecution) checkNamedTrace(r *request, m *cross.Message, row *wire.Value) error {
	call, state := r.asCall(), x.shardState()
	if record.TraceIn(row).Bars(&call, call.PastTold(ids.Millis(m.Past.Erased), m.Past.JustEnded, ids.Millis(m.Time))) {
		return splitByLoss
	} else if call.Dated && call.Began < state.Forgotten() {
		// Its trace may have gone, and a home with older rows would not know that.
		return refusalIn(ids.Ruling{Answer: ids.Repeat, Offer: max(ids.Millis(m.Time), state.Forgotten())})
	}
	return nil
}

func (x *callExecution) checkExpiringTrace(trace *request) error {
	verdict, err := x.view.verdict(trace.id())
	if bytes.HasPrefix(verdict, record.TraceVerdict) {
		return splitByLoss
	} else if err != nil || verdict != nil {
		return err
	}
	copied, err := x.hasMarker(trace, false)
	if copied {
		return errCopied
	}
	return err
}

// readTrace answers a wire.KindReadTrace.
func (x *callExecution) readTrace(r *request) error {
	row, err := x.view.namedRow(r.Name)
	x.reply = record.TraceAnswer(&row, x.shardTime()).Append(x.reply[:0])
	return err
}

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

// SplitByLoss is the message of a guest whose trace bars a call.
const SplitByLoss = "another partition has its part of this ID's commit, but the home has no outcome: it was left out of an import or a copy, or lost in a recovery, after which `catena half-applied` names such commits; if its name has only just ended, a new call can use that in a minute"

var splitByLoss = tooOld(SplitByLoss)

// leaveTrace goes with a settlement. The trace outlasts every call that begins before the ID's end.
func (x *callExecution) leaveTrace(held *cross.Hold) {
	if !held.Changes() {
		return
	}
	switch trace := (request{Request: record.TraceOf(held.Partition, held.Label)}); {
	case len(trace.Name) > 0:
		x.log(&record.NamedID{Partition: trace.Partition, Name: trace.Name, Verdict: record.NamedTrace(record.LifeIn(held))})
	case !x.isPastWindow(&trace):
		x.record(&trace, &txn.Result{Outcome: wire.Outcome{Status: wire.TooOld}})
		x.reply = x.reply[:0]
	}
}

// checkTrace turns a part away if this guest has applied one of a call that the home has lost.
func (x *callExecution) checkTrace(r *request, m *cross.Message) error {
	if r.Kind == wire.KindRead {
		return nil
	}
	trace := request{Request: record.TraceOf(r.Partition, m.Label)}
	if x.isPastWindow(&trace) {
		return declined((&wire.Outcome{Status: wire.TooOld, Message: "the request ID has expired in one of the commit's other partitions"}).Append(nil))
	}
	verdict, err := x.view.verdict(trace.id())
	if err == nil && verdict == nil {
		var copied bool
		if copied, err = x.hasMarker(&trace, false); copied {
			err = errCopied
		}
	}
	if err != nil {
		return err
	}
	call := r.asCall()
	past := call.PastTold(ids.Millis(m.Past.Erased), m.Past.JustEnded, ids.Millis(m.Time))
	if bytes.HasPrefix(verdict, record.TraceVerdict) && (!call.Named || record.TraceIn(&wire.Value{Bytes: verdict}).Bars(&call, past)) {
		return splitByLoss
	}
	// A lost home's Commit may still be on its way to a hold, which has no trace until then.
	if x.overlay.oldHolds.HasEarlier(x.head, m, x.now.Mono) {
		return errHeld
	}
	return nil
}

package store

import (
	"errors"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// ids.Judge decides what becomes of a call. This file reads what it needs, and words its refusals.
// Each row that stateOf reads must be among those of wantID, or the call is parked for ever.

var (
	errTooOld     = errors.New("the request ID has expired")
	errIDReused   = errors.New("the request ID was used for a different request")
	errOutOfSight = errors.New("the outcome of this ID needs a certificate that may read every partition of its commit")
	errClockAhead = errors.New("the time in the request ID is more than a minute ahead of the server's clock")
	errUnsure     = tooOld(ids.UnsureMessage)
	errCopied     = tooOld(ids.HasMarkerMessage)
)

var refusals = [...]error{
	ids.Expired:        errTooOld,
	ids.Repeat:         tooOld("this call may be from before its ID last ended, or was forgotten or resolved"),
	ids.Ahead:          errClockAhead,
	ids.NeedsBeginning: tooOld(ids.NeedsBeginningMessage),
	ids.OtherBody:      errIDReused,
	ids.Hidden:         errOutOfSight,
	ids.Undone:         tooOld(ids.UndoneMessage),
	ids.Copied:         errCopied,
	ids.MayBeLost:      tooOld(ids.MayBeLostMessage),
	ids.Unsure:         errUnsure,
	ids.Wait:           errCallUnchecked,
}

func tooOld(message string) declined {
	return (&wire.Outcome{Status: wire.TooOld, Message: message}).Append(nil)
}

// refusalIn returns nil unless the ruling is one.
func refusalIn(ruling ids.Ruling) error {
	refusal := refusals[ruling.Answer]
	if ruling.Offer == 0 {
		return refusal
	} else if ruling.Answer == ids.Ahead {
		refusal = declined((&wire.Outcome{
			Status: wire.Invalid, Reason: wire.ReasonClockAhead, Message: "the call began more than a minute ahead of the cluster's clocks",
		}).Append(nil))
	}
	return declined(wire.AppendBeginAt(appendFailure(nil, refusal), int64(ruling.Offer)))
}

func (r *request) asCall() ids.Call { return ids.CallOf(&r.Request) }

// shardState has nothing of any one ID.
func (x *callExecution) shardState() ids.State {
	m := &x.overlay.Meta
	return ids.State{
		Time: x.shardTime(), Clock: x.clock, Edge: m.Horizon.Edge, Window: ids.Millis(x.now.Window.Milliseconds()),
		Earliest: m.EarliestAt(x.header.Level), Frozen: m.Origin.Frozen, Unchecked: x.uncheckedBefore(m), Unsure: m.Unsure(),
	}
}

// stateOf fills in s, and returns the ID's verdict or nil. It leaves the name's remnant in r.
func (x *callExecution) stateOf(r *request, c *ids.Call, s *ids.State) (verdict []byte, err error) {
	*s = x.shardState()
	var row wire.Value
	switch {
	case c.Named:
		if err = x.expireID(r); err == nil {
			row, err = x.view.namedRow(r.Name)
		}
		// The end of a row can move the shard's times.
		s.Time, s.Earliest = x.shardTime(), max(s.Earliest, x.overlay.Meta.Earliest)
	case x.isPastWindow(r):
		return nil, nil
	default:
		if row.Bytes, err = x.view.verdict(r.id()); err == nil && !record.IsApplied(row.Bytes) {
			s.Marker, err = x.hasMarker(r, row.Bytes != nil)
		}
	}
	if s.Recorded = row.Bytes != nil; err == nil && s.Recorded {
		s.Outcome, err = x.outcomeOf(r, &row)
	}
	if err == nil && c.Named && (!s.Recorded || c.BeginsAfter(s.Outcome.End) || s.Outcome.Stamp.Fence.Gone != 0) {
		err = x.readRemnant(r)
		s.Remnant = r.remnant
	}
	if err == nil && c.Named && (!s.Recorded || s.Outcome.Refused) && c.ReliesOnGuests() {
		var trace wire.Value
		trace, err = x.view.namedRow(record.HomeTraceName(r.Partition, r.Name))
		s.Trace = record.TraceIn(&trace)
	}
	return row.Bytes, err
}

func (x *callExecution) outcomeOf(r *request, row *wire.Value) (o ids.Outcome, err error) {
	verdict := row.Bytes
	if o.End, o.TooOld = ids.Millis(row.Deadline), wire.Status(record.OutcomeIn(verdict)[0]) == wire.TooOld; o.TooOld {
		return o, nil
	}
	guests := record.GuestsIn(verdict)
	o.Refused = wire.Status(record.OutcomeIn(verdict)[0]) == wire.Refused
	o.Stamp, o.OtherBody, o.Hidden = record.StampIn(verdict), !record.Answers(verdict, &r.Request), guests != nil && !x.view.call.maySee(r, guests)
	if r.mayBeUndone(&x.overlay.Meta, verdict) {
		o.Undone, err = x.hasTombstone(r)
	}
	return o, err
}

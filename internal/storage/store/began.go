package store

import (
	"cmp"

	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
)

// A named ID's row can end or be forgotten while an attempt of its call is on its way. All attempts of a call have the same
// Began, and one that finds no row runs only if that lies in a span which never moves back. A row goes only once the span
// has left its call behind, or else leaves a mark until then. Both follow from the shard's state alone, so no clock can let a call run twice.

// newEarliest is the record of a time before which the calls of all forgotten IDs began.
type newEarliest struct{ at ids.Millis }

func (*newEarliest) kind() recordKind               { return kindEarliest }
func (n *newEarliest) append(payload []byte) []byte { return appendUvarints(payload, uint64(n.at)) }
func (n *newEarliest) decode(body *wire.Decoder)    { n.at = decodeMillis(body) }
func (n *newEarliest) apply(r *entryReader)         { r.meta.raiseEarliest(n.at) }

// mostAhead is how far a call's beginning may be past the shard's time.
var mostAhead = ids.Millis(ids.MaxAhead.Milliseconds())

// raiseEarliest keeps the span from being empty, even while the shard's time stands still.
func (m *meta) raiseEarliest(to ids.Millis) {
	m.earliest, m.time = max(m.earliest, to), max(m.time, to-mostAhead)
}

// shardTime is one that a request can have, even before the head has heard from the service.
func (x *execution) shardTime() ids.Millis {
	return max(x.header.time, x.overlay.meta.time, ids.Millis(wire.MinDeadline))
}

// checkBegan is for a request whose named ID has no row.
func (x *execution) checkBegan(r *request) error {
	if x.header.level == release.Level0 {
		return nil
	}
	began, time, earliest := ids.Millis(r.Began), x.shardTime(), x.overlay.meta.earliest
	o := wire.Outcome{Status: wire.TooOld}
	switch {
	case began == 0:
		return x.checkMark(r)
	case r.Keep != 0 && began+ids.Millis(max(r.Keep, wire.LeastKeep)) < time:
	case began < min(earliest, time-markLife):
		o.Message = "the call began over an hour ago, and an operator has forgotten IDs of this shard since"
	case began > time+mostAhead:
		o = wire.Outcome{Status: wire.Invalid, Reason: wire.ReasonClockAhead, Message: "the call began more than a minute ahead of the cluster's clocks"}
	default:
		return x.checkMark(r)
	}
	return declined(wire.AppendBeginAt(o.Append(nil), int64(max(time, min(earliest, time+mostAhead)))))
}

func (x *execution) checkMark(r *request) error {
	began := r.beganFrom(x.shardTime())
	if began >= x.overlay.meta.earliest {
		return nil
	}
	var mark wire.Value
	if err := x.view.get(new(x.view.partition.Key(spaceNamed, r.markName())), true, &mark); err != nil || !IsMark(&mark) || began >= earliestIn(&mark) {
		return err
	}
	o := wire.Outcome{Status: wire.TooOld, Message: "an operator has forgotten IDs within the last hour, and this is one of them"}
	if r.undated() {
		// With a time to begin at, whoever passes the attempt on would make a new call of it.
		o.Message += "; until that hour ends, a new call with it needs began_at_ms"
		return declined(o.Append(nil))
	}
	return declined(wire.AppendBeginAt(o.Append(nil), int64(max(x.shardTime(), earliestIn(&mark)))))
}

// leaveBehind moves the earliest time past every call that had an outcome at one of the shard's times, or now if that is zero.
func (x *execution) leaveBehind(listed ids.Millis) {
	if at := min(cmp.Or(listed, ids.Never), x.shardTime()) + mostAhead + 1; at > x.overlay.meta.earliest {
		x.logAs(&newEarliest{at}, 0)
	}
}

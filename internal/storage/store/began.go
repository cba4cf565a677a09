package store

import (
	"cmp"

	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
)

// A named ID's row can end or be forgotten while an attempt of its call is on its way. All attempts of a call have the same
// Began, and one that finds no row runs only if that lies in a span which never moves back. A row goes only once the span
// has left its call behind. The span follows from the shard's state alone, so no clock can let a call run twice.

// newEarliest is the record that turns away the calls which began before a time.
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
	// A plain resolve is a call of its own, and so is each attempt of release 0.5.0's client.
	if x.header.level == release.Level0 || r.Began == 0 && (r.Kind == wire.KindResolve || x.view.call.FromOldClient) {
		return nil
	}
	began, time, earliest := ids.Millis(r.Began), x.shardTime(), x.overlay.meta.earliest
	o := wire.Outcome{Status: wire.TooOld}
	switch {
	case r.Keep != 0 && began+ids.Millis(max(r.Keep, wire.LeastKeep)) < time:
	case began < earliest:
		o.Message = "an operator has forgotten IDs of this shard at about the time of the call"
	case began > time+mostAhead:
		o = wire.Outcome{Status: wire.Invalid, Reason: wire.ReasonClockAhead, Message: "the call began more than a minute ahead of the cluster's clocks"}
	default:
		return nil
	}
	return declined(wire.AppendBeginAt(o.Append(nil), int64(max(time, earliest))))
}

// leaveBehind moves the span past every call that had an outcome at one of the shard's times, or now if that is zero.
func (x *execution) leaveBehind(listed ids.Millis) {
	if at := min(cmp.Or(listed, ids.Never), x.shardTime()) + mostAhead + 1; at > x.overlay.meta.earliest {
		x.logAs(&newEarliest{at}, 0)
	}
}

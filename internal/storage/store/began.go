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

var beganAhead = wire.Outcome{Status: wire.Invalid, Reason: wire.ReasonClockAhead, Message: "the call began more than a minute ahead of the cluster's clocks"}

// raiseEarliest keeps the span from being empty, even while the shard's time stands still.
func (m *meta) raiseEarliest(to ids.Millis) {
	m.earliest, m.time = max(m.earliest, to), max(m.time, to-mostAhead)
}

// shardTime is one that a request can have, even before the head has heard from the service.
func (x *execution) shardTime() ids.Millis {
	return max(x.header.time, x.overlay.meta.time, ids.Millis(wire.MinDeadline))
}

func (r *request) undated() bool { return r.Undated || r.Began == 0 }

// isOver reports whether the call's own ID could have ended by a time.
func (r *request) isOver(at ids.Millis) bool {
	return r.Keep != 0 && ids.Millis(r.Began+max(r.Keep, wire.LeastKeep)) < at
}

// beganFrom returns the earliest time at which the call may have begun, as far as erasures can matter.
func (r *request) beganFrom(shardTime ids.Millis) ids.Millis {
	if r.undated() {
		return min(cmp.Or(ids.Millis(r.Began), shardTime), shardTime) - markLife
	}
	return ids.Millis(r.Began)
}

// oldestCall returns when a call must have begun for no erasure to have gone unnoticed, since marks end.
func (x *execution) oldestCall() ids.Millis {
	return min(x.overlay.meta.earliest, x.shardTime()-markLife)
}

// checkBegan is for a request whose named ID has no row. Where the mark has gone,
// the call's Keep turns it away if the ID had ended, and the shard's earliest time if it was erased.
func (x *execution) checkBegan(r *request) (err error) {
	if x.header.level == release.Level0 {
		return nil
	}
	if r.mark, err = x.markOf(r); err != nil {
		return err
	}
	if err := x.checkMark(r); err != nil && r.Kind == wire.KindResolve && r.undated() {
		if x.overlay.meta.lost.before != 0 {
			// A later use may be lost, whose traces a renewed mark would lift: see cancel.
			return nil
		}
		return cmp.Or(x.fenceResolved(r), err)
	} else if err != nil || r.Began == 0 {
		return err
	}
	began, time, earliest := ids.Millis(r.Began), x.shardTime(), x.overlay.meta.earliest
	o := wire.Outcome{Status: wire.TooOld}
	switch {
	case r.isOver(time):
	case began < x.oldestCall():
		o.Message = "the call began over an hour ago, and an operator has forgotten IDs of this shard since"
	case began > time+mostAhead:
		o = beganAhead
	default:
		return nil
	}
	return declined(wire.AppendBeginAt(o.Append(nil), int64(max(time, min(earliest, time+mostAhead)))))
}

// checkMark names a time to begin at only to a call that began after the ID had gone. Any other is a repeat, and would run as a new call.
func (x *execution) checkMark(r *request) error {
	m, began := r.mark, r.beganFrom(x.shardTime())
	o := wire.Outcome{Status: wire.TooOld, Message: "an operator has forgotten IDs, and this may be one of them"}
	switch ended := m.from != 0 && !m.isErasure(); {
	case ended && r.undated():
		o.Message = "the ID has had an outcome, and has ended; a new call with it needs began_at_ms"
	case m.until == ids.Never && r.undated():
		o.Message = "an operator has forgotten this ID, or undone its commit; a new call with it needs began_at_ms"
	case began >= m.from:
		return nil
	case ended && began < m.gone:
		o.Message = "the ID has had an outcome, and has ended or been resolved since this call began"
	case r.undated():
		o.Message += "; for an hour after that, a new call with it needs began_at_ms"
	case began >= m.gone:
		if ended {
			o.Message = "the ID has ended, and a call from this time may have had its outcome, or been resolved"
		}
		return declined(wire.AppendBeginAt(o.Append(nil), int64(max(x.shardTime(), m.from))))
	}
	return declined(o.Append(nil))
}

// leaveBehind raises the earliest time.
func (x *execution) leaveBehind(earliest ids.Millis) {
	if earliest > x.overlay.meta.earliest {
		x.logAs(&newEarliest{earliest}, 0)
	}
}

package store

import (
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/txn"
)

// A forced recovery can lose a commit's ID while its guests keep their parts. So for a call from before the recovery,
// a missing ID does not show that nothing was applied. Such a call gets neither a run nor a report of a cancellation.
// Only a commit within one partition runs again, since all its effects went with its ID.

// loss is the record of a time before which outcomes may have been lost.
type loss struct {
	before ids.Millis
	// era is that of the shard's own recovery. It is zero if the time has come with another shard's rows.
	era cluster.Era
}

func (*loss) kind() recordKind { return kindLoss }

func (l *loss) append(b []byte) []byte { return appendUvarints(b, uint64(l.before), uint64(l.era)) }

func (l *loss) decode(d *wire.Decoder) { *l = loss{decodeMillis(d), cluster.Era(d.Uvarint())} }

func (l *loss) apply(r *entryReader) {
	if r.meta.lost.before = max(r.meta.lost.before, l.before); l.era != 0 {
		r.meta.lost.era = l.era
	}
}

func (m *meta) appendLost(b []byte) []byte {
	if m.lost == (loss{}) {
		return b
	}
	return m.lost.append(b)
}

// MayBeLost is the message for a call that is too old to tell because of a loss.
const MayBeLost = "a forced recovery may have lost this ID's outcome, and this call will not run from now on; `catena half-applied` names the parts that were kept"

var errMayBeLost = declined((&wire.Outcome{Status: wire.TooOld, Message: MayBeLost}).Append(nil))

// noteLoss logs a loss that the service has told the head of, and reports whether that was news.
func (x *execution) noteLoss() bool {
	if x.now.LostIn == 0 || x.now.LostIn == x.overlay.meta.lost.era || x.header.level < release.Level2 {
		return false
	}
	now := x.shardTime()
	if x.now.Stamp.IsZero() {
		// The shard's time went back with its history, and nothing else has set it right yet.
		now = max(now, x.clock)
	}
	x.logAs(&loss{now, x.now.LostIn}, 0)
	return true
}

// inheritLoss goes with rows from another cluster.
func (x *execution) inheritLoss(before ids.Millis) {
	if before > x.overlay.meta.lost.before && x.header.level >= release.Level2 {
		x.logAs(&loss{before: before}, 0)
	}
}

// began is zero or the time of its arrival for a request that is undated.
func (r *request) began() ids.Millis {
	if len(r.Name) == 0 {
		return ids.Millis(r.Expiring.Millis())
	}
	return ids.Millis(r.Began)
}

// runsFrom returns when a call must have begun for no recovery to have lost a run of it whose effects remain.
// Any run of an update may have had guests.
func (m *meta) runsFrom(r *request) ids.Millis {
	if r.Spans || r.Kind == wire.KindUpdate {
		return m.lost.before
	}
	return 0
}

// cancelsFrom returns when a call must have begun, by any clock that a shard accepts, to be told that it never ran.
func (m *meta) cancelsFrom() ids.Millis {
	if m.lost.before == 0 {
		return 0
	}
	return m.lost.before + ids.MostAhead
}

// mayPrecede reports whether the call may have begun before a time, which is zero for none.
func (r *request) mayPrecede(at ids.Millis) bool {
	return at != 0 && (r.began() < at || len(r.Name) > 0 && r.undated())
}

// cancel is for a resolve whose ID has no outcome. It records one and leaves no mark, which would lift the guests' traces.
func (x *execution) cancel(r *request) {
	outcome, unsure := wire.Outcome{Status: wire.Refused, Reason: wire.ReasonCancelled}, r.mayPrecede(x.overlay.meta.cancelsFrom())
	if unsure && len(r.Name) == 0 {
		// A named ID has this in its stamp.
		outcome = wire.Outcome{Status: wire.TooOld}
	}
	if x.record(r, &txn.Result{Outcome: outcome}); unsure {
		x.reply = append(x.reply[:0], errMayBeLost...)
	}
}

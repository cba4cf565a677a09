package sim

import (
	"bytes"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// The model remembers every use of a name for good, and knows nothing of remnants. An ID goes only at its end or on an
// operator's word. No call from before that gets another outcome, and any later call whose clock is right does.

// caller is all that tells one call with a name from another. Those that do not say when they began have the zero value.
type caller struct{ began, keep int64 }

func callerOf(r *wire.Request) caller {
	if r.Undated {
		return caller{}
	}
	return caller{r.Began, r.Keep}
}

// use is the part of a verdict that only a named ID needs.
type use struct {
	// row is as the store has it, for an operator to name.
	row   wire.Value
	level release.Level
	// keptUntil is the least time at which the ID may end, if its call has a keep.
	keptUntil int64
	// told has the other calls that have had the outcome.
	told []caller
	// barredUntil is when a call must have begun not to be taken for a repeat, once the ID has gone.
	barredUntil int64
	// offersFrom is when a call that is barred must have begun to be sure of an offer.
	offersFrom int64
	// gone is set once the ID is no longer remembered. earlier is the use before, which has gone.
	gone    *departure
	earlier *verdict
}

// departure is the end or the erasure of an ID.
type departure struct {
	// A call that began before at is a repeat.
	at int64
}

// isRepeat reports whether a call is from before the departure of this use, or of an earlier one. v may be nil.
func (v *verdict) isRepeat(c caller) bool {
	for ; v != nil; v = v.earlier {
		made, dated := c == callerOf(v.call), c != caller{}
		sameCall := func(other caller) bool { return other.began == c.began }
		if g := v.gone; g != nil && (made && dated || sameCall(callerOf(v.call)) || dated && (c.began < g.at || slices.ContainsFunc(v.told, sameCall))) {
			return true
		}
	}
	return false
}

// mayAnswerRepeat reports whether a call from before an earlier departure may get the outcome of this use.
// A plain resolve asks for just that.
func (v *verdict) mayAnswerRepeat(r *wire.Request) bool {
	return callerOf(r) == caller{} && r.Kind == wire.KindResolve
}

// mayTurnAway reports whether a call's time lets a shard say that it cannot tell, with or without an offer.
func (d *database) mayTurnAway(last *verdict, r *wire.Request, now *store.Now, offered bool) bool {
	c := callerOf(r)
	if last != nil && last.gone == nil && c == callerOf(last.call) {
		return false
	}
	for v := last; v != nil; v = v.earlier {
		if c.began < v.offersFrom || offered && c.began < v.barredUntil {
			return true
		}
	}
	over := c.keep != 0 && c.began+max(c.keep, wire.LeastKeep) < d.latestClock()
	forgotten := c.began < min(d.latestFence, d.latestClock()-time.Hour.Milliseconds())
	// A call from exactly the limit may wait only beside an outcome, which an erasure in this millisecond would take from it.
	limit := surely(now) + ids.MaxAhead.Milliseconds()
	ahead := c.began > limit || c.began == limit && last != nil && last.gone == nil
	return offered && c != caller{} && (over || forgotten || ahead)
}

// waitsOutTrace reports whether a guest may refuse a name that has ended. Behind a gap it does so for a minute.
func (d *database) waitsOutTrace(last *verdict, r *wire.Request, got *wire.Outcome) bool {
	if d.unsureBefore == 0 || got.Message != ids.SplitByLossMessage || last == nil || last.gone == nil {
		return false
	}
	for v := last; v != nil; v = v.earlier {
		if v.call.Spans && v.outcome.Status == wire.Applied && v.row.Deadline != 0 && r.Began < int64(v.row.Deadline)+int64(ids.MostAhead) {
			return true
		}
	}
	return false
}

// noteUpgrade follows a head that is about to write its shard's first entry of level 3.
func (d *database) noteUpgrade(before *modelState, level release.Level) {
	if before.level < release.Level3 && level >= release.Level3 && before.time != 0 {
		d.latestFence = max(d.latestFence, int64(before.time+ids.MostAhead))
	}
}

// surely returns the time that has come by the head's clock and by the members'.
func surely(now *store.Now) int64 { return now.Wall.Add(-now.Doubt).UnixMilli() }

// checkName holds the outcome of a call with a named ID to the name's past. It reports whether that leaves the model nothing to run.
func (d *database) checkName(x *execution, a *attempt, now *store.Now, got *wire.Outcome, offered bool) bool {
	r, last, live := a.request, x.after.lastUse(a.id), x.after.verdict(a.id)
	cannotRecord := x.after.frozen || now.Shortage.State >= cluster.DiskFull
	var wrong string
	switch {
	case got.Status == wire.Retryable:
		pastEnd := live != nil && live.row.Deadline.Before(wire.Deadline(r.Began+1))
		if !cannotRecord || !pastEnd && !r.Kind.EditsID() {
			return false
		}
	case r.Kind == wire.KindForgetID:
		if live != nil && (got.Status != wire.Conflict || bytes.Equal(live.row.Bytes, r.Verdict.Bytes)) || live == nil && got.Status != wire.Applied {
			wrong = "was to forget the ID"
		}
	case got.Status == wire.TooOld || got.Reason == wire.ReasonClockAhead:
		if last.isRepeat(callerOf(r)) {
			d.counts[LateAttempts]++
		} else if !d.mayTurnAway(last, r, now, offered) && !d.waitsOutTrace(last, r, got) {
			wrong = "the call is in time"
		}
		if r.Kind == wire.KindResolve && callerOf(r) == (caller{}) && last != nil && live == nil {
			d.noteResolved(x, a.id)
		}
	case last.isRepeat(callerOf(r)) && r.Kind != wire.KindPeek && (live == nil || !live.mayAnswerRepeat(r)):
		wrong = "the call is from before its ID went"
	case live != nil && !cannotRecord && live.row.Deadline.Before(wire.Deadline(surely(now))):
		wrong = "its ID is past its end"
	default:
		return false
	}
	if wrong != "" {
		d.failf("%v gives request %d of shard %d, as the call %+v, the outcome %+v in %v, and %s", d.peer, a.id, d.shard.id, callerOf(r), *got, now.At, wrong)
	}
	return true
}

// noteTold follows a replay.
func (s *modelState) noteTold(id requestID, c caller) {
	if v := s.verdict(id); c != callerOf(v.call) && !slices.Contains(v.told, c) {
		next := *v
		next.told = append(slices.Clip(v.told), c)
		s.setVerdict(id, &next)
	}
}

// followNamedID follows the record that gives an ID its end, or deletes it. next is the call that is answered after it, or nil.
func (d *database) followNamedID(x *execution, now *store.Now, entry *record.Description, row *record.Row, next *attempt) {
	if len(row.Name) != nameSize {
		return
	}
	id := requestIDOf(row.Name)
	switch v := x.after.verdict(id); {
	case v == nil:
		d.failf("%v changes request %d of shard %d, which has no outcome", d.peer, id, d.shard.id)
	case row.Value.Kind != wire.Missing:
		v.row.Deadline = row.Value.Deadline
	case next != nil && next.id == id && next.request.Kind == wire.KindForgetID && bytes.Equal(v.row.Bytes, next.request.Verdict.Bytes):
		d.erase(x, entry, id)
		d.counts[ForgottenIDs]++
	case v.call.Keep == 0 || v.keptUntil > surely(now):
		d.failf("%v forgets request %d of shard %d at %d, which is kept for %d ms, until %d", d.peer, id, d.shard.id, surely(now), v.call.Keep, v.keptUntil)
	default:
		d.depart(x, entry, id, 0)
		d.counts[EndedIDs]++
	}
}

// erase may bar a name for as long as a clock can be ahead, and may move the shard's time on by a millisecond.
func (d *database) erase(x *execution, entry *record.Description, id requestID) {
	d.depart(x, entry, id, ids.MaxAhead)
	d.allowTime(int64(entry.Time) + 1)
}

func (d *database) depart(x *execution, entry *record.Description, id requestID, barred time.Duration) {
	v, at := *x.after.lastUse(id), int64(entry.Time)
	v.barredUntil = max(v.barredUntil, at+barred.Milliseconds()+1, d.latestBegan[d.shard.request(id)]+1)
	v.offersFrom, d.latestFence = max(v.offersFrom, at+1), max(d.latestFence, v.barredUntil)
	gone := departure{at - 1}
	if v.gone != nil {
		gone.at = v.gone.at
	} else if v.row.Deadline != 0 {
		gone.at = min(gone.at, int64(v.row.Deadline))
	}
	v.gone = &gone
	x.after.setVerdict(id, &v)
}

// noteResolved follows a plain resolve of a name that has gone. It may stop any call that has begun, whatever its clock.
func (d *database) noteResolved(x *execution, id requestID) {
	v := *x.after.lastUse(id)
	v.barredUntil = max(v.barredUntil, d.latestClock()+ids.MaxAhead.Milliseconds()+1)
	v.offersFrom = v.barredUntil
	x.after.setVerdict(id, &v)
}

package store

import (
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
)

// stamp is what the verdict of a named ID says about this use of the name: which calls are from before it, and for how long its own may come.
// Only heads of level 2 write one. The zero value stands for any other verdict, whose attempts may come at any time.
type stamp struct {
	// made is the shard's time of the outcome.
	made ids.Millis
	// after is a time by which the name's previous use had gone, unless that ended and has lost its mark.
	after ids.Millis
	keep  ids.Millis
	// dated says that the call told when it began, and afterUndated that an earlier one with the name may not have.
	dated, afterUndated bool
	// sureFrom is for a cancellation after a loss. It is true only of the calls that began from then on, and so for ids.Never of none.
	sureFrom ids.Millis
}

// stampFor returns the encoded stamp of a request that has passed checkBegan, or nil.
func (x *execution) stampFor(r *request) []byte {
	if len(r.Name) == 0 || x.header.level < release.Level2 {
		return nil
	}
	after := max(r.mark.gone, x.oldestCall(), x.overlay.meta.runsFrom(r))
	b := appendUvarints(make([]byte, 0, 32), uint64(x.shardTime()), uint64(after), uint64(r.Keep))
	b = wire.AppendBool(wire.AppendBool(b, !r.undated()), r.mark.until == ids.Never)
	if r.Kind != wire.KindResolve {
		return b
	}
	sureFrom := x.overlay.meta.cancelsFrom()
	if r.mayPrecede(sureFrom) {
		sureFrom = ids.Never
	}
	return appendUnlessZero(b, uint64(sureFrom))
}

func stampIn(verdict []byte) stamp {
	_, encoded := listIn(verdict)
	d := wire.NewDecoder(encoded)
	s := stamp{decodeMillis(&d), decodeMillis(&d), decodeMillis(&d), d.Bool(), d.Bool(), 0}
	if d.More() {
		s.sureFrom = decodeMillis(&d)
	}
	if d.Err() != nil || s.keep > ids.Millis(wire.MaxDeadline) {
		return stamp{}
	}
	return s
}

// needsMarkForGood reports whether a call with this name may have attempts that do not tell their age.
func (s stamp) needsMarkForGood() bool { return !s.dated || s.afterUndated }

// checkStamp keeps an outcome from a call that was too old to run when that was recorded. Such a call may have had one of its own.
func (x *execution) checkStamp(r *request, s stamp) error {
	o := wire.Outcome{Status: wire.TooOld, Message: "the ID's outcome is that of a later call"}
	switch began := ids.Millis(r.Began); {
	case r.mayPrecede(s.sureFrom):
		return errMayBeLost
	case r.Kind == wire.KindPeek:
	case r.undated():
		if s.afterUndated && r.Kind != wire.KindResolve {
			o.Message = "the ID has been used more than once, so a call with it needs began_at_ms"
			return declined(o.Append(nil))
		}
	case began < s.after:
		return declined(o.Append(nil))
	case r.isOver(s.made):
		return declined(wire.AppendBeginAt(o.Append(nil), int64(x.shardTime())))
	}
	return nil
}

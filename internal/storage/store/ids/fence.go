package ids

import "time"

// RemnantLife is the least time for which a remnant outlasts the beginning of the last call that it turns away.
const RemnantLife = Millis(time.Hour / time.Millisecond)

// MostAhead is how far a call's beginning may be past the shard's time.
const MostAhead = Millis(MaxAhead / time.Millisecond)

// Fence says which calls may belong to the earlier uses of a name. A name has one: that of
// its outcome's Stamp, or else that of its Remnant. The zero value turns nothing away.
type Fence struct {
	// Gone is when the last use went. A call that began earlier is a repeat.
	Gone Millis
	// From is when a call must have begun to pass. One that began between the two may be a repeat from a clock that is ahead.
	From Millis
}

// Passes returns the first beginning that the fence does not turn away.
func (f Fence) Passes() Millis { return max(f.Gone, f.From) }

// Remnant is the fence of a name that has no outcome, as its row keeps it.
type Remnant struct {
	Fence
	// Until is the row's deadline, or Never. Once the row goes, the shard's earliest call stands for it.
	Until Millis
	// Erased is past the beginning of the last use whose traces must no longer count, although they have not ended. It is zero
	// unless the remnant is for good. It comes only from that use's own outcome, so it says nothing of a later use that is lost.
	Erased Millis
}

// Erasure returns the remnant of an ID that was erased when no call could have begun at from.
func Erasure(from Millis) Remnant {
	return Remnant{Fence: Fence{from - MostAhead - 1, from}, Until: from + RemnantLife}
}

// IsErasure reports whether m has the fence of one.
func (m Remnant) IsErasure() bool { return m.Fence == Erasure(m.From).Fence }

// Join returns the remnant that turns away the calls of both.
func (m Remnant) Join(other Remnant) Remnant {
	return Remnant{Fence{max(m.Gone, other.Gone), max(m.From, other.From)}, max(m.Until, other.Until), max(m.Erased, other.Erased)}
}

// Stamp is what the outcome of a named ID says about this use of the name. The zero value
// stands for an outcome from below level 2, whose attempts may come at any time.
type Stamp struct {
	// Made is the shard's time of the outcome, and Fence what the name had then.
	Made  Millis
	Fence Fence
	Keep  Millis
	// Dated says that the call told when it began, and AfterUndated that an earlier one with the name may not have.
	Dated, AfterUndated bool
	// TracesEnd is set for an undated call with guests and a keep, once no guest can run release 0.8.0: see LegacyErasure.
	TracesEnd bool
	// SureFrom is for a cancellation in a shard that is unsure after a loss. It is true only of the calls that began from then on, and so for Never of none.
	SureFrom Millis
}

// RemnantAtEnd returns what the use leaves when it ends. An attempt that does not tell its age could always run, so then that is for good.
func (s Stamp) RemnantAtEnd(end Millis) Remnant {
	if s.NeedsRemnantForGood() {
		return Remnant{Fence: Fence{end, end}, Until: Never}
	}
	return Remnant{Fence: Fence{end, end}, Until: end + max(s.Keep, RemnantLife)}
}

// RemnantAtErasure returns what the use leaves when an operator erases it, at a time, behind the fence of an Erasure.
// Its ID may have had an end, and have been past that.
//
// An outcome without a stamp has no time, so it erases no trace. That could be of a later use, which the home lacks.
func (s Stamp) RemnantAtErasure(m Remnant, traced bool, end, now Millis) Remnant {
	if traced || s.NeedsRemnantForGood() {
		m.Until = Never
	}
	// An undated use may have left traces without an end under release 0.8.0. Erasing any later one frees the name.
	if (traced || s.AfterUndated) && s.Made != 0 {
		m.Erased = min(s.Made+MostAhead+1, m.From)
	}
	if end != 0 && end <= now {
		m.Erased = min(m.Erased, end)
	}
	return m
}

// NeedsRemnantForGood reports whether a call with this name may have attempts that do not tell their age.
func (s Stamp) NeedsRemnantForGood() bool { return !s.Dated || s.AfterUndated }

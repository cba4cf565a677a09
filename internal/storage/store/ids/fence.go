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
	// The home knows what became of every use whose call began earlier. So it is before Gone where an end was put off, since
	// older rows may have come back in that time, and a later use may have been lost.
	From Millis
}

// Passes returns the first beginning that the fence does not turn away.
func (f Fence) Passes() Millis { return max(f.Gone, f.From) }

// Remnant is the fence of a name that has no outcome, as its row keeps it.
type Remnant struct {
	Fence
	// Until is the row's deadline, or Never. Once the row goes, the shard's earliest call stands for it.
	Until Millis
}

// Erasure returns the remnant of an ID that was erased when no call could have begun at from.
func Erasure(from Millis) Remnant {
	return Remnant{Fence{from - MostAhead - 1, from}, from + RemnantLife}
}

// IsErasure reports whether m has the fence of one.
func (m Remnant) IsErasure() bool { return m.Fence == Erasure(m.From).Fence }

// Join returns the remnant that turns away the calls of both.
func (m Remnant) Join(other Remnant) Remnant {
	return Remnant{Fence{max(m.Gone, other.Gone), max(m.From, other.From)}, max(m.Until, other.Until)}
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
	// SureFrom is for a cancellation in a shard that is unsure after a loss. It is true only of the calls that began from then on, and so for Never of none.
	SureFrom Millis
}

// RemnantAtEnd returns what the use leaves when it ends, which was due at a time. An attempt that does not tell its age could always run, so then that is for good.
func (s Stamp) RemnantAtEnd(due, end Millis) Remnant {
	if s.NeedsRemnantForGood() {
		return Remnant{Fence{end, due}, Never}
	}
	return Remnant{Fence{end, due}, end + max(s.Keep, RemnantLife)}
}

// NeedsRemnantForGood reports whether a call with this name may have attempts that do not tell their age.
func (s Stamp) NeedsRemnantForGood() bool { return !s.Dated || s.AfterUndated }

package ids

import "example.com/catena/internal/base/protocol/wire"

// An ID can end or be forgotten while an attempt of its call is on its way. All attempts of a call have the same
// beginning, and one that finds no outcome runs only if that is past the name's fence, which never moves back.
// That follows from the shard's state alone, so neither a clock nor the keep that a repeat asks for can let a call run twice.

// Call is what matters of a commit, an update, a resolve or a peek.
type Call struct {
	Kind         wire.Kind
	Named, Spans bool
	// Began is the time in an expiring ID. With a name it counts only if the call is Dated.
	Began Millis
	Dated bool
	// Keep is for how long the call asks its name to be kept, or zero for good.
	Keep Millis
}

// CallOf returns that of a request.
func CallOf(r *wire.Request) Call {
	if len(r.Name) == 0 {
		return Call{Kind: r.Kind, Spans: r.Spans, Began: Millis(r.Expiring.Millis())}
	}
	return Call{Kind: r.Kind, Named: true, Spans: r.Spans, Began: Millis(r.Began), Dated: !IsUndated(r), Keep: Millis(r.Keep)}
}

// IsUndated reports whether a request does not say when its call began.
func IsUndated(r *wire.Request) bool { return r.Undated || r.Began == 0 }

// State is what a shard has that bears on one ID, after it has logged any end that is due.
type State struct {
	// Time is the shard's, and Clock that of the head alone.
	Time, Clock Millis
	// Edge is the oldest time of an expiring ID that is remembered, and Window for how long they should be.
	Edge, Window Millis
	// Earliest is past the fence of every remnant that the shard has dropped, or has been given with an end.
	Earliest Millis
	Frozen   bool
	// Unchecked is the time of a forced recovery after which the shard has yet to learn what its guests have applied, or zero.
	Unchecked Millis
	// Unsure is the time of one after which it could not learn all of that, or zero.
	Unsure Millis

	// Recorded says that the ID has an Outcome.
	Recorded bool
	Outcome  Outcome
	// Remnant is the name's. Beside an outcome it is needed only for a call that BeginsAfter its end, or if the name had an earlier use.
	Remnant Remnant
	// Marker says that an expiring ID had an outcome, or had expired, where its partition's rows have come from.
	// Beside an outcome it says that this is a refusal, and that those rows may have the commit.
	Marker bool
	// Trace is what a guest has told of the name. It is needed only for a call that ReliesOnGuests, and finds no outcome or a refusal.
	Trace Trace
}

// Outcome is what matters of the one that an ID has.
type Outcome struct {
	Stamp Stamp
	// End is zero for an ID that is kept for good, and for an expiring one.
	End Millis
	// TooOld and Refused say that this is the outcome.
	TooOld, Refused bool
	// OtherBody says that it is that of another request, and Hidden that the caller may not read all its partitions.
	OtherBody, Hidden bool
	// Undone says that the restore of its partition has left a tombstone. When that ends, Edge passes the ID.
	Undone bool
}

// Answer is what a shard does with a call.
type Answer byte

// The first four record an outcome. From Expired on, the call is refused.
const (
	// Run evaluates the call.
	Run Answer = iota
	// Cancel records that no call with the ID runs.
	Cancel
	// Stop does too, for a call that may have run before a loss. The answer is that of Unsure.
	Stop
	// Expire records that the ID is too old. Only this head's clock says so, and a head whose clock differs would run it.
	Expire
	// Replay gives the outcome that the ID has.
	Replay
	// NoOutcome tells a peek that there is none so far.
	NoOutcome

	// Expired is for an expiring ID that is past its window.
	Expired
	// Repeat is for a call that is behind its name's fence, or older than its own keep.
	Repeat
	// Ahead is for a call that began over MostAhead past the shard's clocks.
	Ahead
	// NeedsBeginning is for an undated call whose name has had another use, or may have had one in the last hour.
	NeedsBeginning
	// OtherBody, Hidden and Undone are as in Outcome, and Copied is for an ID with a marker.
	OtherBody
	Hidden
	Undone
	Copied
	// MayBeLost is for a call whose outcome a forced recovery may have lost, as a trace shows. With Unsure only its beginning does.
	MayBeLost
	Unsure
	// Wait is for a call that may be repeated, and is judged once the shard is checked.
	Wait
)

// Ruling is all that follows for a call.
type Ruling struct {
	Answer Answer
	// Offer is a beginning with which a call that is refused could pass, or zero. Only one that has sent no other attempt may take it, and only once.
	Offer Millis
	// Remnant must be joined with the name's before the answer leaves, unless it is zero.
	Remnant Remnant
}

// Judge is the one place that decides whether a call runs, replays or is refused.
func Judge(c *Call, s *State) Ruling {
	switch {
	case !c.Named && c.Began < s.Edge:
		return Ruling{Answer: Expired}
	case s.Marker:
		return Ruling{Answer: Copied}
	case s.Recorded:
		return judgeRepeat(c, s)
	case c.Kind == wire.KindPeek:
		return Ruling{Answer: NoOutcome}
	case !c.ReliesOnGuests():
	// An expiring ID tells that its call is new, so a check that takes long stops none.
	case s.Unchecked != 0 && (c.Named || min(c.Began, s.Time) <= s.Unchecked+MostAhead):
		return Ruling{Answer: Wait}
	case s.Trace.Bars(c, Past{Erased: s.Remnant.Erased}):
		return Ruling{Answer: MayBeLost}
	case c.Kind != wire.KindResolve && c.Began != 0 && c.Began < s.Unsure:
		return Ruling{Answer: Unsure}
	}
	switch ruling := judgeBeginning(c, s); {
	case ruling.Remnant != Remnant{} && s.Remnant.From < s.CancelsFrom():
		// A head of release 0.7.0 would take the remnant to say that the home knows of every earlier use.
		return Ruling{Answer: Stop}
	case ruling.Answer != Run:
		return ruling
	case !c.Named && c.Began < s.Clock-s.Window:
		return Ruling{Answer: Expire}
	// An update's lost run may have had other guests, so no trace would stop this one.
	case c.Kind == wire.KindUpdate && c.Dated && c.MayPrecede(s.CancelsFrom()):
		return Ruling{Answer: Unsure, Offer: max(s.CancelsFrom(), s.Time)}
	case c.Kind == wire.KindUpdate && c.Named && !c.Dated && s.Unsure != 0 && min(s.Time, s.Clock) < s.Unsure+RemnantLife:
		return Ruling{Answer: NeedsBeginning}
	case c.Kind == wire.KindResolve && c.MayPrecede(s.CancelsFrom()):
		return Ruling{Answer: Stop}
	case c.Kind == wire.KindResolve:
		return Ruling{Answer: Cancel}
	}
	return Ruling{Answer: Run}
}

// judgeBeginning is for an ID without an outcome.
func judgeBeginning(c *Call, s *State) Ruling {
	switch {
	case !c.Named && c.Began > s.Clock+MostAhead:
		return Ruling{Answer: Ahead}
	case !c.Named:
	case c.Dated:
		return s.Fence().judge(c, s.Time, s.Time)
	case s.Remnant.Until <= s.Time:
	case c.Kind != wire.KindResolve:
		return Ruling{Answer: NeedsBeginning}
	default:
		// The resolve may be about the use that has gone, so it can report no cancellation. Or it may be about a call that is
		// on its way, which it stops for good.
		return Ruling{Answer: NeedsBeginning, Remnant: s.remnantOfAllBegun()}
	}
	return Ruling{Answer: Run}
}

// judgeRepeat keeps an outcome from a call that could not have run when that was recorded. Such a call may have had one of its own.
func judgeRepeat(c *Call, s *State) (ruling Ruling) {
	o := &s.Outcome
	fence := o.Stamp.Fence
	if fence.Gone != 0 && fence.Gone == s.Remnant.Gone && fence.Gone <= o.Stamp.Made {
		// A stamp of release 0.7.0 has no From, but this is the remnant that it was made behind. One that this use has raised is gone later.
		fence.From = max(fence.From, s.Remnant.From)
	}
	// A loss can bring back a refusal whose name has since been used again, with guests.
	switch hides := o.Refused && c.Named && c.ReliesOnGuests(); {
	case hides && s.Unchecked != 0:
		return Ruling{Answer: Wait}
	case hides && s.Trace.Bars(c, Past{s.Remnant.Erased, fence}):
		ruling.Answer = MayBeLost
	case c.MayPrecede(o.Stamp.SureFrom):
		ruling.Answer = Unsure
	case o.TooOld:
		ruling.Answer = Expired
	case !c.Named || c.Kind == wire.KindPeek:
	case c.Dated:
		ruling = fence.judge(c, o.Stamp.Made, s.Time)
	case o.Stamp.AfterUndated && c.Kind != wire.KindResolve:
		ruling.Answer = NeedsBeginning
	}
	switch {
	case ruling.Answer != Run:
	case o.OtherBody:
		ruling.Answer = OtherBody
	case o.Undone:
		ruling.Answer = Undone
	case o.Hidden:
		ruling.Answer = Hidden
	default:
		ruling.Answer = Replay
	}
	// The next attempt of a call from past the ID's end would pass for a new call. In a frozen shard the end itself moves to the thaw.
	if c.BeginsAfter(o.End) && c.Began >= s.Remnant.Passes() && c.Began <= s.Time+MostAhead && ruling.Answer != Ahead && !(s.Frozen && c.Began <= s.Time) {
		ruling.Remnant = c.RemnantAfter(o.End)
	}
	return ruling
}

// judge is for a dated call, which would run or would have run at a time.
func (f Fence) judge(c *Call, at, now Millis) Ruling {
	switch offer := max(now, f.Passes()); {
	case c.Began < f.Gone:
		return Ruling{Answer: Repeat}
	// An erasure in this millisecond would let a call that is exactly MostAhead pass, unless the outcome is from this millisecond too.
	case c.Began > now+MostAhead, c.Began == now+MostAhead && at < now:
		return Ruling{Answer: Ahead, Offer: offer}
	case c.Began < f.From, c.Keep != 0 && c.Began+max(c.Keep, wire.LeastKeep) < at:
		return Ruling{Answer: Repeat, Offer: offer}
	}
	return Ruling{Answer: Run}
}

// Fence returns that of a name without an outcome.
func (s *State) Fence() Fence {
	return Fence{s.Remnant.Gone, max(s.Remnant.From, s.Forgotten())}
}

// Forgotten returns when a call must have begun for no remnant or trace to have gone that would turn it away. None goes within
// RemnantLife of that, so Earliest counts only up to then.
func (s *State) Forgotten() Millis { return min(s.Earliest, s.Time-RemnantLife) }

// CancelsFrom returns when a call must have begun, by any clock that a shard accepts, to be told that it never ran. An update with a name
// must pass it too, and is offered it. An expiring ID can take no offer, so there that minute would stop every update.
func (s *State) CancelsFrom() Millis {
	if s.Unsure == 0 {
		return 0
	}
	return s.Unsure + MostAhead
}

// remnantOfAllBegun turns away every call that has begun, dated or not. One may have taken the present offer, and gets no other.
func (s *State) remnantOfAllBegun() Remnant {
	latest := s.Time + MostAhead
	return Remnant{Fence: Fence{min(max(s.Time, s.Remnant.Passes()), latest) + 1, latest + 1}, Until: Never}
}

// ReliesOnGuests reports whether a missing outcome is enough for the call only if no guest has a part under its ID. Any run of an update may have had guests.
func (c *Call) ReliesOnGuests() bool {
	return c.Spans || c.Kind == wire.KindUpdate || c.Kind == wire.KindResolve
}

// BeginsAfter reports whether the call's clock is past the end of an ID, which is zero for none.
func (c *Call) BeginsAfter(end Millis) bool { return end != 0 && c.Dated && c.Began >= end }

// RemnantAfter returns the remnant that turns away a call which BeginsAfter the end of its ID.
func (c *Call) RemnantAfter(end Millis) Remnant {
	return Remnant{Fence: Fence{end, c.Began + 1}, Until: c.Began + 1 + max(c.Keep, RemnantLife)}
}

// MayPrecede reports whether the call may have begun before a time, which is zero for none.
func (c *Call) MayPrecede(at Millis) bool { return at != 0 && (c.Began < at || c.Named && !c.Dated) }

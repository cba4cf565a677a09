package ids

import (
	"math/rand/v2"
	"testing"

	"example.com/catena/internal/base/protocol/wire"
)

const (
	second Millis = 1000
	minute        = 60 * second
	hour          = 60 * minute
	// noon is the shard's time in these tests.
	noon = 500_000 * hour
)

func expiring(kind wire.Kind, at Millis) Call { return Call{Kind: kind, Began: at} }
func undated(kind wire.Kind) Call             { return Call{Kind: kind, Named: true} }

func dated(kind wire.Kind, began, keep Millis) Call {
	return Call{Kind: kind, Named: true, Dated: true, Began: began, Keep: keep}
}

func recorded(o Outcome) State { return State{Recorded: true, Outcome: o} }

func TestJudge(t *testing.T) {
	const commit, resolve, peek = wire.KindCommit, wire.KindResolve, wire.KindPeek
	var (
		// The name's last use ended a minute ago, and a call from 70 s after that has had its outcome.
		fence  = Fence{noon - minute, noon + 10*second}
		ended  = State{Remnant: Remnant{Fence: fence, Until: noon + hour}}
		reused = recorded(Outcome{Stamp: Stamp{Made: noon, Fence: fence, Dated: true}})
		// The name has been used again, after a use whose call was undated.
		afterUndated = recorded(Outcome{Stamp: Stamp{Made: noon, AfterUndated: true}})
		ending       = recorded(Outcome{Stamp: Stamp{Made: noon}, End: noon + second})
		overdue      = Outcome{End: noon - minute}
	)
	for _, c := range []struct {
		name  string
		call  Call
		state State
		want  Ruling
	}{
		{"a new expiring ID", expiring(commit, noon), State{}, Ruling{Answer: Run}},
		{"its resolve", expiring(resolve, noon), State{}, Ruling{Answer: Cancel}},
		{"its peek", expiring(peek, noon), State{}, Ruling{Answer: NoOutcome}},
		{"its repeat", expiring(commit, noon), recorded(Outcome{}), Ruling{Answer: Replay}},
		{"its repeat past the edge", expiring(commit, noon-1), State{Edge: noon, Recorded: true}, Ruling{Answer: Expired}},
		{"one that only the head's clock finds too old", expiring(commit, noon-hour), State{}, Ruling{Answer: Expire}},
		{"the repeat of that", expiring(commit, noon-hour), recorded(Outcome{TooOld: true}), Ruling{Answer: Expired}},
		{"one a minute ahead", expiring(commit, noon+minute), State{}, Ruling{Answer: Run}},
		{"one further ahead", expiring(commit, noon+minute+1), State{}, Ruling{Answer: Ahead}},
		{"one with a marker", expiring(resolve, noon), State{Marker: true}, Ruling{Answer: Copied}},
		{"another body", expiring(commit, noon), recorded(Outcome{OtherBody: true}), Ruling{Answer: OtherBody}},
		{"a guest out of sight", expiring(peek, noon), recorded(Outcome{Hidden: true}), Ruling{Answer: Hidden}},
		{"a commit that a restore has undone", expiring(commit, noon), recorded(Outcome{Undone: true}), Ruling{Answer: Undone}},
		{"a repeat past the window, while the edge stands still", expiring(commit, noon-9*hour), State{Recorded: true, Earliest: noon}, Ruling{Answer: Replay}},

		{"a new name", dated(commit, noon, 0), State{}, Ruling{Answer: Run}},
		{"a new name, undated", undated(commit), State{Earliest: noon}, Ruling{Answer: Run}},
		{"its plain resolve", undated(resolve), State{}, Ruling{Answer: Cancel}},
		{"a call from a clock that is ahead", dated(commit, noon+minute+1, 0), State{}, Ruling{Answer: Ahead, Offer: noon}},
		{"a call as old as its keep", dated(commit, noon-minute, minute), State{}, Ruling{Answer: Run}},
		{"an older one", dated(commit, noon-minute-1, minute), State{}, Ruling{Answer: Repeat, Offer: noon}},
		{"an old call where no remnant has gone", dated(commit, noon-9*hour, 0), State{}, Ruling{Answer: Run}},
		{"an old call where one has", dated(commit, noon-9*hour, 0), State{Earliest: noon - 2*hour}, Ruling{Answer: Repeat, Offer: noon}},
		{"a call whose remnant would still be there", dated(commit, noon-hour, 0), State{Earliest: noon}, Ruling{Answer: Run}},

		{"a call from before the remnant", dated(commit, fence.Gone-1, 0), ended, Ruling{Answer: Repeat}},
		{"one from within it", dated(commit, noon, 0), ended, Ruling{Answer: Repeat, Offer: fence.From}},
		{"one that has taken the offer", dated(commit, fence.From, 0), ended, Ruling{Answer: Run}},
		{"its dated resolve", dated(resolve, fence.From, 0), ended, Ruling{Answer: Cancel}},
		{"an undated call", undated(commit), ended, Ruling{Answer: NeedsBeginning}},
		{"one after the remnant's end", undated(commit), State{Remnant: Erasure(noon - hour)}, Ruling{Answer: Run}},
		{"a peek", undated(peek), ended, Ruling{Answer: NoOutcome}},
		{"a plain resolve", undated(resolve), ended, Ruling{Answer: NeedsBeginning, Remnant: Remnant{Fence: Fence{fence.From + 1, noon + minute + 1}, Until: Never}}},

		{"a call of the last use, beside the next", dated(commit, fence.Gone-1, 0), reused, Ruling{Answer: Repeat}},
		{"one that may be", dated(commit, noon, 0), reused, Ruling{Answer: Repeat, Offer: fence.From}},
		{"a repeat of the next use", dated(commit, fence.From, 0), reused, Ruling{Answer: Replay}},
		{"a repeat from far ahead", dated(commit, noon+hour, 0), ending, Ruling{Answer: Ahead, Offer: noon}},
		{"a repeat that is older than its keep by now", dated(commit, noon-hour, minute), recorded(Outcome{Stamp: Stamp{Made: noon - hour}}), Ruling{Answer: Replay}},
		{"one that was when the outcome was made", dated(commit, noon-hour, minute), ending, Ruling{Answer: Repeat, Offer: noon}},
		{"an undated repeat", undated(commit), reused, Ruling{Answer: Replay}},
		{"one that may be of an earlier use", undated(commit), afterUndated, Ruling{Answer: NeedsBeginning}},
		{"a plain resolve, which asks for the last use", undated(resolve), afterUndated, Ruling{Answer: Replay}},

		{"a repeat from past the end", dated(commit, noon+second, 0), ending, Ruling{Answer: Replay, Remnant: Remnant{Fence: Fence{noon + second, noon + second + 1}, Until: noon + second + 1 + hour}}},
		{"one that the remnant covers", dated(commit, noon, 0), State{Recorded: true, Outcome: overdue, Remnant: ended.Remnant}, Ruling{Answer: Replay}},
		{"one in a frozen shard", dated(commit, noon, 0), State{Recorded: true, Outcome: overdue, Frozen: true}, Ruling{Answer: Replay}},

		{"a commit in one partition of an unchecked shard", dated(commit, noon, 0), State{Unchecked: noon}, Ruling{Answer: Run}},
		{"one over several", Call{Kind: commit, Spans: true, Began: noon + minute}, State{Unchecked: noon}, Ruling{Answer: Wait}},
		{"one whose ID is from after the loss", Call{Kind: commit, Spans: true, Began: noon}, State{Unchecked: noon - minute - 1}, Ruling{Answer: Run}},
		{"an update with a name, however new", dated(wire.KindUpdate, noon, 0), State{Unchecked: noon - hour}, Ruling{Answer: Wait}},
		{"a resolve", undated(resolve), State{Unchecked: noon}, Ruling{Answer: Wait}},
		{"one of an ID that has survived", undated(resolve), State{Unchecked: noon, Recorded: true}, Ruling{Answer: Replay}},
		{"an update whose name has a trace", dated(wire.KindUpdate, noon, 0), State{Trace: Trace{noon - hour, noon + 1}}, Ruling{Answer: MayBeLost}},
		{"one from after its end", dated(wire.KindUpdate, noon, 0), State{Trace: Trace{noon - hour, noon}}, Ruling{Answer: Run}},
		{"one whose fence is past a trace without an end", dated(wire.KindUpdate, fence.From, 0), State{Remnant: ended.Remnant, Trace: Trace{Began: fence.Gone - 1}}, Ruling{Answer: MayBeLost}},
		{"one whose name has ended after the trace's keep", dated(wire.KindUpdate, noon-1, 0), State{Remnant: Remnant{Fence: Fence{Gone: noon - minute}}, Trace: Trace{noon - hour, noon}}, Ruling{Answer: MayBeLost}},
		{"one whose name has ended within it", dated(wire.KindUpdate, noon-1, 0), State{Remnant: Remnant{Fence: Fence{Gone: noon - minute - 1}}, Trace: Trace{noon - hour, noon}}, Ruling{Answer: MayBeLost}},
		{"the traced call itself, from a fast clock", dated(wire.KindUpdate, noon-1, 0), State{Remnant: Remnant{Fence: Fence{Gone: noon - minute}}, Trace: Trace{noon - 1, noon}}, Ruling{Answer: MayBeLost}},
		{"one whose traced use was erased", dated(wire.KindUpdate, noon, 0), State{Remnant: Remnant{Until: Never, Erased: noon - hour + 1}, Trace: Trace{Began: noon - hour}}, Ruling{Answer: Run}},
		{"one whose trace is of a later use", dated(wire.KindUpdate, noon, 0), State{Remnant: Remnant{Until: Never, Erased: noon - hour}, Trace: Trace{Began: noon - hour}}, Ruling{Answer: MayBeLost}},
		{"a resolve, which must not lift a later trace", undated(resolve), State{Remnant: ended.Remnant, Trace: Trace{Began: fence.From}}, Ruling{Answer: MayBeLost}},
		{"a retry behind the fence of a stamp that has no From", dated(wire.KindCommit, noon-2, 0), State{Recorded: true, Outcome: Outcome{Stamp: Stamp{Made: noon, Fence: Fence{Gone: noon - 3}}}, Remnant: Remnant{Fence: Fence{noon - 3, noon - 1}, Until: Never}}, Ruling{Answer: Repeat, Offer: noon}},
		{"a refusal that may hide a lost use", undated(resolve), State{Recorded: true, Outcome: Outcome{Refused: true}, Unchecked: noon}, Ruling{Answer: Wait}},
		{"a refusal that does", undated(resolve), State{Recorded: true, Outcome: Outcome{Refused: true}, Trace: Trace{Began: noon}}, Ruling{Answer: MayBeLost}},
		{"a refusal after a use that is known", undated(resolve), State{Recorded: true, Outcome: Outcome{Refused: true, Stamp: Stamp{Fence: fence}}, Trace: Trace{fence.Gone - hour, fence.Gone + minute}}, Ruling{Answer: Replay}},
		{"a refusal after a use that was erased", undated(resolve), State{Recorded: true, Outcome: Outcome{Refused: true}, Remnant: Remnant{Until: Never, Erased: noon}, Trace: Trace{Began: noon - 1}}, Ruling{Answer: Replay}},
		{"a refusal whose fence is past a trace without an end", undated(resolve), State{Recorded: true, Outcome: Outcome{Refused: true, Stamp: Stamp{Fence: fence}}, Trace: Trace{Began: fence.Gone - 1}}, Ruling{Answer: MayBeLost}},
		{"a cancellation that is not sure of it", undated(resolve), recorded(Outcome{Stamp: Stamp{SureFrom: noon}}), Ruling{Answer: Unsure}},
	} {
		c.state.Time, c.state.Clock, c.state.Window = noon, noon, 10*minute
		if got := Judge(&c.call, &c.state); got != c.want {
			t.Errorf("%s gets %+v, not %+v", c.name, got, c.want)
		}
	}
}

func TestAnOfferPassesAndADroppedRemnantLetsNoCallThrough(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	upTo := func(most Millis) Millis { return Millis(random.Int64N(int64(most))) }
	for range 100_000 {
		span := []Millis{3, minute, 3 * hour}[random.IntN(3)]
		s := State{Time: noon, Earliest: noon - upTo(span)}
		s.Remnant.Gone = noon - upTo(span)
		s.Remnant.From = s.Remnant.Gone + upTo(minute)
		call := dated(wire.KindCommit, noon+2*minute-upTo(2*span+2*minute), upTo(2)*upTo(span))
		ruling := Judge(&call, &s)
		if again := dated(call.Kind, ruling.Offer, call.Keep); ruling.Offer != 0 && Judge(&again, &s).Answer != Run {
			t.Fatalf("%+v is offered %d in %+v, which does not pass", call, ruling.Offer, s)
		}
		dropped := State{Time: max(noon, s.Remnant.From+RemnantLife), Earliest: max(s.Earliest, s.Remnant.From)}
		if ruling.Answer == Repeat && Judge(&call, &dropped).Answer == Run {
			t.Fatalf("%+v is refused in %+v, and runs once the remnant has gone", call, s)
		}
	}
}

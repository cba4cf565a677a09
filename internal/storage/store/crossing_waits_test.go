package store

import (
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
)

// after lets time pass, and carries the letters once.
func (o *office) after(d time.Duration) {
	o.clock.Mono += d
	o.carry()
}

func TestPartsWithManyRangesTakeAnEntryEach(t *testing.T) {
	o := newOffice(t)
	var (
		ranges []wire.Op
		tags   []wire.Tag
	)
	for i := range wire.MaxOps {
		key := fmt.Appendf(nil, "%04d", i)
		ranges = append(ranges, in("p", wire.Op{Code: wire.OpCount, Key: key, Value: wire.PrefixEnd(key)}))
	}
	for range 20 {
		tags = append(tags, o.begin("home", ranges...))
	}
	before := o.applied.Position.Seq
	if o.carry(); o.applied.Position.Seq-before < 20 {
		t.Errorf("other calls have had a turn only %d times", o.applied.Position.Seq-before)
	}
	o.carryAll()
	for _, tag := range tags {
		o.want(tag, wire.Applied, 0)
	}
	o.wantNothingPending()
}

func TestSlowReadsThatOverlapStarveNoWrite(t *testing.T) {
	o := newOffice(t)
	// The home keeps each hold for a second, unless it is asked to give way.
	const step = 20 * time.Millisecond
	firstVote := map[cross.Name]time.Duration{}
	o.lose = func(m *cross.Message) bool {
		if _, seen := firstVote[m.Name]; !seen {
			firstVote[m.Name] = o.clock.Mono
		}
		return m.Verb == cross.Vote && !m.Urgent && o.clock.Mono-firstVote[m.Name] < time.Second
	}
	var write wire.Tag
	for i := range 2 * time.Second / step {
		if i%10 == 0 {
			o.begin("home", in("p", get("gold")))
		}
		if o.after(step); i == 0 {
			write = o.begin("p", add("gold", 1))
		}
	}
	o.want(write, wire.Applied, 0)
}

func TestACallOverTwoSlowGuestsAsksEachAtMostTwice(t *testing.T) {
	o := newOffice(t)
	asked := map[cross.Name]time.Duration{}
	takes := map[string]time.Duration{"east": time.Second, "west": 1500 * time.Millisecond}
	o.lose = func(m *cross.Message) bool {
		if _, seen := asked[m.Name]; !seen {
			asked[m.Name] = o.clock.Mono
		}
		return m.Verb == cross.Prepare && o.clock.Mono-asked[m.Name] < takes[string(m.To)]
	}
	tag := o.begin("home", in("east", get("gold")), in("west", get("gold")))
	o.pass(3500 * time.Millisecond)
	o.want(tag, wire.Applied, 0)
}

func TestCallsThatWaitForAGuestThatIsDownKeepNoOtherKeyInTurn(t *testing.T) {
	o := newOffice(t)
	o.lose = to("down")
	for i := range 20 {
		o.begin(fmt.Sprint(i), in("p", add("stock", -1)), in("down", credit("gold", 1)))
	}
	o.carryAll()
	local := o.begin("p", add("stock", 1))
	o.pass(200 * time.Millisecond)
	o.want(local, wire.Applied, 0)
}

func TestLargeHoldsOfAHomeThatIsDownLeaveRoomForOthers(t *testing.T) {
	large := make([]byte, wire.MaxPart-100)
	for name, op := range map[string]func(string) wire.Op{
		"reads":  func(string) wire.Op { return get("world") },
		"writes": func(key string) wire.Op { return put(key, large) },
	} {
		t.Run(name, func(t *testing.T) {
			o := newOffice(t)
			o.begin("p", put("world", large))
			o.lose = to("down")
			for i := range 10 {
				o.begin("down", in("p", op(fmt.Sprint(i))))
			}
			o.pass(1500 * time.Millisecond)
			tag := o.begin("home", in("p", put("save", make([]byte, 100<<10))))
			o.carryAll()
			o.want(tag, wire.Applied, 0)

			if o.lose = nil; name == "writes" {
				o.pass(time.Second)
				o.wantNothingPending()
				return
			}
			// The reads take turns at the memory for their votes, so some stay parked while others' letters travel.
			o.leavesParked = true
			for o.pass(time.Second); len(o.replies) < int(o.tags); o.pass(cluster.Tick) {
				var calls []Call
				o.until(func() bool {
					calls = o.Warmed()
					parked, _ := o.Parked()
					return len(calls) > 0 || parked == 0 || o.Crossing()
				})
				if o.work(calls, nil); o.clock.Mono > time.Minute {
					t.Fatalf("only %d of %d calls have ended", len(o.replies), o.tags)
				}
			}
			o.wantNothingPending()
		})
	}
}

func TestTheLosersOfARaceForAGuestsKeyFailTogether(t *testing.T) {
	o := newOffice(t)
	// Parts that wait for the disk come back in any order.
	o.begin("p", wire.Op{Code: wire.OpDelete, Key: []byte("members")})
	unset := []wire.Op{in("p", wire.Op{Code: wire.OpVersionIs, Key: []byte("members")})}
	var tags []wire.Tag
	for i := range 20 {
		tags = append(tags, o.beginGuarded(fmt.Sprint(i), unset, in("p", add("members", 1))))
	}
	// The Prepares, the winner's Vote and Commit, and the losers' Votes.
	for range 4 {
		o.carry()
	}
	o.want(tags[0], wire.Applied, 0)
	for _, tag := range tags[1:] {
		o.want(tag, wire.Conflict, wire.ReasonVersionDiffers)
	}
	o.carryAll()
	o.wantNothingPending()
}

package dispatch

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

// traffic offers a lane calls, and plays a node that answers so many of them each
// millisecond, each after its delay at the earliest. It refuses those that find maxQueued before them.
type traffic struct {
	*lane
	t         *testing.T
	now       instant
	delay     time.Duration
	maxQueued int
	// These count since the start of the last run.
	answered, refused, sentAgain int
	longest                      time.Duration
}

var (
	applied    = (&wire.Outcome{Status: wire.Applied}).Append(nil)
	overloaded = (&wire.Outcome{Status: wire.Retryable, Reason: wire.ReasonOverloaded}).Append(nil)
)

func (r *traffic) run(length time.Duration, offered, capacity int) {
	r.answered, r.refused, r.sentAgain, r.longest = 0, 0, 0, 0
	for end := r.now + length; r.now < end; r.now += time.Millisecond {
		for range offered {
			if r.add(&Call{Request: make([]byte, 100), ctx: r.t.Context(), startedAt: r.now, deadline: time.Hour}, r.now) != nil {
				r.refused++
			}
		}
		r.pull(nil, r.link, r.now)
		var answers []answer
		place := 0
		for number, k := range r.sent.all() {
			switch {
			case place < capacity && r.now-k.sentAt >= r.delay:
				answers = append(answers, answer{number, applied})
			case place >= r.maxQueued:
				answers, r.sentAgain = append(answers, answer{number, overloaded}), r.sentAgain+1
			}
			place++
		}
		for _, k := range r.receive(answers, nil, r.now) {
			r.answered, r.longest = r.answered+1, max(r.longest, r.now-k.startedAt)
		}
		r.refused += len(r.tick(r.now, false).overdue)
		r.watched = true
	}
}

func newTraffic(t *testing.T) *traffic {
	return &traffic{lane: newHeldLane(t), t: t, now: time.Second, maxQueued: 3000}
}

// The manual's times, apart from the constants that they check: a queue stands after a call has waited
// for burstPasses, and calls then wait for at most waitInOverload. A replica's own queue takes nodeQueues.
const (
	burstPasses    = 500 * time.Millisecond
	waitInOverload = 100 * time.Millisecond
	nodeQueues     = 500 * time.Millisecond
)

func TestAnOverloadIsRefusedAndTheRestWaitsLittle(t *testing.T) {
	for _, offered := range []int{12, 20, 100} {
		r := newTraffic(t)
		r.maxQueued = 500
		r.run(time.Second, 5, 10)
		if r.run(4*time.Second, offered, 10); r.longest > burstPasses+waitInOverload {
			t.Errorf("as %d calls a millisecond began, one took %v", offered, r.longest)
		}
		if r.run(2*time.Second, offered, 10); r.longest > waitInOverload || r.answered < 19_900 || r.sentAgain > r.answered/5 {
			t.Errorf("at %d calls a millisecond %d were answered and %d sent again, and one took %v", offered, r.answered, r.sentAgain, r.longest)
		}
		r.run(100*time.Millisecond, 5, 10)
		if r.run(time.Second, 5, 10); r.refused > 0 {
			t.Errorf("%d calls were refused after the overload", r.refused)
		}
	}
}

func TestBehindAReplicasFullQueueACallWaitsLittleMore(t *testing.T) {
	const capacity = 10
	for _, offered := range []int{20, 100} {
		r := newTraffic(t)
		r.maxQueued = capacity * int(nodeQueues/time.Millisecond)
		r.run(time.Second, 5, capacity)
		if r.run(3*time.Second, offered, capacity); r.longest > nodeQueues+burstPasses+waitInOverload {
			t.Errorf("as %d calls a millisecond began, one took %v", offered, r.longest)
		}
		if r.run(time.Second, offered, capacity); r.longest > nodeQueues+waitInOverload || r.answered < 9950 {
			t.Errorf("at %d calls a millisecond %d were answered, and one took %v", offered, r.answered, r.longest)
		}
	}
}

func TestOneRefusalDoesNotSlowALaneForLong(t *testing.T) {
	r := newTraffic(t)
	r.delay, r.maxQueued = 10*time.Millisecond, 0
	r.run(time.Millisecond, 10, 100)
	r.maxQueued = 3000
	if r.run(2*time.Second, 10, 100); r.refused > 0 || r.waiting.Len() > 0 {
		t.Fatalf("%d calls were refused, and %d wait", r.refused, r.waiting.Len())
	}
}

func TestAStallOnASlowChainRefusesNoCall(t *testing.T) {
	r := newTraffic(t)
	r.delay, r.maxQueued = 240*time.Millisecond, 1000
	for _, capacity := range []int{100, 0, 100, 100} {
		if r.run(2*time.Second, 2, capacity); r.refused > 0 {
			t.Fatalf("%d calls were refused", r.refused)
		}
	}
}

func TestAChainWhoseTimeVariesRefusesNoCall(t *testing.T) {
	r := newTraffic(t)
	for step := range 60 {
		if r.delay = time.Duration(step%20) * 15 * time.Millisecond; step%25 == 24 {
			r.delay = time.Second
		}
		if r.run(200*time.Millisecond, 2, 100); r.refused > 0 {
			t.Fatalf("%d calls were refused while one took %v", r.refused, r.delay)
		}
	}
}

// The chain's time alone keeps calls waiting here, for room in flight.
func TestOnlyANodesRefusalShowsAnOverload(t *testing.T) {
	r := newTraffic(t)
	r.delay, r.maxQueued = 400*time.Millisecond, 1<<20
	r.flow.leastRoom, r.flow.room = allRoom, allRoom
	r.run(time.Millisecond, 50_000, 100)
	refused := r.refused
	if r.run(3*time.Second, 0, 100); refused+r.refused > 0 || r.answered != 50_000 {
		t.Fatalf("%d calls were refused, and %d answered", refused+r.refused, r.answered)
	}
}

func TestAFailoverRefusesNoCall(t *testing.T) {
	r := newTraffic(t)
	r.run(3*time.Second, 50, 100)
	r.run(500*time.Millisecond, 50, 0)
	refused := r.refused
	// The new head is busy with the backlog.
	if r.run(3*time.Second, 50, 70); refused+r.refused > 0 || r.flow.held > maxInFlight {
		t.Fatalf("%d calls were refused in the stall and %d after it, and %d bytes are left", refused, r.refused, r.flow.held)
	}
}

func TestBurstsThatDrainAreNoOverload(t *testing.T) {
	r := newTraffic(t)
	for range 10 {
		r.run(time.Millisecond, 5000, 50)
		refused := r.refused
		if r.run(300*time.Millisecond, 0, 50); refused+r.refused > 0 {
			t.Fatalf("%d calls of a burst were refused", refused+r.refused)
		}
	}
}

func TestABurstPassesThoughTheNodeRefusesSomeOfIt(t *testing.T) {
	const capacity = 10
	r := newTraffic(t)
	r.maxQueued = 500
	r.run(time.Millisecond, capacity*int(burstPasses/time.Millisecond), capacity)
	refused, sentAgain := r.refused, r.sentAgain
	if r.run(time.Second, 0, capacity); refused+r.refused > 0 || sentAgain == 0 {
		t.Fatalf("the node refused %d calls, and the lane %d", sentAgain, refused+r.refused)
	}
}

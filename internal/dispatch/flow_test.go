package dispatch

import (
	"testing"
	"time"

	"example.com/catena/internal/base/wire"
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

func TestAnOverloadIsRefusedAndTheRestWaitsLittle(t *testing.T) {
	for _, offered := range []int{12, 20, 100} {
		r := newTraffic(t)
		r.maxQueued = 500
		r.run(time.Second, 5, 10)
		if r.run(4*time.Second, offered, 10); r.longest > overloadAfter+maxWaitInLane {
			t.Errorf("as %d calls a millisecond began, one took %v", offered, r.longest)
		}
		if r.run(2*time.Second, offered, 10); r.longest > 100*time.Millisecond || r.answered < 19_900 || r.sentAgain > 2*r.answered {
			t.Errorf("at %d calls a millisecond %d were answered and %d sent again, and one took %v", offered, r.answered, r.sentAgain, r.longest)
		}
		r.run(100*time.Millisecond, 5, 10)
		if r.run(time.Second, 5, 10); r.refused > 0 {
			t.Errorf("%d calls were refused after the overload", r.refused)
		}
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

package dispatch

import (
	"testing"
	"time"

	"example.com/catena/internal/base/wire"
)

// traffic offers a lane calls, and plays a node that answers so many of them each millisecond.
type traffic struct {
	*lane
	t   *testing.T
	now instant
	// These count since the start of the last run.
	answered, refused int
	longest           time.Duration
}

func (r *traffic) run(length time.Duration, offered, capacity, credit int) {
	r.answered, r.refused, r.longest = 0, 0, 0
	applied := (&wire.Outcome{Status: wire.Applied}).Append(nil)
	for end := r.now + length; r.now < end; r.now += time.Millisecond {
		for range offered {
			if r.add(&Call{Request: make([]byte, 100), ctx: r.t.Context(), startedAt: r.now, deadline: time.Hour}, r.now) != nil {
				r.refused++
			}
		}
		r.pull(nil, r.link, r.now)
		if r.flow.calls > credit && r.flow.credit == credit && credit > 0 && r.now > end-length/2 {
			r.t.Fatalf("%d calls are under way on a credit of %d", r.flow.calls, credit)
		}
		var answers []answer
		for i := range min(capacity, r.sent.Len()) {
			answers = append(answers, answer{r.firstSent + uint64(i), applied})
		}
		for _, k := range r.receive(answers, credit, nil, r.now) {
			r.answered, r.longest = r.answered+1, max(r.longest, r.now-k.startedAt)
		}
		r.refused += len(r.tick(r.now, false).overdue)
		r.watched = true
	}
}

func newTraffic(t *testing.T) *traffic { return &traffic{lane: newHeldLane(t), t: t, now: time.Second} }

func TestAnOverloadIsRefusedAndTheRestWaitsLittle(t *testing.T) {
	for _, offered := range []int{12, 20, 100} {
		r := newTraffic(t)
		r.run(time.Second, 5, 10, 500)
		if r.run(4*time.Second, offered, 10, 500); r.longest > overloadAfter+maxWaitInLane {
			t.Errorf("as %d calls a millisecond began, one took %v", offered, r.longest)
		}
		if r.run(2*time.Second, offered, 10, 500); r.longest > 100*time.Millisecond || r.answered < 19_900 {
			t.Errorf("at %d calls a millisecond %d were answered, and one took %v", offered, r.answered, r.longest)
		}
		r.run(100*time.Millisecond, 5, 10, 500)
		if r.run(time.Second, 5, 10, 500); r.refused > 0 {
			t.Errorf("%d calls were refused after the overload", r.refused)
		}
	}
}

func TestAFailoverRefusesNoCall(t *testing.T) {
	r := newTraffic(t)
	r.run(3*time.Second, 50, 100, 0)
	r.run(500*time.Millisecond, 50, 0, 0)
	refused := r.refused
	// The new head is busy with the backlog, and gives little credit.
	if r.run(3*time.Second, 50, 70, 3500); refused+r.refused > 0 || r.flow.held > maxInFlight {
		t.Fatalf("%d calls were refused in the stall and %d after it, and %d bytes are left", refused, r.refused, r.flow.held)
	}
}

func TestBurstsThatDrainAreNoOverload(t *testing.T) {
	r := newTraffic(t)
	for range 10 {
		r.run(time.Millisecond, 5000, 50, 0)
		refused := r.refused
		if r.run(300*time.Millisecond, 0, 50, 0); refused+r.refused > 0 {
			t.Fatalf("%d calls of a burst were refused", refused+r.refused)
		}
	}
}

package store

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/record"
)

// branches are the heads of a home and of its guest.
type branches struct {
	home, guest *office
	// ahead is how far the clock of the caller is.
	ahead time.Duration
	// jobAhead is how far that of the check's job is.
	jobAhead time.Duration
	// undated says that the caller does not tell when it began.
	undated bool
}

func newBranches(t *testing.T) *branches { return &branches{home: newOffice(t), guest: newOffice(t)} }

// exchange carries the home's letters, and then the guest's answers.
func (b *branches) exchange() {
	b.guest.mail, b.home.mail = b.home.mail, nil
	b.guest.carry()
	b.home.mail, b.guest.mail = b.guest.mail, nil
	b.home.carry()
}

// unnamed stands for the time to be kept of an ID that has no name.
const unnamed = -1

// send makes a new call with the one ID, up to its reply.
func (b *branches) send(keep time.Duration) wire.Status {
	b.start(keep)
	b.exchange()
	status, _ := wire.Peek(b.home.replies[b.home.tags])
	return status
}

func (b *branches) start(keep time.Duration) {
	o := b.home
	r := commitAt(startClock.Wall, 1, add("orders", 1), in("guest", credit("gold", 100)))
	if r.Spans = true; keep != unnamed {
		r.Name, r.Keep, r.Began = []byte("order"), keep.Milliseconds(), o.clock.Wall.Add(b.ahead).UnixMilli()
		r.Undated = b.undated
	}
	o.tags++
	o.work([]Call{{Tag: o.tags, Arrived: o.clock.Mono, Deadline: o.clock.Mono + time.Hour, Request: r.Append(nil)}}, nil)
}

func (b *branches) pays(want wire.Status, what string, keep time.Duration) {
	b.home.t.Helper()
	if status := b.send(keep); status != want {
		b.home.t.Fatalf("%s got the status %d, want %d", what, status, want)
	}
	b.exchange()
}

func (b *branches) wait(d time.Duration) {
	b.home.wait(d)
	b.guest.wait(d)
}

func (b *branches) loseHome(t *testing.T) {
	clock := b.home.clock
	b.home = newOffice(t)
	b.home.clock = clock
	b.wait(time.Second)
}

func TestAGuestKnowsALostIDUntilItWouldHaveEnded(t *testing.T) {
	const keep = 100 * time.Hour
	b := newBranches(t)
	b.pays(wire.Applied, "the first call", keep)
	b.guest.flush()
	b.guest.reopen()
	b.loseHome(t)
	b.wait(keep - time.Minute)
	b.pays(wire.TooOld, "a repeat", keep)
	b.wait(2 * time.Minute)
	b.pays(wire.Applied, "a call after the end", keep)
}

func TestAfterALossOnlyAnExpiringIDThatHasRunIsTooOld(t *testing.T) {
	b := newBranches(t)
	b.pays(wire.Applied, "a call from before a recovery", unnamed)
	b.guest.flush()
	b.guest.reopen()
	b.loseHome(t)
	b.pays(wire.TooOld, "its retry", unnamed)
}

func TestACallFromAheadDoesNotPassItsTrace(t *testing.T) {
	b := newBranches(t)
	b.ahead = 50 * time.Second
	b.pays(wire.Applied, "the first call", 30*time.Second)
	b.loseHome(t)
	b.pays(wire.TooOld, "its retry", 30*time.Second)
}

func TestARetryDoesNotOvertakeTheLastLetterOfALostHome(t *testing.T) {
	b := newBranches(t)
	b.send(0)
	late := append([]cross.Message(nil), b.home.mail...)
	b.loseHome(t)
	if status := b.send(0); status != wire.Retryable {
		t.Fatalf("a repeat got the status %d while the guest held its part", status)
	}
	b.home.mail = late
	b.exchange()
	b.pays(wire.TooOld, "the next repeat", 0)
}

func TestATraceDoesNotBarAnIDThatWasForgotten(t *testing.T) {
	b := newBranches(t)
	b.pays(wire.Applied, "the first call", 0)
	check(t, record.EachRow(encodeCapture(t, b.home.Capture()), func(row *record.Row) {
		if row.Kind == record.NamedIDRow {
			b.home.outcome(&wire.Request{Kind: wire.KindForgetID, Partition: row.Partition, Name: row.Name, Verdict: &row.Value})
		}
	}))
	b.wait(2 * time.Hour)
	b.home.sweepAll()
	b.pays(wire.Applied, "a new call", 0)
	b.loseHome(t)
	b.pays(wire.TooOld, "its retry after a loss", 0)
}

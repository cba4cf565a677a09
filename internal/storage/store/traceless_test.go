package store

import (
	"errors"
	"testing"
	"time"

	"example.com/catena/internal/base/knownbug"
	"example.com/catena/internal/base/wire"
)

// update makes one run of the one update, which pays that partition. The status has the bit of a replay.
func (b *branches) update(payee string) wire.Status {
	o := b.home
	r := commitAt(startClock.Wall, 1, add("prizes", 1), in(payee, credit("gold", 100)))
	r.Kind, r.Spans, r.Name, r.Began = wire.KindUpdate, true, []byte("prize"), startClock.Wall.Add(b.ahead).UnixMilli()
	o.tags++
	o.work([]Call{{Tag: o.tags, Arrived: o.clock.Mono, Deadline: o.clock.Mono + time.Hour, Request: r.Append(nil)}}, nil)
	b.exchange()
	b.exchange()
	return wire.Status(o.replies[o.tags][0])
}

func TestAnUpdateWithOtherGuestsCommitsOnceAfterALoss(t *testing.T) {
	b := newBranches(t)
	gets := func(want wire.Status, what, payee string) {
		t.Helper()
		if status := b.update(payee); status != want {
			t.Fatalf("%s got the status %d, want %d", what, status, want)
		}
	}
	gets(wire.Applied, "the first run", "winner")
	gets(wire.Applied|wire.ReplayBit, "a run with another guest before the loss", "runner-up")
	b.recoverHome(t)
	gets(wire.TooOld, "a run with the same guest", "winner")
	gets(wire.TooOld, "a run with another guest", "runner-up")
}

func TestANewUpdateWithOtherGuestsCommitsOnceAfterALoss(t *testing.T) {
	b := newBranches(t)
	b.update("winner")
	b.recoverHome(t)
	var broken error
	if b.ahead = b.home.clock.Wall.Sub(startClock.Wall); b.update("runner-up") == wire.Applied {
		broken = errors.New("both guests are paid")
	}
	knownbug.Shows(t, "after the loss of its home, a new call with a name commits again if none of its guests has a trace", broken)
}

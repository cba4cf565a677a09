package store

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

// update makes one run of the one update, which pays that partition. The status has the bit of a replay.
func (b *branches) update(payee string) wire.Status {
	return b.sendAs(prizeFor(payee, startClock.Wall.Add(b.ahead)))
}

func (b *branches) sendAs(r *wire.Request) wire.Status {
	o := b.home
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

func TestNoBeginningLetsAnUpdateCommitAgainAfterALoss(t *testing.T) {
	// A beginning of zero is none.
	undated := time.UnixMilli(0).Sub(startClock.Wall)
	for name, ahead := range map[string][2]time.Duration{"new call": {0, 2 * time.Second}, "fast clock": {30 * time.Second, 30 * time.Second}, "undated": {undated, undated}} {
		b := newBranches(t)
		b.ahead = ahead[0]
		first := b.update("winner")
		b.recoverHome(t)
		if b.ahead = ahead[1]; first != wire.Applied || b.update("runner-up") != wire.TooOld {
			t.Errorf("%s: the first run got the status %d, and the next is not too old", name, first)
		}
	}
}

package store

import (
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/base/knownbug"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
)

// recoverHome is loseHome on an operator's word.
func (b *branches) recoverHome(t *testing.T) {
	b.loseHome(t)
	b.home.clock.Issuer.Era, b.home.clock.LostIn = 1, 1
}

// resolves asks about the ID that send uses. began may be zero.
func (b *branches) resolves(want wire.Status, keep time.Duration, began int64) {
	b.home.t.Helper()
	r := commitAt(startClock.Wall, 1)
	if r.Kind, r.Ops = wire.KindResolve, nil; keep != unnamed {
		r.Name, r.Began = []byte("order"), began
	}
	if got := b.home.outcome(r); got.Status != want {
		b.home.t.Fatalf("a resolve with the keep %v and the beginning %d got %+v, want the status %d", keep, began, got, want)
	}
}

func TestAResolveAfterALossReportsNoCancellationAndStopsItsCall(t *testing.T) {
	for _, keep := range []time.Duration{unnamed, 0} {
		for _, began := range []int64{0, startClock.Wall.UnixMilli()} {
			for _, hasRun := range []bool{true, false} {
				b := newBranches(t)
				if hasRun {
					b.pays(wire.Applied, "the first call", keep)
				}
				b.recoverHome(t)
				b.resolves(wire.TooOld, keep, began)
				b.resolves(wire.TooOld, keep, began)
				b.pays(wire.TooOld, "a late attempt", keep)
			}
		}
	}
}

func TestOnlyACallFromAfterALossIsToldOfItsCancellation(t *testing.T) {
	b := newBranches(t)
	b.recoverHome(t)
	b.home.outcome(commitAt(startClock.Wall, 2, add("other", 1)))
	b.home.flush()
	b.home.reopen()
	b.wait(2 * time.Minute)
	b.resolves(wire.Refused, 0, b.home.clock.Wall.UnixMilli())
	b.resolves(wire.TooOld, 0, startClock.Wall.UnixMilli())
}

func TestAnEraWithoutALossStillCancels(t *testing.T) {
	b := newBranches(t)
	b.home.clock.Issuer.Era = 1
	b.resolves(wire.Refused, 0, 0)
}

// The new home stands for one that a backup, or older folders and no accept-loss, have brought back.
func TestAResolveReportsNoCancellationWhereTheLossIsUnknown(t *testing.T) {
	b := newBranches(t)
	b.pays(wire.Applied, "the first call", unnamed)
	b.loseHome(t)
	r := commitAt(startClock.Wall, 1)
	r.Kind, r.Ops = wire.KindResolve, nil
	var broken error
	if got := b.home.outcome(r); got.Status != wire.TooOld {
		broken = fmt.Errorf("the resolve got %+v", got)
	}
	knownbug.Shows(t, "a home that does not know of its loss cancels an ID whose guest was paid", broken)
}

func TestACommitFromLevel1PaysItsGuestOnceAfterALoss(t *testing.T) {
	b := newBranches(t)
	b.home.clock.Level, b.guest.clock.Level = release.Level1, release.Level1
	b.pays(wire.Applied, "the first call", 0)
	b.home.clock.Level, b.guest.clock.Level = release.Level2, release.Level2
	b.recoverHome(t)
	var broken error
	if status := b.send(0); status != wire.TooOld {
		broken = fmt.Errorf("its retry got the status %d", status)
	}
	knownbug.Shows(t, "a commit from before the upgrade has no trace, so its retry after the loss of its home pays again", broken)
}

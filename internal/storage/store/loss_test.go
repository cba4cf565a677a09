package store

import (
	"fmt"
	"testing"

	"example.com/catena/internal/base/knownbug"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
)

func TestAResolveReportsNoCancellationAfterALoss(t *testing.T) {
	b := newBranches(t)
	b.pays(wire.Applied, "the first call", unnamed)
	b.loseHome(t)
	r := commitAt(startClock.Wall, 1)
	r.Kind, r.Ops = wire.KindResolve, nil
	var broken error
	if got := b.home.outcome(r); got.Status != wire.TooOld {
		broken = fmt.Errorf("the resolve got %+v", got)
	}
	knownbug.Shows(t, "after its loss, a home cancels an ID whose guest was paid", broken)
}

func TestACommitFromLevel1PaysItsGuestOnceAfterALoss(t *testing.T) {
	b := newBranches(t)
	b.home.clock.Level, b.guest.clock.Level = release.Level1, release.Level1
	b.pays(wire.Applied, "the first call", 0)
	b.home.clock.Level, b.guest.clock.Level = release.Level2, release.Level2
	b.loseHome(t)
	var broken error
	if status := b.send(0); status != wire.TooOld {
		broken = fmt.Errorf("its retry got the status %d", status)
	}
	knownbug.Shows(t, "a commit from before the upgrade has no trace, so its retry after the loss of its home pays again", broken)
}

package store

import (
	"testing"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
)

// recoverHome is loseHome on an operator's word, of which the new head is told.
func (b *branches) recoverHome(t *testing.T) {
	b.loseHome(t)
	b.home.clock.Issuer.Era, b.home.clock.LostIn = 1, 1
	b.home.outcome(commitAt(b.home.clock.Wall, 2, add("other", 1)))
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

func TestAResolveReportsNoCancellationAfterALoss(t *testing.T) {
	for _, keep := range []time.Duration{unnamed, 0} {
		for _, began := range []int64{0, startClock.Wall.UnixMilli(), startClock.Wall.Add(50 * time.Second).UnixMilli()} {
			for _, hasRun := range []bool{true, false} {
				b := newBranches(t)
				if hasRun {
					b.pays(wire.Applied, "the first call", keep)
				}
				b.recoverHome(t)
				b.resolves(wire.TooOld, keep, began)
				b.resolves(wire.TooOld, keep, began)
				b.pays(wire.TooOld, "a late attempt", keep)
				b.wait(5 * time.Minute)
				b.pays(wire.TooOld, "a later delivery", keep)
				b.resolves(wire.TooOld, keep, b.home.clock.Wall.UnixMilli())
			}
		}
	}
}

func TestOnlyACallFromAfterALossIsToldOfItsCancellation(t *testing.T) {
	b := newBranches(t)
	b.recoverHome(t)
	b.home.flush()
	b.home.reopen()
	b.wait(2 * time.Minute)
	for range 2 {
		b.resolves(wire.Refused, 0, b.home.clock.Wall.UnixMilli())
		b.resolves(wire.TooOld, 0, startClock.Wall.UnixMilli())
		b.resolves(wire.TooOld, 0, 0)
	}
}

func TestAResolveLiftsNoTraceOfANamesSecondUse(t *testing.T) {
	b := newBranches(t)
	b.pays(wire.Applied, "the first use", time.Hour)
	b.wait(61 * time.Minute)
	b.home.sweepAll()
	older := b.home.exported(t)
	b.pays(wire.Applied, "the second use", time.Hour)
	b.home = older
	b.home.clock.LostIn = 1
	b.wait(time.Second)
	b.resolves(wire.TooOld, 0, 0)
	b.wait(2 * time.Minute)
	b.pays(wire.TooOld, "its second delivery", time.Hour)
}

func TestAnEraWithoutALossStillCancels(t *testing.T) {
	b := newBranches(t)
	b.home.clock.Issuer.Era = 1
	b.resolves(wire.Refused, 0, 0)
}

func TestALossBarsNoNewCallAndNoCommitInOnePartition(t *testing.T) {
	b := newBranches(t)
	b.recoverHome(t)
	b.pays(wire.Applied, "a new call", 0)
	b.home.answersWith(wire.Applied, "an older call without guests", commitAt(startClock.Wall, 3, add("gold", 1)))
}

func TestAnIdleShardLogsItsLossAndStaysEmpty(t *testing.T) {
	o := newOffice(t)
	o.Configure(&cluster.Config{LostIn: 1})
	if !o.Moving(false) {
		t.Fatal("the head has nothing to do")
	}
	now := o.clock
	now.At, now.LostIn = cluster.Position{Epoch: o.Applied().Epoch, Seq: o.Applied().Seq + 1}, 1
	stage := o.Origin().Stage
	if p, m := o.ExecuteMove(now), &o.overlay.meta; !p.Made() || m.carried().Lost != clockAt(now.Wall) || m.origin.Stage != stage {
		t.Errorf("the shard has the loss %+v and the stage %d", m.lost, m.origin.Stage)
	}
}

func TestACommitFromLevel1PaysItsGuestOnceAfterALoss(t *testing.T) {
	for _, keep := range []time.Duration{unnamed, 0} {
		b := newBranches(t)
		b.home.clock.Level, b.guest.clock.Level = release.Level1, release.Level1
		began := b.home.clock.Wall
		b.pays(wire.Applied, "the first call", keep)
		b.home.clock.Level, b.guest.clock.Level = release.Level2, release.Level2
		b.recoverHome(t)
		b.ahead = began.Sub(b.home.clock.Wall)
		b.pays(wire.TooOld, "its retry", keep)
	}
}

func TestOnlyAMarkThatCoversItsCallLiftsATrace(t *testing.T) {
	b := newBranches(t)
	b.pays(wire.Applied, "the first use", time.Hour)
	b.wait(61 * time.Minute)
	b.home.sweepAll()
	older := b.home.exported(t)
	b.pays(wire.Applied, "the second use", time.Hour)
	b.home = older
	b.wait(time.Second)
	b.pays(wire.TooOld, "its second delivery", time.Hour)
}

func TestAGuestTakesNoPartOfAnIDThatIsPastItsWindow(t *testing.T) {
	b := newBranches(t)
	b.guest.commitRecords(&newHorizon{ids.Horizon{Edge: clockAt(startClock.Wall) + 1}})
	b.pays(wire.TooOld, "a call whose trace may have gone", unnamed)
}

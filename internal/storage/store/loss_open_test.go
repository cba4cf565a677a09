package store

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/knownbug"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/feed"
)

func TestAnUpdateWithoutATrueBeginningCommitsOnceAfterALoss(t *testing.T) {
	// A beginning of zero is none.
	for name, ahead := range map[string]time.Duration{"fast clock": 30 * time.Second, "undated": time.UnixMilli(0).Sub(startClock.Wall)} {
		t.Run(name, func(t *testing.T) {
			b := newBranches(t)
			b.ahead = ahead
			if first, second := b.update("winner"), b.update("runner-up"); first != wire.Applied || second != wire.Applied|wire.ReplayBit {
				t.Fatalf("before the loss, the runs got the statuses %d and %d", first, second)
			}
			b.recoverHome(t)
			var broken error
			if b.update("runner-up") == wire.Applied {
				broken = errors.New("both guests are paid")
			}
			knownbug.Shows(t, "after the loss of its home, an update from a fast clock or without a beginning commits again", broken)
		})
	}
}

func TestAReplayTakesTheTimeOfALoss(t *testing.T) {
	b, older, standby := newBranches(t), newOffice(t), newOffice(t)
	older.commitRecords(&SetFeed{hourOfFeed})
	place := changes.Place{HashRange: cluster.AllHashes, Version: older.applied.version}
	standby.commitRecords(&BeginRestore{Backup: "b", Version: 1 << 50})
	b.pays(wire.Applied, "the call", 0)

	b.home, older.clock.LostIn = older, 1
	b.wait(time.Second)
	older.answersWith(wire.Applied, "a call after the loss", commitAt(older.clock.Wall, 2, add("other", 1)))
	page := must(older.ReadFeed(new(feed.Reader), &changes.Question{Raw: true}, place, feed.Budget{Bytes: 1 << 20}))
	if len(page.Records) == 0 {
		t.Fatal("the feed has nothing from after the loss")
	}
	step := must(DecodeStep(EncodeStep(&Replay{Backup: "b", Next: ReplayPoint{Count: 1}, Records: page.Records}, older.clock.Wall)))
	standby.commitRecords(step, &FinishReplay{"b", ReplayPoint{Count: 1}})

	resolve := &wire.Request{Kind: wire.KindResolve, Partition: commitAt(startClock.Wall, 1).Partition, Name: []byte("order")}
	older.answersWith(wire.TooOld, "a resolve at the source", resolve)
	var broken error
	if standby.outcome(resolve).Reason == wire.ReasonCancelled {
		broken = errors.New("a call whose guest is paid is reported as cancelled")
	}
	knownbug.Shows(t, "the time of a loss does not reach a standby", broken)
}

func TestAPlainResolveBarsAnEndedNameOnlyBrieflyAfterALoss(t *testing.T) {
	reuse := func(b *branches) error {
		b.pays(wire.Applied, "the first use", time.Second)
		b.wait(time.Minute)
		// The harness would take a parked call of the sweep for the resolve.
		b.home.sweepAll()
		b.resolves(wire.TooOld, 0, 0)
		b.wait(24 * time.Hour)
		b.home.sweepAll()
		if status := b.send(time.Second); status != wire.Applied {
			return fmt.Errorf("the next day's call got the status %d", status)
		}
		return nil
	}
	check(t, reuse(newBranches(t)))
	b := newBranches(t)
	b.recoverHome(t)
	knownbug.Shows(t, "after a loss, a plain resolve bars an ended name for good", reuse(b))
}

func TestAnImportedTraceBarsNoFirstUseOfAName(t *testing.T) {
	source := newBranches(t)
	firstUse := func() error {
		target := &branches{home: newOffice(t), guest: source.guest.exported(t)}
		if status := target.send(0); status != wire.Applied {
			return fmt.Errorf("the first use got the status %d", status)
		}
		return nil
	}
	check(t, firstUse())
	source.pays(wire.Applied, "the source's call", 0)
	knownbug.Shows(t, "a guest that is imported without its home bars the first use of a name", firstUse())
}

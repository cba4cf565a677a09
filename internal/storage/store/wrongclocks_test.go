package store

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/knownbug"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

func TestASlowMemberLetsNoCallPassACheckOrItsGap(t *testing.T) {
	const behind = 10 * time.Minute
	b := newBranches(t)
	b.pays(wire.Applied, "the call", unnamed)
	b.guest = newOffice(t)
	b.loseHome(t)
	// The only other member is down, so the head goes by the slow one.
	b.home.clock.Doubt, b.home.clock.Stamp = behind, b.home.clock.Wall.Add(-behind)
	b.tellOfLoss()
	b.resolves(wire.Retryable, unnamed, 0)
	job := b.home.Check()
	later := cross.Hold{Label: cross.LabelOf(commitAt(startClock.Wall, 1), [][]byte{[]byte("p")}), Age: cross.Age(b.home.clock.Wall.UnixNano())}
	if held := record.PartOf(&later); !held.MayBeLost(job.Homes()) {
		t.Error("the check does not wait for a hold from just before the loss")
	}
	b.home.clock.Doubt = 0
	b.home.commitRecords(job.End(true))
	b.pays(wire.TooOld, "its retry behind a gap", unnamed)
}

func TestANewExpiringIDPassesACheckOnlyOnceThatHasTakenAMinute(t *testing.T) {
	b := newBranches(t)
	b.tellOfLoss()
	update := commitAt(b.home.clock.Wall.Add(61*time.Second), 1, add("gold", 1))
	update.Kind = wire.KindUpdate
	b.wait(30 * time.Second)
	b.home.answersWith(wire.Retryable, "an update from a fast clock", update)
	b.wait(31 * time.Second)
	b.home.answersWith(wire.Applied, "an update after the minute", update)
}

func TestAFastHeadThatNobodyOutvotesLeavesNoGapInTheFuture(t *testing.T) {
	const day = 24 * time.Hour
	b := newBranches(t)
	right := b.home.clock.Wall
	b.home.clock.Wall, b.home.clock.Doubt = right.Add(day), day
	b.tellOfLoss()
	end := new(b.home.Check()).End(true)
	if _, err := b.home.ExecuteRecord(end, b.home.now()); err == nil {
		t.Fatal("the check ends while the clocks disagree")
	}
	b.home.clock.Wall, b.home.clock.Doubt = right, 0
	b.home.commitRecords(end)
	b.pays(wire.Applied, "a new call", 0)
}

func TestAFastHeadThatNobodyOutvotesKeepsNoNameForLonger(t *testing.T) {
	const day, keep = 24 * time.Hour, 2 * time.Second
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
	first, right := namedAt(r, keep), r.clock
	r.clock.Wall, r.clock.Doubt = right.Wall.Add(day), day
	r.outcome(first)
	r.clock = right
	r.wait(2 * keep)
	r.sweepAll()
	var broken error
	if r.outcome(namedAt(r, keep)).Replay {
		broken = errors.New("a new call after the end gets a replay")
	}
	knownbug.Shows(t, "a fast head that hears only one member keeps names for longer", broken)
}

func TestAPastLeapOfTheClocksBarsNoNewCallAfterAGap(t *testing.T) {
	b := newBranches(t)
	b.home.clock.Stamp = b.home.clock.Wall.Add(24 * time.Hour)
	b.home.write(add("other", 1))
	b.wait(time.Second)
	b.home.clock.Stamp = b.home.clock.Wall
	b.tellOfLoss()
	b.home.commitRecords(new(b.home.Check()).End(true))
	b.wait(ids.MaxAhead)
	b.pays(wire.Applied, "a new call", 0)
}

func TestAHeadsFastClockKeepsNoNameForLonger(t *testing.T) {
	const day, keep = 24 * time.Hour, 2 * time.Second
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
	first, right := namedAt(r, keep), r.clock
	r.clock.Wall, r.clock.Doubt, r.clock.Lead = right.Wall.Add(day), day, day
	if got := r.outcome(namedAt(r, keep)); got.Status != wire.Retryable {
		t.Errorf("a call whose clock sides with the head's got %+v", got)
	}
	r.outcome(first)
	r.clock = right
	r.wait(2 * keep)
	r.sweepAll()
	if got := r.outcome(namedAt(r, keep)); got.Status != wire.Applied || got.Replay {
		t.Errorf("a new call after the end got %+v", got)
	}
}

func TestNoUpdatePassesALongCheckForHavingHadTwoFastClocks(t *testing.T) {
	const ahead = 10 * time.Minute
	b := newBranches(t)
	right := b.home.clock.Wall
	update := func(guest string) *wire.Request {
		r := prizeFor(guest, right.Add(ahead))
		r.Name, r.Began = nil, 0
		return r
	}
	b.wait(ahead)
	if status := b.sendAs(update("winner")); status != wire.Applied {
		t.Fatalf("the first run got the status %d", status)
	}
	b.loseHome(t)
	b.home.clock = newOffice(t).clock
	b.tellOfLoss()
	b.home.wait(ahead)
	var broken error
	if b.sendAs(update("runner-up")) == wire.Applied {
		broken = errors.New("it has paid a second guest")
	}
	knownbug.Shows(t, "an update whose caller and old head were both ahead passes a check that has taken a minute", broken)
}

package store

import (
	"errors"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/knownbug"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// resolvesAs asks about a call that begins now.
func (b *branches) resolvesAs(name string, want wire.Status) {
	b.home.t.Helper()
	r := commitAt(b.home.clock.Wall, 1)
	r.Kind, r.Ops, r.Name, r.Began = wire.KindResolve, nil, []byte(name), b.home.clock.Wall.UnixMilli()
	b.home.answersWith(want, "a resolve of "+name, r)
}

func TestACheckThatLacksPartsStopsEveryCallFromBeforeTheLoss(t *testing.T) {
	b := newBranches(t)
	if status := b.update("winner"); status != wire.Applied {
		t.Fatalf("the first run got the status %d", status)
	}
	b.guest = b.guest.exported(t)
	b.recoverHome(t)
	b.home.flush()
	b.home.reopen()
	if status := b.update("runner-up"); status != wire.TooOld {
		t.Errorf("the same call with another guest got the status %d", status)
	}
	b.resolves(wire.TooOld, unnamed, 0)
	b.home.answersWith(wire.TooOld, "the call that the resolve has stopped", commitAt(startClock.Wall, 1, add("gold", 1)))
	b.home.answersWith(wire.Applied, "an older call without guests", commitAt(startClock.Wall, 3, add("gold", 1)))
	b.pays(wire.Applied, "a new call", 0)
	b.resolvesAs("prize", wire.TooOld)
	b.wait(2 * time.Minute)
	b.resolvesAs("prize", wire.TooOld)
	b.resolvesAs("another", wire.Refused)
}

func TestRowsThatCameBeforeTheLastSurvivingWriteLeaveNoGap(t *testing.T) {
	b := newBranches(t)
	b.update("winner")
	b.guest = b.guest.exported(t)
	b.wait(time.Second)
	b.home.write(add("other", 1))
	b.wait(time.Second)
	b.tellOfLoss()
	b.check()
	b.resolves(wire.Refused, 0, 0)
}

func TestAShardSaysThatItLacksThePartsOfAnImportedGuest(t *testing.T) {
	b := newBranches(t)
	b.update("winner")
	q, start := changes.Question{Parts: true, Since: startClock.Wall.UnixMilli()}, changes.Place{HashRange: cluster.AllHashes, Stage: changes.Starting}
	for guest, want := range map[*office]changes.Status{b.guest: changes.Served, b.guest.exported(t): changes.TooOld} {
		if page := must(guest.ReadFeed(new(feed.Reader), &q, start, feed.Budget{Bytes: 1 << 20})); page.Status != want {
			t.Errorf("the page has the status %d, want %d", page.Status, want)
		}
	}
}

func TestAnImportedLossStopsTheCallsOfItsLastHour(t *testing.T) {
	b := newBranches(t)
	b.wait(time.Second)
	b.home.adopts(record.LossRow([]byte("p"), ids.Millis(b.home.clock.Wall.UnixMilli())))
	if status := b.update("runner-up"); status != wire.TooOld {
		t.Errorf("a call from before the loss got the status %d", status)
	}
}

func TestAReplayThatEndsBeforeACheckCancelsNoCallThatAGuestHasApplied(t *testing.T) {
	b, older, standby := newBranches(t), newOffice(t), newOffice(t)
	older.commitRecords(&record.SetFeed{Settings: hourOfFeed})
	place := changes.Place{HashRange: cluster.AllHashes, Version: older.applied.Version}
	standby.commitRecords(&record.BeginRestore{Backup: "b", Version: 1 << 50})
	b.pays(wire.Applied, "the call", 0)

	b.home = older
	b.wait(time.Second)
	b.tellOfLoss()
	page := must(older.ReadFeed(new(feed.Reader), &changes.Question{Raw: true}, place, feed.Budget{Bytes: 1 << 20}))
	end, lost := record.ReplayPoint{Count: 1}, older.Database().Tail.View().Losses.At(page.Time)
	step := must(record.DecodeStep(record.EncodeStep(&record.Replay{Backup: "b", Next: end, Lost: ids.Millis(lost), Records: page.Records}, older.clock.Wall)))
	standby.commitRecords(step, &record.FinishReplay{Backup: "b", At: end})
	resolve := commitAt(startClock.Wall, 1)
	resolve.Kind, resolve.Ops, resolve.Name = wire.KindResolve, nil, []byte("order")
	standby.answersWith(wire.TooOld, "the resolve", resolve)
}

func TestAFeedTellsOfALossForTheTimesBeforeItsCheckOrAfterAGap(t *testing.T) {
	for _, gap := range []bool{false, true} {
		b := newBranches(t)
		b.home.commitRecords(&record.SetFeed{Settings: hourOfFeed})
		b.wait(time.Second)
		b.tellOfLoss()
		lost := b.home.clock.Wall.UnixMilli()
		b.wait(time.Second)
		b.home.commitRecords(new(b.home.Check()).End(gap))
		b.home.flush()
		b.home.reopen()
		b.home.write(add("other", 1))
		ended, after := b.home.clock.Wall.UnixMilli(), int64(0)
		if gap {
			after = lost
		}
		for before, want := range map[int64]int64{lost - 500: lost - 500, ended: ended, ended + 1: after} {
			if got := b.home.Database().Tail.View().Losses.At(before); got != want {
				t.Errorf("with gap %v, the records before %d go with the loss %d, want %d", gap, before, got, want)
			}
		}
	}
}

func TestAShardThatHearsOfALateGuestStopsItsUpdate(t *testing.T) {
	b := newBranches(t)
	if status := b.update("winner"); status != wire.Applied {
		t.Fatalf("the first run got the status %d", status)
	}
	b.guest = newOffice(t)
	b.recoverHome(t)
	b.home.flush()
	b.home.reopen()
	b.wait(time.Hour / 2)
	b.home.commitRecords(&record.Inherit{Lost: b.home.Checked()})
	if status := b.update("runner-up"); status != wire.TooOld {
		t.Errorf("the same call with another guest got the status %d", status)
	}
	b.pays(wire.Applied, "a new call", 0)
}

func TestAShardInheritsNoBoundFromTheFuture(t *testing.T) {
	o := newOffice(t)
	later := record.ClockAt(o.clock.Wall.Add(time.Hour))
	for _, step := range []record.Inherit{{Lost: later}, {Edge: later}, {Earliest: later}} {
		if _, err := o.ExecuteRecord(&step, o.now()); !errors.Is(err, record.ErrAhead) {
			t.Errorf("%+v gave %v", step, err)
		}
	}
}

// losesHomeBehindGap has an update pay a guest whose parts are then gone.
func losesHomeBehindGap(t *testing.T, first *wire.Request) *branches {
	b := newBranches(t)
	if status := b.sendAs(first); status != wire.Applied {
		t.Fatalf("the first run got the status %d", status)
	}
	b.guest = b.guest.exported(t)
	b.recoverHome(t)
	return b
}

func prizeFor(guest string, began time.Time) *wire.Request {
	r := commitAt(began, 1, add("prizes", 1), in(guest, credit("gold", 100)))
	r.Kind, r.Spans, r.Name, r.Began = wire.KindUpdate, true, []byte("prize"), began.UnixMilli()
	return r
}

func TestBehindAGapNoUpdateRunsAgainForBeingUndatedOrFast(t *testing.T) {
	fast := startClock.Wall.Add(50 * time.Second)
	b := losesHomeBehindGap(t, prizeFor("winner", fast))
	if status := b.sendAs(prizeFor("runner-up", fast)); status != wire.TooOld {
		t.Errorf("the call from a fast clock got the status %d", status)
	}
	other := prizeFor("runner-up", time.UnixMilli(wire.BeginAt(b.home.replies[b.home.tags])))
	if other.Name = []byte("another prize"); b.sendAs(other) != wire.Applied {
		t.Error("a new call that takes the offer does not run")
	}
	b.wait(time.Hour - time.Second)
	undated := prizeFor("runner-up", b.home.clock.Wall)
	if undated.Undated = true; b.sendAs(undated) != wire.TooOld {
		t.Error("an undated call runs")
	}
}

const missedTraces = "an incomplete check misses the traces of a lost commit"

func TestBehindAGapNoOtherCallPaysASecondGuest(t *testing.T) {
	unnamed := func(guest string) *wire.Request {
		r := prizeFor(guest, startClock.Wall.Add(50*time.Second))
		r.Name, r.Began = nil, 0
		return r
	}
	for way, calls := range map[string][2]*wire.Request{
		"a new delivery":                   {prizeFor("winner", startClock.Wall), prizeFor("runner-up", startClock.Wall.Add(2*time.Minute))},
		"an expiring ID from a fast clock": {unnamed("winner"), unnamed("runner-up")},
	} {
		t.Run(way, func(t *testing.T) {
			b := losesHomeBehindGap(t, calls[0])
			b.wait(2 * time.Minute)
			var broken error
			if b.sendAs(calls[1]) == wire.Applied {
				broken = errors.New("it has paid")
			}
			knownbug.Shows(t, missedTraces, broken)
		})
	}
}

func TestBehindAGapNoLateUndatedCallPaysASecondGuest(t *testing.T) {
	undated := func(guest string, sent time.Time) *wire.Request {
		r := prizeFor(guest, sent)
		r.Undated = true
		return r
	}
	b := losesHomeBehindGap(t, undated("winner", startClock.Wall))
	b.wait(time.Hour + time.Minute)
	var broken error
	if b.sendAs(undated("runner-up", b.home.clock.Wall)) == wire.Applied {
		broken = errors.New("it has paid")
	}
	knownbug.Shows(t, missedTraces, broken)
}

func TestBehindAGapNoLateResolveCancelsAnUpdateThatHasPaid(t *testing.T) {
	b := losesHomeBehindGap(t, prizeFor("winner", startClock.Wall))
	b.wait(2 * time.Minute)
	resolve := prizeFor("winner", b.home.clock.Wall)
	resolve.Kind, resolve.Ops, resolve.Spans = wire.KindResolve, nil, false
	var broken error
	if b.home.outcome(resolve).Reason == wire.ReasonCancelled {
		broken = errors.New("it is cancelled")
	}
	knownbug.Shows(t, missedTraces, broken)
}

package store

import (
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn"
)

func TestTheEndOfAnOutcomeThatChangedNothingLiftsNoTrace(t *testing.T) {
	for _, kind := range []wire.Kind{wire.KindResolve, wire.KindCommit} {
		b := newBranches(t)
		b.pays(wire.Applied, "the first delivery", time.Hour)
		b.loseHome(t)
		r := commitAt(b.home.clock.Wall, 1, add("orders", -1))
		if r.Kind, r.Name, r.Keep, r.Began = kind, []byte("order"), 3000, b.home.clock.Wall.UnixMilli(); kind == wire.KindResolve {
			r.Ops = nil
		}
		b.home.answersWith(wire.Refused, "a call with a short keep", r)
		b.wait(time.Minute)
		b.home.sweepAll()
		b.pays(wire.TooOld, "the second delivery", time.Hour)
		b.wait(time.Hour)
		b.pays(wire.Applied, "a call after the first one's end", time.Hour)
	}
}

// paysAgain delivers a use of the name that has paid the guest, and is still kept.
func (b *branches) paysAgain() error {
	b.wait(time.Second)
	b.home.sweepAll()
	b.wait(2 * time.Minute)
	if status := b.send(time.Hour); status != wire.TooOld {
		return fmt.Errorf("the second delivery got the status %d", status)
	}
	return nil
}

func TestTheCopyOfAnOlderHomeLiftsNoTraceOfALaterUse(t *testing.T) {
	b := newBranches(t)
	b.pays(wire.Applied, "the first use", time.Minute)
	var first []txn.Write
	check(t, record.EachRow(encodeCapture(t, b.home.Capture()), func(row *record.Row) {
		if row.Kind == record.NamedIDRow && string(row.Name) == "order" {
			value := row.Value
			value.Bytes = append([]byte(nil), value.Bytes...)
			first = append(first, txn.Write{Key: []byte("order"), Value: value})
		}
	}))
	b.wait(2 * time.Minute)
	b.home.sweepAll()
	b.pays(wire.Applied, "the second use", time.Hour)
	b.loseHome(t)
	copier := &locker{b.home.replica, record.Lock{Owner: 1}}
	b.home.answers(nil, copier.take())
	step := copier.write(1)
	step.IDs = first
	b.home.answers(nil, step, copier.open())
	check(t, b.paysAgain())
}

func TestAThawAtLevel2LiftsNoTraceOfALaterUse(t *testing.T) {
	b := newBranches(t)
	b.home.clock.Level, b.guest.clock.Level = release.Level2, release.Level2
	b.pays(wire.Applied, "the first use", time.Minute)
	older := newOffice(t)
	older.clock = b.home.clock
	for _, e := range b.home.log {
		older.commitPayload(e.Payload)
	}
	older.commitRecords(&record.Switch{Kind: record.Freeze})
	b.wait(2 * time.Minute)
	b.home.sweepAll()
	b.pays(wire.Applied, "the second use", time.Hour)
	b.wait(time.Second)
	older.clock, b.home = b.home.clock, older
	b.home.commitRecords(&record.Switch{Kind: record.Thaw, After: 1})
	check(t, b.paysAgain())
}

// forgets erases the ID that send uses.
func (b *branches) forgets() {
	t := b.home.t
	t.Helper()
	check(t, record.EachRow(encodeCapture(t, b.home.Capture()), func(row *record.Row) {
		if row.Kind == record.NamedIDRow && string(row.Name) == "order" {
			b.home.answersWith(wire.Applied, "the erasure", &wire.Request{Kind: wire.KindForgetID, Partition: row.Partition, Name: row.Name, Verdict: &row.Value})
		}
	}))
}

// usesAlone commits under that ID with no guest.
func (b *branches) usesAlone(keep time.Duration) {
	b.home.t.Helper()
	r := commitAt(b.home.clock.Wall, 1, add("orders", 1))
	r.Name, r.Keep, r.Began = []byte("order"), keep.Milliseconds(), b.home.clock.Wall.UnixMilli()
	b.home.answersWith(wire.Applied, "a use without guests", r)
}

func (b *branches) sweepAfter(d time.Duration) {
	b.wait(d)
	b.home.sweepAll()
}

func atBothLevels(t *testing.T, run func(t *testing.T, b *branches)) {
	for _, level := range []release.Level{release.Level2, release.Level3} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) {
			b := newBranches(t)
			b.home.clock.Level, b.guest.clock.Level = level, level
			run(t, b)
		})
	}
}

func TestANamePaysItsGuestAgainAsSoonAsItHasEnded(t *testing.T) {
	atBothLevels(t, func(t *testing.T, b *branches) {
		for range 3 {
			b.pays(wire.Applied, "a use", 2*time.Second)
			b.sweepAfter(2*time.Second + time.Millisecond)
		}
	})
}

func TestTheEndOfAnotherUseLiftsNoTrace(t *testing.T) {
	for _, keep := range []time.Duration{0, time.Hour} {
		atBothLevels(t, func(t *testing.T, b *branches) {
			b.pays(wire.Applied, "the first delivery", keep)
			b.loseHome(t)
			b.usesAlone(time.Second)
			b.sweepAfter(2 * time.Second)
			b.pays(wire.TooOld, "a delivery just after the other use", keep)
			check(t, b.paysAgain())
		})
	}
}

func TestAnErasureOutlastsLaterUsesAndTheFenceOfARestore(t *testing.T) {
	atBothLevels(t, func(t *testing.T, b *branches) {
		b.pays(wire.Applied, "the first use", 0)
		b.forgets()
		b.sweepAfter(2 * time.Minute)
		b.usesAlone(time.Second)
		restorer := &locker{b.home.replica, record.Lock{Owner: 1}}
		b.home.answers(nil, restorer.take())
		step := restorer.write(1)
		step.IDs = []txn.Write{{Key: []byte("order")}}
		b.home.answers(nil, step, restorer.open())
		b.sweepAfter(2 * time.Hour)
		b.home = b.home.exported(t)
		b.home.flush()
		b.home.reopen()
		b.pays(wire.Applied, "the next use", 0)
	})
}

func TestErasingAnEarlierUseLiftsNoTraceOfALaterOne(t *testing.T) {
	atBothLevels(t, func(t *testing.T, b *branches) {
		b.pays(wire.Applied, "the first use", 0)
		older := b.home.exported(t)
		b.forgets()
		b.sweepAfter(2 * time.Minute)
		b.pays(wire.Applied, "the second use", 0)
		older.clock, b.home = b.home.clock, older
		b.wait(time.Second)
		b.forgets()
		check(t, b.paysAgain())
	})
}

func TestANameThatRelease07HasFreedStaysFree(t *testing.T) {
	atBothLevels(t, func(t *testing.T, b *branches) {
		b.pays(wire.Applied, "the first use", 0)
		b.sweepAfter(time.Second)
		// A remnant whose Erased is its From has the bytes that every remnant for good has in that release.
		now, partition := record.ClockAt(b.home.clock.Wall), commitAt(startClock.Wall, 1).Partition
		old := record.RemnantValue(ids.Remnant{Fence: ids.Fence{Gone: now, From: now}, Until: ids.Never, Erased: now})
		b.home.commitRecords(&record.NamedID{Partition: partition, Name: record.RemnantName([]byte("order")), Verdict: old}, &record.NamedID{Partition: partition, Name: []byte("order")})
		b.sweepAfter(time.Hour)
		b.home = b.home.exported(t)
		b.usesAlone(time.Second)
		b.sweepAfter(time.Hour)
		b.pays(wire.Applied, "the next use", 0)
		b.loseHome(t)
		b.home.commitRecords(&record.NamedID{Partition: partition, Name: record.RemnantName([]byte("order")), Verdict: old})
		check(t, b.paysAgain())
	})
}

func TestTheEndOfAnUndatedUseFreesItsGuestsAndNoLaterOnes(t *testing.T) {
	atBothLevels(t, func(t *testing.T, b *branches) {
		b.undated = true
		b.pays(wire.Applied, "the first use", time.Minute)
		b.undated = false
		older := b.home.exported(t)
		older.commitRecords(&record.Switch{Kind: record.Freeze})
		b.sweepAfter(time.Minute + time.Millisecond)
		b.pays(wire.Applied, "the second use", 0)
		b.wait(time.Second)
		older.clock, b.home = b.home.clock, older
		b.home.commitRecords(&record.Switch{Kind: record.Thaw, After: 1})
		check(t, b.paysAgain())
	})
}

func TestAnUndatedCallsTraceOutlastsItsEndAndLaterUses(t *testing.T) {
	for _, usedAgain := range []bool{false, true} {
		b := newBranches(t)
		b.undated = true
		b.pays(wire.Applied, "the undated use", time.Minute)
		b.sweepAfter(2 * time.Minute)
		if b.undated = false; usedAgain {
			b.pays(wire.Applied, "a later use", time.Minute)
		}
		b.sweepAfter(24 * time.Hour)
		b.guest.sweepAll()
		b.recoverHome(t)
		b.undated = true
		b.pays(wire.TooOld, "a late attempt", time.Minute)
		b.resolves(wire.TooOld, 0, 0)
		b.undated = false
		b.pays(wire.Applied, "a new call", time.Minute)
	}
}

func TestAGuestRefusesACallWhoseTraceHasGone(t *testing.T) {
	b := newBranches(t)
	b.pays(wire.Applied, "the call", time.Minute)
	b.wait(24 * time.Hour)
	b.guest.sweepAll()
	b.loseHome(t)
	// It asks for no keep, so the older home has no reason to refuse it.
	b.ahead = startClock.Wall.Sub(b.home.clock.Wall)
	b.pays(wire.TooOld, "its repeat", 0)
	if offer := wire.BeginAt(b.home.replies[b.home.tags]); offer != b.home.clock.Wall.UnixMilli() {
		t.Errorf("a first attempt is offered the beginning %d", offer)
	}
}

func TestAnUndatedNameOfRelease08EndsInItsGuestAfterTheUpgrade(t *testing.T) {
	b := newBranches(t)
	b.home.clock.Level, b.undated = release.Level3, true
	b.pays(wire.Applied, "the undated use", time.Minute)
	endless := record.NamedTrace(cross.Life{Began: b.home.clock.Wall.UnixMilli()})
	b.guest.commitRecords(&record.NamedID{Partition: []byte("guest"), Name: record.HomeTraceName([]byte("p"), []byte("order")), Verdict: endless})
	b.home.clock.Level, b.undated = release.Highest, false
	b.sweepAfter(2 * time.Minute)
	b.pays(wire.Applied, "a new call", time.Minute)
}

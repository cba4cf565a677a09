package store

import (
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/knownbug"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn"
)

// olderHome needs an operator's import or copy. No shard hears of a loss then.
const olderHome = "a home that is older than its guests, with no forced recovery, frees a use that it does not know"

// isFree makes a new use of the name, which nothing should bar.
func (b *branches) isFree() error {
	if status := b.send(0); status != wire.Applied {
		return fmt.Errorf("a new use got the status %d", status)
	}
	b.exchange()
	return nil
}

// freeByHand is what the manual advises for a name that stays barred.
func (b *branches) freeByHand() {
	b.home.t.Helper()
	b.sweepAfter(2 * time.Minute)
	b.usesAlone(0)
	b.forgets()
	b.sweepAfter(2 * time.Minute)
	b.pays(wire.Applied, "a use after the advice", 0)
}

// paysUndated uses the name with another guest, and does not tell when it began.
func (b *branches) paysUndated(t *testing.T, keep time.Duration) {
	t.Helper()
	other := &branches{home: b.home, guest: newOffice(t), undated: true}
	other.guest.clock = b.guest.clock
	other.pays(wire.Applied, "an undated use", keep)
}

// hearsOfGap makes the home unsure of all that began until now.
func (b *branches) hearsOfGap() {
	b.wait(time.Millisecond)
	b.home.commitRecords(&record.Inherit{Lost: record.ClockAt(b.home.clock.Wall)})
	b.wait(time.Millisecond)
}

// losses are the ways in which a home hears of one.
var losses = map[string]func(*branches){
	"a complete check": func(b *branches) { b.tellOfLoss(); b.check() },
	"a gap":            (*branches).hearsOfGap,
}

const longKeep, slowVotes = time.Hour, 500 * time.Millisecond

// thawsOlderHome has a home go back to an earlier use from one with slow votes, and end it at a time after that one's Prepare.
func thawsOlderHome(t *testing.T, sincePrepare time.Duration, hear func(*branches)) *branches {
	b := newBranches(t)
	b.usesAlone(time.Second)
	older := b.home.exported(t)
	older.commitRecords(&record.Switch{Kind: record.Freeze})
	b.sweepAfter(2 * time.Minute)
	b.start(longKeep)
	b.wait(slowVotes)
	b.exchange()
	b.exchange()
	b.wait(sincePrepare - slowVotes)
	older.clock, b.home = b.home.clock, older
	hear(b)
	b.home.commitRecords(&record.Switch{Kind: record.Thaw, After: 1})
	b.sweepAfter(10 * time.Millisecond)
	return b
}

// A guest counts a keep from the Prepare, since it never learns the time of the outcome.
func TestAThawEndsALostKeepNoEarlierThanItsPrepareAllows(t *testing.T) {
	thawsOlderHome(t, longKeep-slowVotes/2, func(*branches) {}).pays(wire.TooOld, "a delivery within the keep from the Prepare", longKeep)
	var broken error
	if status := thawsOlderHome(t, longKeep+slowVotes/2, func(*branches) {}).send(longKeep); status != wire.TooOld {
		broken = fmt.Errorf("a delivery within the keep from the outcome got the status %d", status)
	}
	knownbug.Shows(t, olderHome, broken)
}

func TestAfterALossAFastClockPassesNoTraceEarly(t *testing.T) {
	b := newBranches(t)
	b.start(longKeep)
	b.wait(slowVotes)
	b.exchange()
	b.exchange()
	b.recoverHome(t)
	b.wait(startClock.Wall.Add(longKeep + slowVotes/2).Sub(b.home.clock.Wall))
	b.ahead = ids.MaxAhead
	var broken error
	if status := b.send(longKeep); status != wire.TooOld {
		broken = fmt.Errorf("a delivery within the keep from the outcome got the status %d", status)
	}
	knownbug.Shows(t, "a trace's minute serves both the votes and a fast clock", broken)
}

func TestAfterALossAThawEndsNoKeepEarly(t *testing.T) {
	for name, hear := range losses {
		t.Run(name, func(t *testing.T) {
			b := thawsOlderHome(t, longKeep+slowVotes/2, hear)
			b.pays(wire.TooOld, "a delivery within the keep from the outcome", longKeep)
			b.sweepAfter(time.Minute)
			b.pays(wire.Applied, "a call a minute after the end", longKeep)
		})
	}
}

func TestOnlyAGapMakesANewNameWaitAMinuteAfterItsEnd(t *testing.T) {
	for name, want := range map[string]wire.Status{"a complete check": wire.Applied, "a gap": wire.TooOld} {
		b := newBranches(t)
		losses[name](b)
		b.pays(wire.Applied, "the first use", time.Second)
		b.sweepAfter(2 * time.Second)
		b.pays(want, "a use just after the end, with "+name, time.Second)
		b.sweepAfter(time.Minute)
		b.pays(wire.Applied, "a use a minute later, with "+name, time.Second)
	}
}

func TestTheEndOfAnUndatedUseFreesNoGuestAfterAnyGap(t *testing.T) {
	for gaps := 1; gaps <= 2; gaps++ {
		b := newBranches(t)
		b.pays(wire.Applied, "the lost use", 0)
		b.loseHome(t)
		b.hearsOfGap()
		if b.paysUndated(t, time.Minute); gaps == 2 {
			b.hearsOfGap()
		}
		b.sweepAfter(time.Minute)
		if err := b.paysAgain(); err != nil {
			t.Errorf("after %d gaps: %v", gaps, err)
		}
	}
}

func TestTheEndOfAnUndatedUseFreesNoGuestThatComesBackLater(t *testing.T) {
	b := newBranches(t)
	b.pays(wire.Applied, "the lost use", 0)
	late := b.guest
	b.guest = newOffice(t)
	b.recoverHome(t)
	b.wait(time.Second)
	b.paysUndated(t, time.Minute)
	b.sweepAfter(2 * time.Minute)
	late.clock, b.guest = b.guest.clock, late
	b.home.commitRecords(&record.Inherit{Lost: b.home.Checked()})
	check(t, b.paysAgain())
	b.freeByHand()
}

func TestTheEndOfAnUndatedUseFreesNoGuestThatIsNewerThanItsHome(t *testing.T) {
	b := newBranches(t)
	b.pays(wire.Applied, "the use that the home's rows lack", 0)
	b.loseHome(t)
	b.paysUndated(t, time.Minute)
	b.sweepAfter(2 * time.Minute)
	check(t, b.paysAgain())
}

func TestAnUndatedNameIsFreeAfterItsEndInAShardThatHadAGap(t *testing.T) {
	b := newBranches(t)
	b.hearsOfGap()
	b.undated = true
	b.pays(wire.Applied, "the undated use", time.Minute)
	b.undated = false
	b.sweepAfter(time.Hour)
	check(t, b.isFree())
}

// erasesUseFromLevel1 has a home go back to such a use, from a later one, and erase it.
func (b *branches) erasesUseFromLevel1(t *testing.T, hear func(*branches)) {
	b.pays(wire.Applied, "the first use", 0)
	ops := []wire.Op{add("orders", 1), in("guest", credit("gold", 100))}
	older, first := newOffice(t), commitAt(startClock.Wall, 1, ops...)
	first.Spans = true
	unstamped := record.AppendFullVerdict(nil, first, ops, &wire.Outcome{Status: wire.Applied}, nil)
	older.commitRecords(&record.NamedID{Partition: first.Partition, Name: []byte("order"), Verdict: wire.Value{Kind: wire.Bytes, Bytes: unstamped}})
	b.forgets()
	b.sweepAfter(2 * time.Minute)
	b.pays(wire.Applied, "the second use", 0)
	older.clock, b.home = b.home.clock, older
	b.wait(time.Second)
	hear(b)
	b.forgets()
}

func TestErasingAUseFromLevel1LiftsNoTraceOfALaterOne(t *testing.T) {
	for name, hear := range losses {
		t.Run(name, func(t *testing.T) {
			b := newBranches(t)
			b.erasesUseFromLevel1(t, hear)
			check(t, b.paysAgain())
			b.freeByHand()
		})
	}
	t.Run("no loss", func(t *testing.T) {
		b := newBranches(t)
		b.erasesUseFromLevel1(t, func(*branches) {})
		check(t, b.paysAgain())
	})
}

func TestANameThatRelease07HasFreedStaysFreeAfterARestoreOrAnImport(t *testing.T) {
	partition, name := commitAt(startClock.Wall, 1).Partition, []byte("order")
	for way, replace := range map[string]func(*branches){
		"restore": func(b *branches) {
			b.usesAlone(0)
			restorer := &locker{b.home.replica, record.Lock{Owner: 1}}
			b.home.answers(nil, restorer.take())
			step := restorer.write(1)
			step.IDs = []txn.Write{{Key: name}}
			b.home.answers(nil, step, restorer.open())
		},
		"import": func(b *branches) {
			later := record.RemnantValue(ids.Erasure(record.ClockAt(b.home.clock.Wall)))
			b.home.adopts(&record.Row{Kind: record.NamedIDRow, Partition: partition, Name: record.RemnantName(name), Value: later})
		},
	} {
		t.Run(way, func(t *testing.T) {
			b := newBranches(t)
			b.pays(wire.Applied, "the first use", 0)
			b.sweepAfter(time.Second)
			now := record.ClockAt(b.home.clock.Wall)
			old := record.RemnantValue(ids.Remnant{Fence: ids.Fence{Gone: now, From: now}, Until: ids.Never, Erased: now})
			b.home.commitRecords(&record.NamedID{Partition: partition, Name: record.RemnantName(name), Verdict: old}, &record.NamedID{Partition: partition, Name: name})
			b.sweepAfter(time.Hour)
			replace(b)
			b.sweepAfter(time.Hour)
			broken := b.isFree()
			if way == "import" {
				check(t, broken)
				return
			} else if broken != nil {
				b.freeByHand()
			}
			knownbug.Shows(t, "a restore bars a name that release 0.7.0 had freed", broken)
		})
	}
}

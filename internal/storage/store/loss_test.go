package store

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// recoverHome is loseHome on an operator's word, with the check that follows.
func (b *branches) recoverHome(t *testing.T) {
	b.loseHome(t)
	b.tellOfLoss()
	b.check()
}

func (b *branches) tellOfLoss() {
	b.home.clock.Issuer.Era, b.home.clock.LostIn = 1, 1
	b.home.Configure(&cluster.Config{LostIn: 1})
	b.home.outcome(commitAt(b.home.clock.Wall, 2, add("other", 1)))
}

// check does what the job does, and returns how many traces it has brought.
func (b *branches) check() (adopted int) {
	t, job := b.home.t, b.home.Check()
	t.Helper()
	q := changes.Question{Parts: true, Since: int64(job.Since()), Homes: job.Homes()}
	gap := false
	for place, more := (changes.Place{HashRange: cluster.AllHashes, Stage: changes.Starting}), true; more; {
		page := must(b.guest.ReadFeed(new(feed.Reader), &q, place, feed.Budget{Bytes: 1 << 20}))
		if page.Status == changes.TooOld {
			gap, q.Since = true, changes.Oldest
			continue
		}
		check(t, changes.Each(page.Records, func(r *changes.Record) {
			part, is := job.PartIn(r)
			if !is || job.Skip(&part, b.home.clock.Wall.Add(b.jobAhead), b.home.clock.Window) {
				return
			}
			var answer wire.Outcome
			if part.Named {
				answer = b.guest.outcome(part.Question())
			}
			if adoption := part.Adoption(&answer, job.Lost.Before, b.home.clock.Window); adoption != nil {
				b.home.answersWith(wire.Applied, "an adoption", adoption)
				adopted++
			}
		}))
		place, more = page.Next[0], page.Behind
	}
	b.home.commitRecords(job.End(gap))
	return adopted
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

func TestAfterALossAResolveCancelsJustTheCallsThatNoGuestHasApplied(t *testing.T) {
	for _, keep := range []time.Duration{unnamed, 0} {
		for _, began := range []int64{0, startClock.Wall.UnixMilli(), startClock.Wall.Add(50 * time.Second).UnixMilli()} {
			for hasRun, want := range map[bool]wire.Status{true: wire.TooOld, false: wire.Refused} {
				b := newBranches(t)
				if hasRun {
					b.pays(wire.Applied, "the first call", keep)
				}
				b.loseHome(t)
				b.tellOfLoss()
				b.resolves(wire.Retryable, keep, began)
				b.pays(wire.Retryable, "a retry before the check", keep)
				b.check()
				b.resolves(want, keep, began)
				b.resolves(want, keep, began)
				b.pays(want, "a late attempt", keep)
				b.home.flush()
				b.home.reopen()
				b.wait(5 * time.Minute)
				b.pays(want, "a later delivery", keep)
				b.resolves(want, keep, b.home.clock.Wall.UnixMilli())
			}
		}
	}
}

func TestAnUncheckedShardGivesNoCutAndAFreezeDoesNotStopItsCheck(t *testing.T) {
	b := newBranches(t)
	b.pays(wire.Applied, "the call", 0)
	b.loseHome(t)
	b.tellOfLoss()
	b.home.commitRecords(&record.Switch{Kind: record.Freeze})
	b.home.flush()
	b.home.reopen()
	if b.home.RequireChecked() == nil {
		t.Error("the shard gives a cut that lacks a trace")
	}
	b.check()
	check(t, b.home.RequireChecked())
	b.home.clock.LostIn = 0
	b.home = b.home.exported(t)
	b.resolves(wire.TooOld, 0, 0)
}

func TestACheckReadsOnlyThePartsSinceTheLastSurvivingTime(t *testing.T) {
	b := newBranches(t)
	b.pays(wire.Applied, "a call that survives", unnamed)
	b.wait(time.Second)
	b.home.write(add("other", 1))
	older := b.home.log
	b.wait(time.Second)
	b.pays(wire.Applied, "a call that is lost", 0)
	b.loseHome(t)
	for _, e := range older {
		b.home.commitPayload(e.Payload)
	}
	// An operator's record may be the first that the new head logs.
	b.home.clock.LostIn = 1
	b.home.commitRecords(&record.Switch{Kind: record.Thaw})
	if adopted := b.check(); adopted != 1 {
		t.Errorf("the check has brought %d traces", adopted)
	}
	b.resolves(wire.TooOld, 0, 0)
}

func TestARefillAfterTheCheckNeedsAnother(t *testing.T) {
	b := newBranches(t)
	o := b.home
	o.clock.LostIn = 1
	o.commitRecords(&record.Switch{Kind: record.Freeze})
	early := o.Check()
	if o.RequireChecked() == nil || !early.Due || !o.Check().Refillable {
		t.Fatalf("an empty, frozen shard has the check %+v", o.Check())
	}
	b.check()
	b.wait(time.Second)
	o.commitRecords(&record.BeginRestore{Backup: "b", Version: 1 << 50})
	during := o.Check()
	if _, err := o.ExecuteRecord(during.End(false), o.now()); err == nil || during.Open {
		t.Error("a check runs amid the refill")
	}
	o.commitRecords(&record.FinishRestore{Backup: "b"})
	if _, err := o.ExecuteRecord(early.End(false), o.now()); err == nil || !o.Check().Due || o.Origin().Stage != record.Restored {
		t.Errorf("the refilled shard has the check %+v, and an earlier one ends with %v", o.Check(), err)
	}
}

func TestAtLevel2EachHeadChecksUntilLevel3RecordsIt(t *testing.T) {
	b := newBranches(t)
	b.home.clock.Level, b.guest.clock.Level = release.Level2, release.Level2
	b.update("winner")
	b.recoverHome(t)
	for _, level := range []release.Level{release.Level2, release.Level3} {
		if status := b.update("runner-up"); status != wire.TooOld || b.home.applied.Level != release.Level2 {
			t.Fatalf("after the check the update gets the status %d, at level %d", status, b.home.applied.Level)
		}
		b.home.DropUncommitted()
		b.resolves(wire.Retryable, 0, 0)
		b.home.clock.Level = level
		b.check()
	}
	b.home.DropUncommitted()
	b.resolves(wire.TooOld, 0, 0)
	b.wait(2 * time.Minute)
	b.resolvesAs("another", wire.Refused)
}

func TestAReplayTakesTheTracesOfACheck(t *testing.T) {
	b, older, standby := newBranches(t), newOffice(t), newOffice(t)
	older.commitRecords(&record.SetFeed{Settings: hourOfFeed})
	place := changes.Place{HashRange: cluster.AllHashes, Version: older.applied.Version}
	standby.commitRecords(&record.BeginRestore{Backup: "b", Version: 1 << 50})
	b.pays(wire.Applied, "the call", 0)

	b.home = older
	b.wait(time.Second)
	b.tellOfLoss()
	b.check()
	page := must(older.ReadFeed(new(feed.Reader), &changes.Question{Raw: true}, place, feed.Budget{Bytes: 1 << 20}))
	step := must(record.DecodeStep(record.EncodeStep(&record.Replay{Backup: "b", Next: record.ReplayPoint{Count: 1}, Records: page.Records}, older.clock.Wall)))
	standby.commitRecords(step, &record.FinishReplay{Backup: "b", At: record.ReplayPoint{Count: 1}})
	b.home = standby
	b.resolves(wire.TooOld, 0, 0)
}

func TestAPlainResolveBarsAnEndedNameOnlyBrieflyAfterALoss(t *testing.T) {
	b := newBranches(t)
	b.recoverHome(t)
	b.pays(wire.Applied, "the first use", time.Second)
	b.wait(time.Minute)
	// The harness would take a parked call of the sweep for the resolve.
	b.home.sweepAll()
	b.resolves(wire.TooOld, 0, 0)
	b.wait(24 * time.Hour)
	b.home.sweepAll()
	b.pays(wire.Applied, "the next day's call", time.Second)
}

func TestACheckBarsNoNameThatHasEnded(t *testing.T) {
	b := newBranches(t)
	b.pays(wire.Applied, "the first use", time.Second)
	b.wait(24 * time.Hour)
	b.guest.sweepAll()
	b.recoverHome(t)
	b.pays(wire.Applied, "the next day's call", time.Second)
}

func TestAResolveLiftsNoTraceOfANamesSecondUse(t *testing.T) {
	b := newBranches(t)
	b.pays(wire.Applied, "the first use", time.Hour)
	b.wait(61 * time.Minute)
	b.home.sweepAll()
	older := b.home.exported(t)
	b.pays(wire.Applied, "the second use", time.Hour)
	b.home = older
	b.wait(time.Second)
	b.tellOfLoss()
	b.check()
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
	if p, m := o.ExecuteMove(now), &o.overlay.Meta; !p.Made() || m.Carried().Lost != record.ClockAt(now.Wall) || m.Origin.Stage != stage {
		t.Errorf("the shard has the loss %+v and the stage %d", m.Lost, m.Origin.Stage)
	}
}

func TestOnlyARemnantThatCoversItsCallLiftsATrace(t *testing.T) {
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
	b.guest.commitRecords(&record.SetHorizon{Horizon: ids.Horizon{Edge: record.ClockAt(startClock.Wall) + 1}})
	b.pays(wire.TooOld, "a call whose trace may have gone", unnamed)
}

func TestAnEndThatWasPutOffLiftsNoTraceOfALaterUse(t *testing.T) {
	for _, imported := range []bool{false, true} {
		b := newBranches(t)
		b.pays(wire.Applied, "the first use", time.Minute)
		older := b.home.exported(t)
		older.commitRecords(&record.Switch{Kind: record.Freeze})
		b.wait(2 * time.Minute)
		b.home.sweepAll()
		b.pays(wire.Applied, "the second use", time.Hour)
		b.wait(time.Second)
		if older.clock = b.home.clock; imported {
			b.home = older.exported(t)
		} else {
			b.home = older
			b.home.commitRecords(&record.Switch{Kind: record.Thaw, After: 1})
		}
		b.wait(time.Second)
		b.home.sweepAll()
		b.wait(time.Second)
		b.pays(wire.TooOld, "its second delivery", time.Hour)
	}
}

func TestNoClockMakesACheckDropAnExpiringID(t *testing.T) {
	const ahead = 3 * time.Hour
	for _, shardToo := range []bool{false, true} {
		b := newBranches(t)
		b.pays(wire.Applied, "the call", unnamed)
		b.loseHome(t)
		right := b.home.clock
		if b.jobAhead = ahead; shardToo {
			b.home.clock.Stamp = right.Wall.Add(ahead)
		}
		b.tellOfLoss()
		if adopted := b.check(); (adopted == 0) != shardToo {
			t.Errorf("the check has brought %d markers", adopted)
		}
		b.home.clock.Stamp = right.Stamp
		b.resolves(wire.TooOld, unnamed, 0)
	}
}

func TestNoPromotionAndNoFullDiskStopsACheck(t *testing.T) {
	for name, hinder := range map[string]func(*office){
		"ceded": func(o *office) {
			o.commitRecords(&record.Switch{Kind: record.NoteCessions, Cessions: cluster.Cessions{{To: "heir"}}})
		},
		"full": func(o *office) { o.clock.Shortage.State = cluster.DiskOverfull },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBranches(t)
			b.pays(wire.Applied, "the call", 0)
			b.loseHome(t)
			b.tellOfLoss()
			hinder(b.home)
			hinder(b.guest)
			if adopted := b.check(); adopted != 1 {
				t.Errorf("the check has brought %d traces", adopted)
			}
			check(t, b.home.RequireChecked())
		})
	}
}

func TestACheckFindsTheCommitsOfAHistoryThatWasGivenUp(t *testing.T) {
	b := newBranches(t)
	b.pays(wire.Applied, "a call in one history", 0)
	b.loseHome(t)
	b.home.write(add("a later write in the other", 1))
	b.wait(time.Second)
	b.home.clock.LostIn = 1
	b.home.Configure(&cluster.Config{LostIn: 1, ForkedIn: 1})
	b.home.write(add("other", 1))
	b.check()
	b.resolves(wire.TooOld, 0, 0)
}

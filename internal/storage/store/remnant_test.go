package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

func TestAForgottenIDTurnsAwayItsOwnAttemptsAndNoOthers(t *testing.T) { outliveARemnant(t, false) }

func TestARemnantThatAResolveHasRenewedStopsUndatedCallsForGood(t *testing.T) {
	outliveARemnant(t, true)
}

func outliveARemnant(t *testing.T, resolves bool) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
	began := r.clock.Wall.UnixMilli()
	attempt := func(name string, began int64, undated bool) *wire.Request {
		request := commitAt(r.clock.Wall, 1, add("gold", 1))
		request.Name, request.Began, request.Undated = []byte(name), began, undated
		return request
	}
	gets := func(want wire.Status, what string, request *wire.Request) {
		t.Helper()
		if status, _ := wire.Peek(r.beside(request)); status != want {
			t.Fatalf("%s got the status %d, want %d", what, status, want)
		}
	}
	first := attempt("order", began, false)
	r.outcome(first)
	gets(wire.Applied, "forgetting", r.forgetting(first.Partition, first.Name))
	for _, pause := range []time.Duration{0, time.Second, 59 * time.Minute} {
		r.wait(pause)
		r.sweepAll()
		gets(wire.TooOld, "a late attempt", first)
		gets(wire.TooOld, "an attempt with no time", attempt("order", 0, false))
		gets(wire.TooOld, "an attempt that a gateway has dated", attempt("order", r.clock.Wall.UnixMilli(), true))
		if resolves {
			gets(wire.TooOld, "a resolve", &wire.Request{Kind: wire.KindResolve, Partition: first.Partition, Name: first.Name})
		}
		gets(wire.Applied, "the retry of another call", attempt("dated "+pause.String(), began, false))
		gets(wire.Applied, "another call with no time", attempt("undated "+pause.String(), 0, false))
		r.flush()
		r.reopen()
	}
	if r.wait(3 * time.Minute); resolves {
		r.wait(5 * time.Hour)
	}
	r.sweepAll()
	gets(wire.TooOld, "an attempt that outlasts the remnant", first)
	if resolves {
		gets(wire.TooOld, "an attempt with no time, which may be one that was resolved", attempt("order", 0, false))
		gets(wire.Applied, "a new call", attempt("order", r.clock.Wall.UnixMilli(), false))
		return
	}
	gets(wire.Conflict, "a peek at the remnant", &wire.Request{Kind: wire.KindPeek, Partition: first.Partition, Name: record.RemnantName(first.Name)})
	gets(wire.Applied, "a new call with no time", attempt("order", 0, false))
}

func namedAt(r *replica, keep time.Duration) *wire.Request {
	request := commitAt(r.clock.Wall, 1, add("gold", 1))
	request.Name, request.Keep, request.Began = []byte("order"), keep.Milliseconds(), r.clock.Wall.UnixMilli()
	return request
}

func (r *replica) payAndForget(request *wire.Request, between func()) {
	r.outcome(request)
	forget := r.forgetting(request.Partition, request.Name)
	between()
	r.outcome(forget)
}

func TestADelayedRepeatIsNotToldToBeginAgain(t *testing.T) {
	for _, keep := range []time.Duration{0, 10 * time.Second, 24 * time.Hour} {
		r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
		var repeat *wire.Request
		if keep == 0 {
			r.payAndForget(namedAt(r, 0), func() { repeat = namedAt(r, 0); r.wait(time.Second) })
		} else {
			r.outcome(namedAt(r, keep))
			r.wait(keep * 7 / 10)
			repeat = namedAt(r, keep)
			r.wait(keep / 2)
			r.sweepAll()
		}
		reply := r.beside(repeat)
		if status, _ := wire.Peek(reply); status != wire.TooOld || wire.BeginAt(reply) != 0 {
			t.Errorf("the repeat of an ID that is kept for %v got %q", keep, reply)
		}
	}
}

func TestAnUndatedRetryNeverOutlivesItsID(t *testing.T) {
	retry := func(t testing.TB, keep time.Duration) wire.Status {
		r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
		request := namedAt(r, keep)
		if request.Undated = true; keep == 0 {
			r.payAndForget(request, func() {})
		} else {
			r.outcome(request)
		}
		r.wait(1000 * time.Hour)
		r.sweepAll()
		request.Began = r.clock.Wall.UnixMilli()
		return wire.Status(r.beside(request)[0])
	}
	if status := retry(t, time.Second); status != wire.TooOld {
		t.Errorf("after the end of its ID, it got the status %d", status)
	}
	t.Run("forgotten", func(t *testing.T) {
		var err error
		if status := retry(t, 0); status != wire.TooOld {
			err = fmt.Errorf("it got the status %d", status)
		}
		check(t, err)
	})
}

func TestAVerdictThatIsCutShortIsNotAdopted(t *testing.T) {
	request := commitAt(startClock.Wall, 1, add("gold", 1))
	for _, o := range []wire.Outcome{{Status: wire.Applied, Version: 1 << 40, Counters: []int64{1000, 5}}, {Status: wire.Refused, Reason: wire.ReasonCancelled}} {
		whole := record.AppendVerdict(nil, request, &o)
		for size := range len(whole) + 1 {
			if err := record.CheckVerdict(request.Partition, []byte("order"), wire.Value{Kind: wire.Bytes, Bytes: whole[:size]}); (err == nil) != (size == len(whole)) {
				t.Errorf("%d of %d bytes give %v", size, len(whole), err)
			}
		}
	}
}

func TestARepeatIsNotToldToBeginAgainAfterItsIDCameBack(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
	first := namedAt(r, 20*time.Second)
	verdict := wire.Value{Kind: wire.Bytes, Bytes: record.AppendVerdict(nil, first, new(r.outcome(first))), Deadline: r.wallDeadline() + 20_000}
	for _, kind := range []wire.Kind{wire.KindForgetID, wire.KindAdoptID} {
		r.outcome(&wire.Request{Kind: kind, Partition: first.Partition, Name: first.Name, Verdict: &verdict})
	}
	r.wait(19 * time.Second)
	repeat := namedAt(r, 20*time.Second)
	r.wait(2 * time.Second)
	if reply := r.beside(repeat); wire.Status(reply[0]) != wire.TooOld || wire.BeginAt(reply) != 0 {
		t.Errorf("it got %q", reply)
	}
}

func TestACallThatNoErasureCouldFenceGetsNoReplay(t *testing.T) {
	for _, keep := range []time.Duration{0, time.Hour} {
		r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
		repeat := namedAt(r, keep)
		r.outcome(repeat)
		repeat.Began += int64(ids.MostAhead) + 3000
		if reply := r.beside(repeat); wire.Status(reply[0]) != wire.Invalid || wire.BeginAt(reply) == 0 {
			t.Errorf("for an ID that is kept for %v it got %q", keep, reply)
		}
	}
}

func TestAResolveThatIsTooOldStillStopsACallOnItsWay(t *testing.T) {
	const keep = 24 * time.Hour
	r := expiringReplica(t)
	r.outcome(namedAt(r, keep))
	r.wait(2*keep - time.Minute)
	late, ahead := namedAt(r, keep), namedAt(r, keep)
	ahead.Began += 30_000
	r.answersWith(wire.TooOld, "the resolve", &wire.Request{Kind: wire.KindResolve, Partition: late.Partition, Name: late.Name})
	for range 3 {
		r.answersWith(wire.TooOld, "the call", late)
		r.answersWith(wire.TooOld, "one from a clock that is ahead", ahead)
		r.wait(5 * time.Hour)
		r.sweepAll()
	}
	r.answersWith(wire.Applied, "a new call", namedAt(r, keep))
}

func TestAResolveStopsACallThatHasTakenTheTimeOfAnEarlierOne(t *testing.T) {
	r := expiringReplica(t)
	r.outcome(namedAt(r, time.Minute))
	r.wait(2 * time.Minute)
	call := namedAt(r, time.Minute)
	resolve := &wire.Request{Kind: wire.KindResolve, Partition: call.Partition, Name: call.Name}
	r.answersWith(wire.TooOld, "the first resolve", resolve)
	call.Began += int64(ids.MostAhead) + 1
	r.wait(time.Second)
	r.answersWith(wire.TooOld, "the second", resolve)
	if reply := r.beside(call); wire.Status(reply[0]) != wire.TooOld || wire.BeginAt(reply) != 0 {
		t.Errorf("the call got %q", reply)
	}
}

func TestAnExportOfTheLastReleaseGetsTheRemnantsOfLevel2(t *testing.T) {
	r := expiringReplica(t)
	r.payAndForget(namedAt(r, 0), func() {})
	c, found := r.Capture(), false
	note := func(row *record.Row, _ engine.Cursor) error { found = found || row.IsRemnant(); return nil }
	check(t, c.Scan(engine.Selection{KeysOnly: true, Named: true}, engine.Cursor{}, engine.Visitor{Record: note, Interrupt: func() {}}))
	if check(t, c.Discard()); !found {
		t.Error("it has no remnant")
	}
}

func TestAnErasureLowersNoRemnant(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
	dated, undated := namedAt(r, 0), namedAt(r, 0)
	undated.Undated = true
	r.outcome(dated)
	// An import can bring that outcome beside the remnant of an undated use.
	earlier := ids.Stamp{}.RemnantAtEnd(record.ClockAt(r.clock.Wall) - 1)
	r.commitRecords(record.RemnantRow(dated.Partition, dated.Name, earlier))
	r.beside(r.forgetting(dated.Partition, dated.Name))
	r.wait(3 * time.Hour)
	r.sweepAll()
	undated.Began = r.clock.Wall.UnixMilli()
	if reply := r.beside(undated); wire.Status(reply[0]) != wire.TooOld {
		t.Errorf("an attempt of the undated use got %q", reply)
	}
}

func TestACallThatIsAMinuteAheadDoesNotRunAfterItsReplayAndAnErasure(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
	first := namedAt(r, 0)
	r.outcome(first)
	erasure := r.forgetting(first.Partition, first.Name)
	erasure.Began = r.clock.Wall.UnixMilli()
	r.wait(time.Second)
	fast := namedAt(r, 0)
	fast.Began += int64(ids.MostAhead)
	before := r.outcome(fast)
	r.beside(erasure)
	if after := r.beside(fast); before.Replay && wire.Status(after[0]) == wire.Applied {
		t.Error("the call got the first outcome, and then ran")
	}
}

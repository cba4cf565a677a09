package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/record"
)

func TestANamedIDIsRememberedForAsLongAsItsCommitSays(t *testing.T) {
	for name, store := range map[string]func(*replica){
		"in memory": func(*replica) {},
		"on disk":   func(r *replica) { r.flush(); r.reopen() },
	} {
		t.Run(name, func(t *testing.T) {
			r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
			replays := func(id string, keep time.Duration) bool {
				request := commitAt(r.clock.Wall, 1, add("gold", 1), putFor("session", time.Minute))
				request.Name, request.Keep, request.Began = []byte(id), keep.Milliseconds(), r.clock.Wall.UnixMilli()
				var o wire.Outcome
				o.Decode(new(wire.NewDecoder(r.beside(request))))
				if o.Status != wire.Applied {
					t.Fatalf("%s got %+v", id, o)
				}
				return o.Replay
			}
			pass := func(d time.Duration) {
				store(r)
				r.wait(d)
				r.sweepAll()
				store(r)
			}
			replays("for good", 0)
			replays("a minute", time.Minute)
			replays("an hour", time.Hour)
			if pass(59 * time.Second); !replays("a minute", time.Hour) {
				t.Fatal("an ID is forgotten early")
			}
			if pass(2 * time.Second); replays("a minute", 0) || !replays("an hour", 0) {
				t.Fatal("want only the first ID forgotten, whatever its replay has asked for")
			}
			if pass(time.Hour); replays("an hour", 0) || !replays("a minute", 0) || !replays("for good", 0) {
				t.Fatal("want only the second ID forgotten, and not the new use of the first")
			}
		})
	}
}

func TestNoAttemptOfACallAppliesAfterItsIDHasEnded(t *testing.T) {
	for _, skew := range []time.Duration{0, -900 * time.Millisecond, 30 * time.Second} {
		r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
		attempt := commitAt(r.clock.Wall, 1, add("gold", 1))
		attempt.Name, attempt.Keep, attempt.Began = []byte("order"), 1, r.clock.Wall.Add(skew).UnixMilli()
		o := r.outcome(attempt)
		if o.Status != wire.Applied {
			t.Fatalf("with a skew of %v the first attempt got %+v", skew, o)
		}
		for step := range 200 {
			r.wait(250 * time.Millisecond)
			r.sweepAll()
			if o = r.outcome(attempt); !o.Replay && o.Status != wire.TooOld {
				t.Fatalf("with a skew of %v, repeat %d got %+v", skew, step, o)
			}
		}
		if o.Status != wire.TooOld {
			t.Fatalf("with a skew of %v the ID never ends", skew)
		}
		// A head whose clock is behind still hears the service's.
		r.clock.Wall, r.clock.Lag = r.clock.Wall.Add(-time.Hour), time.Hour
		if o = r.outcome(attempt); o.Status != wire.TooOld {
			t.Fatalf("with a skew of %v a slow head answered %+v", skew, o)
		}
		r.clock.Lag = 0
		if reply := r.beside(attempt); wire.Status(reply[0]) != wire.TooOld || skew < wire.LeastKeep*time.Millisecond && wire.BeginAt(reply) != 0 {
			t.Fatalf("with a skew of %v the attempt has run, or is told to begin again: %q", skew, reply)
		}
		again, other := *attempt, *attempt
		other.Name, other.Began = []byte("other"), r.clock.Wall.UnixMilli()
		other.Began = wire.BeginAt(r.beside(&other))
		if again.Began = max(other.Began, wire.BeginAt(r.beside(attempt))); other.Began == 0 || r.outcome(&other).Status != wire.Applied || r.outcome(&again).Status != wire.Applied {
			t.Fatalf("with a skew of %v, once all clocks have gone back, a new call cannot run", skew)
		}
		attempt.Name, attempt.Began = []byte("next"), attempt.Began+time.Hour.Milliseconds()
		if o = r.outcome(attempt); o.Reason != wire.ReasonClockAhead {
			t.Fatalf("a call from the future got %+v", o)
		}
	}
}

func TestNoAttemptOfACallAppliesAfterItsIDIsForgotten(t *testing.T) {
	for _, skew := range []time.Duration{0, -time.Hour, time.Minute} {
		r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
		attempt := commitAt(r.clock.Wall, 1, add("gold", 1))
		attempt.Name, attempt.Began = []byte("order"), r.clock.Wall.Add(skew).UnixMilli()
		// The shard's time stands still throughout.
		for use := range 3 {
			paid := r.outcome(attempt)
			if paid.Status != wire.Applied || paid.Replay {
				t.Fatalf("with a skew of %v, use %d got %+v", skew, use, paid)
			}
			forget := r.forgetting(attempt.Partition, attempt.Name)
			forget.Began = int64(r.Outline().Time)
			r.outcome(forget)
			r.flush()
			r.reopen()
			r.clock.Wall = r.clock.Wall.Add(-time.Hour)
			reply := r.beside(attempt)
			if status, _ := wire.Peek(reply); status != wire.TooOld {
				t.Fatalf("with a skew of %v, a late attempt of use %d got the status %d", skew, use, status)
			}
			attempt.Began = int64(r.Outline().Time)
			attempt.Began = wire.BeginAt(r.beside(attempt))
		}
	}
}

func TestAnIDIsEditedOnlyIfItHasTheExpectedVerdict(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
	order := func(amount int64) *wire.Request {
		request := commitAt(r.clock.Wall, 1, add("gold", amount))
		request.Name, request.Began = []byte("order"), int64(r.applied.Earliest)
		return request
	}
	edit := func(kind wire.Kind, verdict []byte, want wire.Status) {
		t.Helper()
		value := wire.Value{Kind: wire.Bytes, Bytes: verdict, Deadline: r.wallDeadline() + 60_000}
		if o := r.outcome(&wire.Request{Kind: kind, Partition: order(1).Partition, Name: order(1).Name, Verdict: &value}); o.Status != want {
			t.Fatalf("got %+v, want the status %d", o, want)
		}
	}
	paid := record.AppendVerdict(nil, order(5), &wire.Outcome{Status: wire.Applied, Version: 7})
	edit(wire.KindAdoptID, []byte("junk"), wire.Invalid)
	edit(wire.KindAdoptID, paid, wire.Applied)
	edit(wire.KindAdoptID, paid, wire.Applied)
	if o := r.outcome(order(5)); !o.Replay || o.Version != 7 {
		t.Fatalf("the adopted ID gave %+v", o)
	}
	edit(wire.KindForgetID, paid, wire.Applied)
	edit(wire.KindForgetID, paid, wire.Applied)
	if o := r.outcome(order(6)); o.Replay || o.Status != wire.Applied {
		t.Fatalf("the forgotten ID gave %+v", o)
	}
	edit(wire.KindForgetID, paid, wire.Conflict)
	edit(wire.KindAdoptID, paid, wire.Conflict)
	r.wait(time.Hour)
	if r.sweepAll(); !r.outcome(order(6)).Replay {
		t.Fatal("a late change, or the deadline of its first use, has ended the second use of an ID")
	}
}

func TestARefusalOutlastsTheEndOfAnEarlierUseOfItsID(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
	first := commitAt(r.clock.Wall, 1, add("gold", 1))
	first.Name, first.Keep, first.Began = []byte("order"), wire.LeastKeep, r.clock.Wall.UnixMilli()
	r.outcome(first)
	r.wait(time.Minute)
	r.sweepAll()
	r.outcome(&wire.Request{Kind: wire.KindResolve, Partition: first.Partition, Name: first.Name, Began: r.clock.Wall.UnixMilli()})
	r.flush()
	r.reopen()
	if o := r.outcome(first); o.Status != wire.TooOld {
		t.Fatalf("the retry of the applied call got %+v", o)
	}
	first.Began = r.clock.Wall.UnixMilli()
	if o := r.outcome(first); o.Reason != wire.ReasonCancelled {
		t.Fatalf("the cancelled ID gave %+v", o)
	}
}

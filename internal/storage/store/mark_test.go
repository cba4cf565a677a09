package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/wire"
)

func TestAForgottenIDTurnsAwayItsOwnAttemptsAndNoOthers(t *testing.T) {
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
	verdict := wire.Value{Kind: wire.Bytes, Bytes: appendVerdict(nil, first, new(r.outcome(first)))}
	gets(wire.Applied, "forgetting", &wire.Request{Kind: wire.KindForgetID, Partition: first.Partition, Name: first.Name, Verdict: &verdict})
	for _, pause := range []time.Duration{0, time.Second, 59 * time.Minute} {
		r.wait(pause)
		r.sweepAll()
		gets(wire.TooOld, "a late attempt", first)
		gets(wire.TooOld, "an attempt with no time", attempt("order", 0, false))
		gets(wire.TooOld, "an attempt that a gateway has dated", attempt("order", r.clock.Wall.UnixMilli(), true))
		gets(wire.TooOld, "a resolve", &wire.Request{Kind: wire.KindResolve, Partition: first.Partition, Name: first.Name})
		gets(wire.Applied, "the retry of another call", attempt("dated "+pause.String(), began, false))
		gets(wire.Applied, "another call with no time", attempt("undated "+pause.String(), 0, false))
		r.flush()
		r.reopen()
	}
	r.wait(3 * time.Minute)
	r.sweepAll()
	gets(wire.TooOld, "an attempt that outlasts the mark", first)
	gets(wire.Conflict, "a peek at the mark", &wire.Request{Kind: wire.KindPeek, Partition: first.Partition, Name: (&request{Request: *first}).markName()})
	gets(wire.Applied, "a new call with no time", attempt("order", 0, false))
}

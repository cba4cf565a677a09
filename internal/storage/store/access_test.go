package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

func TestALateThawDoesNotUndoAFreeze(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "shard")
	r.write(add("gold", 5))
	take := func(want cluster.Access, kind record.SwitchKind, after uint64) {
		t.Helper()
		step := record.Switch{Kind: kind, After: after}
		r.commitRecords(&step)
		if r.chill(); r.Access() != want || r.Origin().Stage != record.Used {
			t.Fatalf("after %+v the origin is %+v; want the access %q", step, r.Origin(), want)
		}
	}
	take(cluster.Frozen, record.Freeze, 0)
	// A thaw reads the count and is held up, and a second freeze overtakes it.
	take(cluster.Frozen, record.Freeze, 1)
	take(cluster.Frozen, record.Thaw, 1)
	if o := r.write(add("gold", 1)); o.Status != wire.Retryable || o.Reason != wire.ReasonFrozen {
		t.Errorf("a write gave %+v", o)
	}
	take(cluster.Unrestricted, record.Thaw, 2)
	take(cluster.Unrestricted, record.Freeze, 2)
	if o := r.write(add("gold", 1)); o.Status != wire.Applied || o.Counters[0] != 6 {
		t.Errorf("after the thaw a write gave %+v", o)
	}
}

// A cut-over's backup has the edge of its moment, and the new cluster may run any ID that is not behind that.
func TestNoIDGrowsTooOldDuringAFreeze(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "shard")
	lost := commitAt(r.clock.Wall, 1<<40, add("gold", 1))
	r.write(add("gold", 5))
	r.commitRecords(&record.Switch{Kind: record.Freeze})
	for range 3 {
		r.pass(r.clock.Window)
		if o := r.outcome(lost); o.Status != wire.Retryable || o.Reason != wire.ReasonFrozen {
			t.Fatalf("during the freeze the ID gave %+v", o)
		}
	}
	r.commitRecords(&record.Switch{Kind: record.Thaw, After: 1})
	if o := r.outcome(lost); o.Status != wire.TooOld || r.applied.Horizon.Edge <= ids.TimeOf(lost.Expiring[:]) {
		t.Errorf("after the thaw it gave %+v, and the edge is %v", o, r.applied.Horizon.Edge)
	}
}

func TestATakeBackEndsOnlyThePromotionThatItNames(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "shard")
	first, second := cluster.Cessions{{To: "a/1"}}, cluster.Cessions{{To: "a/2"}}
	for i, c := range []struct {
		kind record.SwitchKind
		news cluster.Cessions
		want cluster.Access
	}{
		{record.NoteCessions, first, cluster.Ceded},
		{record.Thaw, nil, cluster.Ceded},
		{record.NoteCessions, first.TakenBack(), cluster.Frozen},
		{record.Thaw, nil, cluster.Unrestricted},
		{record.NoteCessions, first, cluster.Unrestricted},
		{record.NoteCessions, second, cluster.Ceded},
		{record.NoteCessions, first.TakenBack(), cluster.Ceded},
		{record.NoteCessions, second.TakenBack(), cluster.Frozen},
	} {
		r.commitRecords(must(record.DecodeStep(record.EncodeStep(&record.Switch{Kind: c.kind, After: uint64(i), Cessions: c.news}, r.clock.Wall))))
		if r.chill(); r.Access() != c.want {
			t.Fatalf("after step %d the origin is %+v; want the access %q", i, r.Origin(), c.want)
		}
	}
}

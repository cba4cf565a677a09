package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
)

func TestALateThawDoesNotUndoAFreeze(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "shard")
	r.write(add("gold", 5))
	take := func(want cluster.Access, kind SwitchKind, after uint64) {
		t.Helper()
		step := Switch{Kind: kind, After: after}
		r.commitRecords(&step)
		if r.chill(); r.Access() != want || r.Origin().Stage != Used {
			t.Fatalf("after %+v the origin is %+v; want the access %q", step, r.Origin(), want)
		}
	}
	take(cluster.Frozen, Freeze, 0)
	// A thaw reads the count and is held up, and a second freeze overtakes it.
	take(cluster.Frozen, Freeze, 1)
	take(cluster.Frozen, Thaw, 1)
	if o := r.write(add("gold", 1)); o.Status != wire.Retryable || o.Reason != wire.ReasonFrozen {
		t.Errorf("a write gave %+v", o)
	}
	take(cluster.Unrestricted, Thaw, 2)
	take(cluster.Unrestricted, Freeze, 2)
	if o := r.write(add("gold", 1)); o.Status != wire.Applied || o.Counters[0] != 6 {
		t.Errorf("after the thaw a write gave %+v", o)
	}
}

// A cut-over's backup has the edge of its moment, and the new cluster may run any ID that is not behind that.
func TestNoIDGrowsTooOldDuringAFreeze(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "shard")
	lost := commitAt(r.clock.Wall, 1<<40, add("gold", 1))
	r.write(add("gold", 5))
	r.commitRecords(&Switch{Kind: Freeze})
	for range 3 {
		r.pass(r.clock.Window)
		if o := r.outcome(lost); o.Status != wire.Retryable || o.Reason != wire.ReasonFrozen {
			t.Fatalf("during the freeze the ID gave %+v", o)
		}
	}
	r.commitRecords(&Switch{Kind: Thaw, After: 1})
	if o := r.outcome(lost); o.Status != wire.TooOld || r.applied.horizon.Edge <= ids.TimeOf(lost.Expiring[:]) {
		t.Errorf("after the thaw it gave %+v, and the edge is %v", o, r.applied.horizon.Edge)
	}
}

func TestATakeBackEndsOnlyThePromotionThatItNames(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "shard")
	first, second := cluster.Cessions{{To: "a/1"}}, cluster.Cessions{{To: "a/2"}}
	for i, c := range []struct {
		kind SwitchKind
		news cluster.Cessions
		want cluster.Access
	}{
		{NoteCessions, first, cluster.Ceded},
		{Thaw, nil, cluster.Ceded},
		{NoteCessions, first.TakenBack(), cluster.Frozen},
		{Thaw, nil, cluster.Unrestricted},
		{NoteCessions, first, cluster.Unrestricted},
		{NoteCessions, second, cluster.Ceded},
		{NoteCessions, first.TakenBack(), cluster.Ceded},
		{NoteCessions, second.TakenBack(), cluster.Frozen},
	} {
		r.commitRecords(must(DecodeStep(EncodeStep(&Switch{c.kind, uint64(i), c.news}, r.clock.Wall))))
		if r.chill(); r.Access() != c.want {
			t.Fatalf("after step %d the origin is %+v; want the access %q", i, r.Origin(), c.want)
		}
	}
}

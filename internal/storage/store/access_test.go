package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
)

func TestALateThawDoesNotUndoAFreeze(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "shard")
	r.write(add("gold", 5))
	take := func(want cluster.Access, kind StepKind, after uint64) {
		t.Helper()
		step := RestoreStep{Kind: kind, After: after}
		r.commitPayload(step.Payload(startClock.Wall))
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

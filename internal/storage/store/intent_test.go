package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/wire"
)

func TestABodyOfUnsetValuesOnlyReplays(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
	for n, ops := range [][]wire.Op{nil, {{Code: wire.OpDeletePrefix}}} {
		meant := commitAt(r.clock.Wall, uint64(n), ops...)
		unset := *meant
		unset.Deliberate = false
		if o := r.outcome(&unset); o.Status != wire.Invalid || o.Reason != wire.ReasonBadRequest {
			t.Errorf("%v under a new ID: %+v", ops, o)
		}
		first := r.outcome(meant)
		if first.Status != wire.Applied || first.Replay {
			t.Errorf("%v when it is meant: %+v", ops, first)
		}
		r.chill()
		if o := r.outcome(&unset); o.Status != wire.Applied || !o.Replay || o.Version != first.Version {
			t.Errorf("%v under a recorded ID: %+v", ops, o)
		}
	}
}

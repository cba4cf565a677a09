package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/wire"
)

// A node's gateway makes IDs with the same clock that its heads judge them by.
func TestOneClockAheadForManyWindowsLeavesNoTrace(t *testing.T) {
	const ahead = 365 * 24 * time.Hour
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "s")
	first := commitAt(r.clock.Wall, 1000, add("n", 1))
	r.outcome(first)
	r.clock.Wall, r.clock.Doubt = r.clock.Wall.Add(ahead), ahead
	for range 60 {
		r.pass(5 * time.Minute)
		r.write()
	}
	r.clock.Wall, r.clock.Doubt = r.clock.Wall.Add(-ahead), 0
	r.chill()
	for range 30 {
		r.pass(5 * time.Minute)
		if o := r.outcome(commitAt(r.clock.Wall.Add(-time.Minute), 2)); o.Status != wire.Applied || o.Replay {
			t.Fatalf("a new ID after the clock was put right: %+v", o)
		}
	}
	if o := r.outcome(first); o.Status != wire.TooOld || r.get("n").Counter != 1 {
		t.Fatalf("an ID from before the fault: %+v", o)
	}
}

func TestAnIDThatWasTooOldStaysSoUnderAnotherClock(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "s")
	grant := commitAt(r.clock.Wall.Add(-r.clock.Window-5*time.Second), 1, add("gold", 100))
	if o := r.outcome(&wire.Request{Kind: wire.KindResolve, Partition: grant.Partition, Expiring: grant.Expiring}); o.Status != wire.TooOld {
		t.Fatalf("Resolve gave %+v", o)
	}
	r.chill()
	r.clock.Wall = r.clock.Wall.Add(-30 * time.Second)
	if o := r.outcome(grant); o.Status != wire.TooOld || o.Replay || r.get("gold").Kind != wire.Missing {
		t.Fatalf("a late attempt gave %+v", o)
	}
}

package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/wire"
)

func TestAReplayedCallWhoseClockIsPastTheEndNeverApplies(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
	r.outcome(namedAt(r, 10*time.Second))
	repeat := namedAt(r, 10*time.Second)
	repeat.Began += 30_000
	if o := r.outcome(repeat); !o.Replay {
		t.Fatalf("its first attempt got %+v", o)
	}
	r.wait(15 * time.Second)
	r.sweepAll()
	if reply := r.beside(repeat); wire.Status(reply[0]) != wire.TooOld {
		t.Errorf("its second attempt got %q", reply)
	}
}

func TestACallFromAFastClockDoesNotRunAfterItsReplay(t *testing.T) {
	const keep = 10 * time.Second
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
	r.outcome(namedAt(r, keep))
	repeat := namedAt(r, keep)
	repeat.Began += 2 * keep.Milliseconds()
	if got := r.outcome(repeat); !got.Replay {
		t.Fatalf("before the ID's end it got %+v", got)
	}
	r.wait(keep * 3 / 2)
	r.sweepAll()
	if reply := r.beside(repeat); wire.Status(reply[0]) != wire.TooOld {
		t.Errorf("after the ID's end it got %q", reply)
	}
}

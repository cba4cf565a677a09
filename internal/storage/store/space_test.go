package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/knownbug"
	"example.com/catena/internal/base/wire"
)

func TestAShortageTurnsAwayOnlyNewWritesThatGrow(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
	request := func(id uint64, ops ...wire.Op) *wire.Request { return commitAt(r.clock.Wall, id, ops...) }
	expect := func(what string, request *wire.Request, status wire.Status, replay bool) {
		t.Helper()
		o := r.outcome(request)
		if o.Status != status || o.Replay != replay || status == wire.Retryable && (o.Reason != wire.ReasonDiskFull || !strings.Contains(o.Message, "node7")) {
			t.Errorf("%s: %+v", what, o)
		}
	}
	old := request(1, put("a", []byte("1")), put("b", []byte("2")), put("c", []byte("3")))
	expect("a put", old, wire.Applied, false)
	// The look-up of an ID then has to wait for the disk.
	r.chill()

	r.Restrict(Shortage{cluster.DiskFull, "node7"})
	growing := request(2, wire.Op{Code: wire.OpDelete, Key: []byte("a")}, put("d", nil))
	expect("a delete with a put", growing, wire.Retryable, false)
	expect("an add", request(3, add("n", 1)), wire.Retryable, false)
	expect("a move", request(4, wire.Op{Code: wire.OpMove, Key: []byte("a"), Value: []byte("z")}), wire.Retryable, false)
	expect("a replay", old, wire.Applied, true)
	expect("a delete", request(5, wire.Op{Code: wire.OpExists, Key: []byte("a")}, wire.Op{Code: wire.OpDelete, Key: []byte("a")}), wire.Applied, false)
	expect("a prefix", request(6, wire.Op{Code: wire.OpDeletePrefix, Key: []byte("b")}), wire.Applied, false)
	resolve := request(3)
	resolve.Kind = wire.KindResolve
	expect("a resolve", resolve, wire.Refused, false)

	r.Restrict(Shortage{cluster.DiskOverfull, "node7"})
	expect("one delete too many", request(7, wire.Op{Code: wire.OpDelete, Key: []byte("c")}), wire.Retryable, false)
	expect("a prefix instead", request(8, wire.Op{Code: wire.OpDeletePrefix, Key: []byte("c")}), wire.Applied, false)

	r.Restrict(Shortage{cluster.DiskExhausted, "node7"})
	expect("a delete without a reserve", request(7, wire.Op{Code: wire.OpDeletePrefix, Key: []byte("c")}), wire.Retryable, false)
	expect("a replay without a reserve", old, wire.Applied, true)

	r.Restrict(Shortage{})
	expect("the same ID with room", growing, wire.Applied, false)
}

func TestAFlushWaitsForSpace(t *testing.T) {
	var full atomic.Bool
	var failures atomic.Int64
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		// The second file of the flush fails, when the first is complete.
		if full.Load() && op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, "batch-2") {
			failures.Add(1)
			return syscall.ENOSPC
		}
		return nil
	}))
	r := openReplica(t, newEnv(t, fs, 8<<20), "shard")
	for range minTimelyFile {
		r.write(add("n", 1))
	}
	empty := r.env.sizeOf(r.dir)
	full.Store(true)
	r.flushNow()
	for deadline := time.Now().Add(patience); failures.Load() == 0 || r.env.sizeOf(r.dir) != empty; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the flush did not fail, or kept its files")
		}
	}
	full.Store(false)
	r.chill()
	if o := r.outcome(commitAt(r.clock.Wall, 5, add("n", 1))); !o.Replay || r.get("n").Counter != minTimelyFile {
		t.Fatalf("the counter is %d, and an old ID gives %+v", r.get("n").Counter, o)
	}
}

func TestAFlushThatWaitsForSpaceHoldsUpNoOtherShard(t *testing.T) {
	var failures atomic.Int64
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && strings.HasPrefix(op.Path, "large/") {
			failures.Add(1)
			return syscall.ENOSPC
		}
		return nil
	}))
	replicas := openReplicas(t, newEnv(t, fs, 8<<20), "large", "small")
	large, small := replicas[0], replicas[1]
	large.write(put("a", nil))
	large.Flush()
	large.until(func() bool { return large.frozen > 0 })
	small.write(wire.Op{Code: wire.OpDeletePrefix, Key: []byte("saves/")})
	if small.flush(); failures.Load() == 0 || large.Durable().Seq > 0 {
		t.Fatal("the first flush was not held up")
	}
}

// A database changes only in order, so the delete waits behind the very rows that it deletes.
func TestADeleteIsFlushedAlthoughTheRowsBeforeItDoNotFit(t *testing.T) {
	const room = 256 << 10
	var failures atomic.Int64
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && op.Offset >= room {
			failures.Add(1)
			return syscall.ENOSPC
		}
		return nil
	}))
	r := openReplica(t, newEnv(t, fs, 16<<20), "shard")
	r.write(put("saves/1", make([]byte, 4*room)))
	r.flushNow()
	r.write(wire.Op{Code: wire.OpDeletePrefix, Key: []byte("saves/")})
	r.Flush()
	var broken error
	for tries := failures.Load() + 6; broken == nil && r.Durable() != r.Applied(); time.Sleep(time.Millisecond) {
		if r.Poll(); failures.Load() > tries {
			broken = errors.New("the earlier flush is tried again and again")
		}
	}
	knownbug.Shows(t, "a delete waits behind its shard's flush that does not fit", broken)
}

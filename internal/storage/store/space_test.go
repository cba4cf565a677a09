package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/base/fault/sized"
	"example.com/catena/internal/base/files/diskuse"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/knownbug"
	"example.com/catena/internal/storage/space"
	"example.com/catena/internal/storage/store/engine"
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

	r.clock.Shortage = Shortage{State: cluster.DiskFull, Node: "node7"}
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

	r.clock.Shortage = Shortage{State: cluster.DiskOverfull, Node: "node7"}
	expect("one delete too many", request(7, wire.Op{Code: wire.OpDelete, Key: []byte("c")}), wire.Retryable, false)
	expect("a prefix instead", request(8, wire.Op{Code: wire.OpDeletePrefix, Key: []byte("c")}), wire.Applied, false)

	r.clock.Shortage = Shortage{State: cluster.DiskExhausted, Node: "node7"}
	expect("a delete without a reserve", request(7, wire.Op{Code: wire.OpDeletePrefix, Key: []byte("c")}), wire.Retryable, false)
	expect("a replay without a reserve", old, wire.Applied, true)

	r.clock.Shortage = Shortage{}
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
	for range timelyFile {
		r.write(add("n", 1))
	}
	empty := r.env.SizeOf(r.dir)
	full.Store(true)
	r.flushNow()
	for deadline := time.Now().Add(patience); failures.Load() == 0 || r.env.SizeOf(r.dir) != empty; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the flush did not fail, or kept its files")
		}
	}
	full.Store(false)
	r.chill()
	if o := r.outcome(commitAt(r.clock.Wall, 5, add("n", 1))); !o.Replay || r.get("n").Counter != timelyFile {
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

// A database changes only in order, so the delete waits for the rows before it, whether or not it deletes them.
func TestADeleteIsFlushedAlthoughOthersHaveTakenTheSpaceForTheRowsBeforeIt(t *testing.T) {
	// The disk's reserve has 2 MiB for tables.
	const size, save = 64 << 20, 1 << 20
	for _, deleted := range []string{"old/", "new/"} {
		t.Run(deleted, func(t *testing.T) {
			var taken atomic.Int64
			dir := t.TempDir()
			disk := &sized.Disk{FS: vfs.Default, Dir: dir, Limits: func() (int64, int64) { return size, taken.Load() }}
			ctx, stop := context.WithCancel(t.Context())
			account := space.New(ctx, space.Options{FS: disk, Dir: dir, IsTable: engine.IsTable, IsFlush: engine.IsFlush, Logger: slog.New(slog.DiscardHandler)})
			env := newEnv(t, account.Files(), 128<<20)
			r := openReplica(t, env, filepath.Join(dir, "shard"))
			defer account.Wait()
			defer stop()
			check(t, account.Start(space.Books{Survey: env.Survey, Unwritten: env.Unflushed, Measured: func(*cluster.Disk) {}}))
			putSaves := func(prefix string) {
				for i := range 10 {
					r.write(put(fmt.Sprint(prefix, i), make([]byte, save)))
				}
			}
			eventually := func(what string, done func() bool) {
				t.Helper()
				for deadline := time.Now().Add(patience); !done(); time.Sleep(time.Millisecond) {
					if r.Poll(); time.Now().After(deadline) {
						t.Fatal("waited in vain until", what)
					}
				}
			}
			putSaves("old/")
			r.flush()
			putSaves("new/")
			eventually("the folder has the space for all that is committed", func() bool { return diskuse.Allocated(dir) > (4+20)*save })
			taken.Store(size - diskuse.Allocated(dir))
			r.flushNow()
			r.write(wire.Op{Code: wire.OpDeletePrefix, Key: []byte(deleted)})
			r.Flush()
			eventually("the delete has freed its space", func() bool { return r.Durable() == r.Applied() && env.SizeOf(r.dir) < 11*save })
		})
	}
}

func TestASurveyCountsTheLayersThatWaitForAMerge(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "shard")
	const rows, size = 500, 2000
	empty := r.env.Survey().Merge
	// The first flush overlaps nothing, and so is no layer.
	for range 3 {
		for i := range rows {
			r.write(put(fmt.Sprint(i), make([]byte, size)))
		}
		r.flush()
	}
	for deadline := time.Now().Add(patience); r.env.Survey().Merge < empty+rows*size; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the largest merge has gone from %d to %d bytes", empty, r.env.Survey().Merge)
		}
	}
}

func TestDeletingHalfOfTheRowsFreesSpaceAlthoughOthersHaveTakenAllOfIt(t *testing.T) {
	// The disk's reserve has 2 MiB for tables.
	const size, rows, rowSize = 64 << 20, 5000, 2000
	var taken atomic.Int64
	dir := t.TempDir()
	disk := &sized.Disk{FS: vfs.Default, Dir: dir, Limits: func() (int64, int64) { return size, taken.Load() }}
	ctx, stop := context.WithCancel(t.Context())
	account := space.New(ctx, space.Options{FS: disk, Dir: dir, IsTable: engine.IsTable, IsFlush: engine.IsFlush, Logger: slog.New(slog.DiscardHandler)})
	env := newEnv(t, account.Files(), 128<<20)
	r := openReplica(t, env, filepath.Join(dir, "shard"))
	defer account.Wait()
	defer stop()
	for i := range rows {
		r.write(put(fmt.Sprint(i%2, "/", i), make([]byte, rowSize)))
	}
	r.flush()
	check(t, account.Start(space.Books{Survey: env.Survey, Unwritten: env.Unflushed, Measured: func(*cluster.Disk) {}}))
	taken.Store(size - diskuse.Allocated(dir))
	env.SetFull(true)
	r.write(wire.Op{Code: wire.OpDeletePrefix, Key: []byte("0/")})
	r.flush()
	broken := errors.New("the tables are as large as before")
	// A full disk is surveyed every 2.5 s.
	for end := time.Now().Add(10 * time.Second); broken != nil && time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if r.Poll(); env.SizeOf(r.dir) < rows*rowSize*3/4 {
			broken = nil
		}
	}
	knownbug.Shows(t, "deletes free nothing while the live rows of their merge do not fit", broken)
}

func TestAShardWhoseFlushFindsNoSpaceStillGivesASnapshot(t *testing.T) {
	var full atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWriteAt && engine.IsFlush(op.Path) {
			return syscall.ENOSPC
		}
		return nil
	}))
	replicas := openReplicas(t, newEnv(t, fs, 8<<20), "source", "receiver")
	source, receiver := replicas[0], replicas[1]
	source.write(put("flushed", []byte("value")))
	source.flush()
	full.Store(true)
	source.write(put("logged", nil))
	defer full.Store(false)

	var stream bytes.Buffer
	sent := make(chan error, 1)
	go func() { sent <- source.WriteSnapshot(t.Context(), &stream) }()
	for deadline := time.Now().Add(patience); len(sent) == 0; time.Sleep(time.Millisecond) {
		if source.Poll(); time.Now().After(deadline) {
			t.Fatal("the snapshot waits for the flush")
		}
	}
	check(t, <-sent)
	if receiver.install(&stream); receiver.Applied() != source.Durable() || string(receiver.get("flushed").Bytes) != "value" {
		t.Fatalf("the copy at %v lacks what was flushed", receiver.Applied())
	}
	// A receiver that could not use it would ask again and again.
	for _, least := range []cluster.Seq{0, source.Durable().Seq + 1} {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		if _, err := source.Checkpoint(ctx, least); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a checkpoint of at least %d ended with %v", least, err)
		}
		cancel()
	}
}

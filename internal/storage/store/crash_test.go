package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/packs"
)

// history is a log with the digest of the state after each part of it, found by replay.
type history struct {
	t    *testing.T
	log  []cluster.Entry
	sums map[cluster.Seq][16]byte
}

// newHistory draws entries that span several ID windows. One round has enough IDs for a file of their own.
func newHistory(t *testing.T) *history {
	r, w := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "source"), newWorkload(1)
	w.largeOneIn = 100
	for round := range 12 {
		drawn := make([]Call, 20)
		for i := range drawn {
			drawn[i] = callOf(w.write(model{}, r.clock.Wall))
			drawn[i].Tag = wire.Tag(i)
		}
		r.executeInOrder(drawn)
		r.write(put(fmt.Sprint("round ", round), w.value()), add("n", 1))
		if round == 3 {
			calls := make([]Call, timelyFile)
			for i := range calls {
				calls[i] = callOf(commitAt(r.clock.Wall, w.Uint64(), add("n", 1)))
			}
			r.executeAll(calls, func(*Call, []byte) {})
		}
		r.pass(20 * time.Minute)
	}
	if r.applied.Horizon.Edge == 0 {
		t.Fatal("no ID expired")
	}
	return &history{t, r.log, map[cluster.Seq][16]byte{}}
}

// executeInOrder waits for all parked calls before it runs any again, so that
// the entries do not depend on which read of the disk ends first.
func (r *replica) executeInOrder(calls []Call) {
	for len(calls) > 0 {
		payload, used := r.execute(calls, func(*Call, []byte) {})
		if payload != nil {
			r.commitPayload(payload)
		}
		calls = calls[used:]
		for parked, _ := r.Parked(); parked > 0; parked, _ = r.Parked() {
			calls = append(calls, r.awaitWarmed()...)
		}
		slices.SortFunc(calls, func(a, b Call) int { return cmp.Compare(a.Tag, b.Tag) })
	}
}

func TestHistoryIsTheSameInEveryRun(t *testing.T) {
	if first, second := newHistory(t), newHistory(t); !reflect.DeepEqual(first.log, second.log) {
		t.Fatalf("two runs differ, with %d and %d entries", len(first.log), len(second.log))
	}
}

func (h *history) sum(seq cluster.Seq) [16]byte {
	if _, ok := h.sums[seq]; !ok {
		r := openReplica(h.t, newEnv(h.t, vfs.NewMem(), 64<<20), "replay")
		r.catchUp(h.log[:seq])
		h.sums[seq] = r.checksum()
	}
	return h.sums[seq]
}

func (h *history) snapshot(seq int) []byte {
	r := openReplica(h.t, newEnv(h.t, vfs.NewMem(), 64<<20), "source")
	r.catchUp(h.log[:seq])
	return r.snapshot()
}

// promise is what a crash at some moment must keep.
type promise struct {
	durable            cluster.Seq
	damaged, mayBeGone bool
	mayBeDamaged       bool
}

// crashFS takes an image of the disk, as a power loss would leave it, before every operation that changes it.
// Under -short it takes one in ten.
type crashFS struct {
	vfs.FS
	mu     sync.Mutex
	now    promise
	images map[*vfs.MemFS]promise
}

func newCrashFS() *crashFS {
	mem, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	c, images := &crashFS{images: map[*vfs.MemFS]promise{}}, 0
	c.FS = errorfs.Wrap(linkLocked{mem, &c.mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
			c.mu.Lock()
			defer c.mu.Unlock()
			for _, kept := range []int{0, 50, 100} {
				if images++; !testing.Short() || images%10 == 0 {
					c.images[mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random})] = c.now
				}
			}
		}
		return nil
	}))
	return c
}

func (c *crashFS) promise(p promise) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.now = p
}

// linkLocked keeps Link and CrashClone apart, since they can deadlock.
type linkLocked struct {
	vfs.FS
	mu *sync.Mutex
}

func (l linkLocked) Link(from, to string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.FS.Link(from, to)
}

func TestCrashAtEveryFileOperation(t *testing.T) {
	t.Parallel()
	h, fs := newHistory(t), newCrashFS()
	r := openReplica(t, newEnv(t, fs, 64<<20), "node/shard")
	advance := func(to int) {
		for int(r.Applied().Seq) < to {
			r.catchUp(h.log[:min(to, int(r.Applied().Seq)+2)])
			r.flush()
			fs.promise(promise{durable: r.Durable().Seq})
		}
	}
	advance(len(h.log) - 4)
	r.snapshot()
	fs.promise(promise{durable: r.Durable().Seq, mayBeDamaged: true})
	r.Condemn()
	r.until(func() bool { return r.rows == nil })
	fs.promise(promise{damaged: true})
	snapshot := must(r.env.ReceiveSnapshot(t.Context(), r.dir, bytes.NewReader(h.snapshot(len(h.log)-2))))
	fs.promise(promise{durable: snapshot.Position.Seq, mayBeDamaged: true})
	check(t, r.Install(snapshot))
	fs.promise(promise{durable: snapshot.Position.Seq})
	advance(len(h.log))
	fs.promise(promise{durable: r.Durable().Seq, mayBeGone: true})
	check(t, r.Erase())

	t.Logf("%d entries, %d images", len(h.log), len(fs.images))
	for image, p := range fs.images {
		h.checkImage(image, p)
	}
}

func (h *history) checkImage(image *vfs.MemFS, p promise) {
	withReplica(h.t, image, "node/shard", func(r *replica) {
		seq := r.Applied().Seq
		switch {
		case r.Damaged() && (p.damaged || p.mayBeDamaged):
		case r.Damaged() || p.damaged:
			h.t.Fatalf("damaged is %v, against %+v:\n%s", r.Damaged(), p, image)
		case seq < p.durable && (seq != 0 || !p.mayBeGone):
			h.t.Fatalf("came back at %d, against %+v:\n%s", seq, p, image)
		case r.checksum() != h.sum(seq):
			h.t.Fatalf("the state at %d is not the replay's:\n%s", seq, image)
		}
	})
}

// withReplica frees the replica at once, for tests that open thousands.
func withReplica(t *testing.T, fs vfs.FS, dir string, use func(*replica)) {
	e := must(NewEnv(engine.Options{FS: fs, Memory: 64 << 20, Fatal: func(err error) { t.Errorf("fatal: %v", err) }}))
	e.MinTimelyFile = timelyFile
	e.SetShards(1)
	r := newOwner().open(t, e, dir)
	use(r)
	check(t, errors.Join(r.Close(), e.Close()))
}

// matchesAfterHarm reports whether the shard is found damaged or has its history's checksum. That may fail on a sound one
// only if a merge has dropped the harmed table, which the checkpoint still had. It is then taken again.
func (r *replica) matchesAfterHarm(h *history, harmed string) bool {
	at := r.Applied()
	at.Seq++
	r.apply(cluster.Entry{Position: at, Payload: checksumPayload})
	if r.until(func() bool { return r.Checksum().At == at || r.Damaged() }); r.Damaged() || r.Checksum().Err == nil {
		return r.Damaged() || r.Checksum().Sum == h.sum(at.Seq-1)
	}
	for deadline := time.Now().Add(patience); !disk.HoldsData(harmed) || r.env.SizeOf(harmed) > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("the shard keeps %s and counts as sound, but its checksum got %v", harmed, r.Checksum().Err)
		}
	}
	log := append(slices.Clone(h.log[:at.Seq-1]), cluster.Entry{Position: at})
	return r.checksum() == (&history{h.t, log, map[cluster.Seq][16]byte{}}).sum(at.Seq)
}

// TestFlippedBitsAndLostFiles harms each file in turn. The shard must be found
// damaged, for good, or else hold exactly the state of some position.
func TestFlippedBitsAndLostFiles(t *testing.T) {
	t.Parallel()
	h, whole, random := newHistory(t), vfs.NewCrashableMem(), rand.New(rand.NewPCG(2, 2))
	withReplica(t, whole, "s", func(r *replica) {
		for _, part := range []int{len(h.log) / 2, len(h.log)} {
			r.catchUp(h.log[:part])
			r.flush()
		}
	})
	found := 0
	names := must(whole.List("s/db-1"))
	slices.Sort(names)
	for _, name := range names {
		for try := range 13 {
			image, path := whole.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random}), "s/db-1/"+name
			if data := must(durable.ReadFile(image, path)); try == 0 {
				check(t, image.Remove(path))
			} else if len(data) > 0 {
				// Half of the tries aim at the end, where a table's index and footer are.
				data[len(data)-1-random.IntN(min(len(data), 1000+try%2*len(data)))] ^= 1 << random.IntN(8)
				check(t, durable.ReplaceFile(image, path, data))
			}
			withReplica(t, image, "s", func(r *replica) {
				seq := r.Applied().Seq
				if !r.matchesAfterHarm(h, path) && !r.Damaged() {
					t.Fatalf("harm %d to %s went unnoticed at %d", try, name, seq)
				} else if r.Damaged() {
					found++
					if r.reopen(); !r.Damaged() {
						t.Fatalf("the damage to %s was forgotten", name)
					}
				} else if int(seq) != len(h.log) && !strings.HasPrefix(name, "MANIFEST") {
					t.Fatalf("harm %d to %s took the shard back to %d", try, name, seq)
				}
			})
		}
	}
	if found < 13 {
		t.Fatalf("only %d kinds of harm were found", found)
	}
}

func TestColdReadOfCorruptBlockDamagesShard(t *testing.T) {
	for place, size := range map[string]int{"in its row": packs.Least - 1, "in a pack": 20000} {
		t.Run(place, func(t *testing.T) { readCorruptValue(t, size) })
	}
}

func readCorruptValue(t *testing.T, size int) {
	fs := vfs.NewMem()
	r := openReplica(t, newEnv(t, fs, 8<<20), "s")
	r.write(put("a", bytes.Repeat([]byte("x"), size)), put("b", nil))
	r.flush()
	good := r.snapshot()
	check(t, r.Close())
	for _, name := range must(fs.List("s/db-1")) {
		if data := must(durable.ReadFile(fs, "s/db-1/"+name)); bytes.Contains(data, []byte("xxxx")) {
			data[bytes.Index(data, []byte("xxxx"))] ^= 1
			check(t, durable.ReplaceFile(fs, "s/db-1/"+name, data))
		}
	}
	r.open()
	if o := r.outcome(readOf(wire.Op{Code: wire.OpGet, Key: []byte("a")})); o.Status != wire.Retryable || !r.Damaged() {
		t.Fatalf("got %+v, and damaged is %v", o, r.Damaged())
	}
	r.install(bytes.NewReader(good))
	if r.reopen(); r.Damaged() || len(r.get("a").Bytes) != size {
		t.Fatal("the snapshot did not repair the shard")
	}
}

// The files are harmed while the shard is open. A snapshot must be refused or right, and the node must go on.
func TestSnapshotSpreadsNoDamage(t *testing.T) {
	t.Parallel()
	h, random, refused := newHistory(t), rand.New(rand.NewPCG(3, 3)), 0
	for try := range 60 {
		fs := vfs.NewMem()
		withReplica(t, fs, "s", func(r *replica) {
			r.catchUp(h.log)
			r.flush()
			// On a full disk the snapshot is made in another way.
			r.env.SetFull(try >= 40)
			// A checkpoint's links reach the tables that are complete, whatever a compaction is doing.
			check(t, r.Database().Disk.Checkpoint("links"))
			names := slices.DeleteFunc(must(fs.List("links")), func(name string) bool {
				return !disk.HoldsData(name) && !strings.HasPrefix(name, "MANIFEST")
			})
			slices.Sort(names)
			path := "s/db-1/" + names[try%len(names)]
			if disk.HoldsData(path) {
				path = "links/" + fs.PathBase(path)
			}
			data, f := must(durable.ReadFile(fs, path)), must(fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
			at := random.IntN(len(data))
			must(f.WriteAt([]byte{data[at] ^ 1}, int64(at)))
			check(t, f.Close())
			stream, err := r.trySnapshot()
			if (err != nil) != r.Damaged() {
				t.Fatalf("harm to %s: the error is %v, and damaged is %v", path, err, r.Damaged())
			} else if err != nil {
				refused++
				return
			}
			withReplica(t, fs, "t", func(joiner *replica) {
				if joiner.install(bytes.NewReader(stream)); joiner.checksum() != h.sum(r.Applied().Seq) {
					t.Fatalf("harm to %s was copied", path)
				}
			})
		})
	}
	if refused == 0 {
		t.Fatal("no harm was found")
	}
}

func TestFailedFlushIsFatal(t *testing.T) {
	broken := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			return syscall.EIO
		}
		return nil
	})}
	fatal := make(chan error, 10)
	e := must(NewEnv(engine.Options{FS: errorfs.Wrap(vfs.NewMem(), broken), Memory: 8 << 20, Fatal: func(err error) { fatal <- err }}))
	t.Cleanup(func() { check(t, e.Close()) })
	e.SetShards(1)
	r := openReplica(t, e, "s")
	r.write(put("a", nil))
	broken.On()
	r.flushNow()
	if err := <-fatal; !errors.Is(err, syscall.EIO) {
		t.Fatal(err)
	}
	broken.Off()
	if r.Poll(); r.Durable().Seq != 0 || r.Damaged() {
		t.Fatalf("durable is %v, and damaged is %v", r.Durable(), r.Damaged())
	}
}

func TestBrokenSnapshotStreamLeavesNothing(t *testing.T) {
	fs := vfs.NewMem()
	e, stream := newEnv(t, fs, 8<<20), newHistory(t).snapshot(5)
	for at := 0; at < len(stream); at += 1 + at/8 {
		flipped := bytes.Clone(stream)
		flipped[at] ^= 4
		for _, broken := range [][]byte{flipped, stream[:at], stream[:len(stream)-1]} {
			if _, err := e.ReceiveSnapshot(t.Context(), "s", bytes.NewReader(broken)); err == nil {
				t.Fatalf("a stream broken at %d was accepted", at)
			}
		}
	}
	if left := must(fs.List("s")); len(left) > 0 {
		t.Fatalf("%v is left", left)
	}
}

func TestEraseDuringSnapshot(t *testing.T) {
	e := newEnv(t, vfs.NewMem(), 8<<20)
	r := openReplica(t, e, "s")
	r.write(put("a", nil))
	in, out := io.Pipe()
	var started atomic.Bool
	go func() { out.CloseWithError(r.WriteSnapshot(context.Background(), out)) }()
	first := make([]byte, 1)
	go func() { must(in.Read(first)); started.Store(true); r.Wake() }()
	r.until(started.Load)
	check(t, r.Erase())
	if _, err := e.ReceiveSnapshot(t.Context(), "t", io.MultiReader(bytes.NewReader(first), in)); err == nil {
		t.Fatal("a snapshot of an erased shard was accepted")
	}
	if err := r.WriteSnapshot(t.Context(), io.Discard); !errors.Is(err, engine.ErrGone) {
		t.Fatal(err)
	}
}

func TestForeignDatabaseIsRefusedByName(t *testing.T) {
	fs := vfs.NewMem()
	e := newEnv(t, fs, 8<<20)
	r := openReplica(t, e, "s")
	r.write(put("a", nil))
	r.flush()
	check(t, r.Close())
	if _, err := e.Open("s", 7, func() {}); err == nil || !strings.Contains(err.Error(), "holds shard 0, not shard 7") {
		t.Fatal(err)
	}
	check(t, fs.Rename("s/db-1/"+engine.TaggedFormatFile, "s/db-1/format-9"))
	if _, err := e.Open("s", 0, func() {}); err == nil || !strings.Contains(err.Error(), `format "9"`) {
		t.Fatal(err)
	}
}

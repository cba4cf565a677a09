package store

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/disk"
)

// fillCall writes about 50 kB of new keys.
func fillCall(r *replica, n int) []Call {
	var ops []wire.Op
	for j := range 100 {
		ops = append(ops, put(fmt.Sprintf("%d/%d", n, j), make([]byte, 500)))
	}
	return []Call{callOf(commitAt(r.clock.Wall, 1<<32+uint64(n), ops...))}
}

// A stalled disk would hang this test if the owner ever waited for it.
func TestOwnerNeverWaitsForStalledDisk(t *testing.T) {
	var stall sync.RWMutex
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
		stall.RLock()
		defer stall.RUnlock()
		return nil
	}))
	e := newEnv(t, fs, 16<<20)
	r := openReplica(t, e, "s")
	r.write(add("cold", 7), put("padding, which gives it a block of its own", make([]byte, 8000)))
	r.chill()
	r.pass(time.Second)
	r.write(add("warm", 1))

	stall.Lock()
	resume := sync.OnceFunc(stall.Unlock)
	defer resume()
	r.Read([]Call{callOf(readOf(wire.Op{Code: wire.OpGet, Key: []byte("cold")}))}, func(*Call, []byte) { t.Error("answered from nowhere") })
	var refused cluster.Entry
	for n := 0; refused.Payload == nil; n++ {
		payload, _ := r.execute(fillCall(r, n), func(*Call, []byte) {})
		if entry := (cluster.Entry{Position: cluster.Position{Epoch: 1, Seq: r.Applied().Seq + 1}, Payload: payload}); !r.Apply(entry) {
			refused = entry
		}
		answered := false
		r.Poll()
		if r.Read([]Call{callOf(readOf(wire.Op{Code: wire.OpGet, Key: []byte("warm")}))}, func(*Call, []byte) { answered = true }); !answered {
			t.Fatal("a warm key needed the disk")
		}
		if refused.Payload == nil && e.Starved() {
			t.Fatal("starved too early")
		}
		if n == 0 {
			r.Flush()
		}
	}
	if used := e.Pool.Used(); !e.Starved() || used < e.Memory.Limit/2 || used > e.Memory.Limit {
		t.Fatalf("starved is %v with %d of %d bytes used", e.Starved(), used, e.Memory.Limit)
	}
	resume()

	var warmed []Call
	r.until(func() bool { warmed = append(warmed, r.Warmed()...); return len(warmed) > 0 && r.Apply(refused) })
	if calls, bytes := r.Parked(); e.Starved() || calls+bytes != 0 || r.get("cold").Counter != 7 {
		t.Fatalf("starved is %v with %d calls of %d bytes parked", e.Starved(), calls, bytes)
	}
}

func numbered(prefix string, n int) (names []string) {
	for i := range n {
		names = append(names, prefix+strconv.Itoa(i))
	}
	return names
}

func TestBudgetFollowsDemand(t *testing.T) {
	t.Parallel()
	e := newEnv(t, vfs.NewMem(), 32<<20)
	all := openReplicas(t, e, numbered("", 100)...)
	for _, r := range all {
		r.forgetful = true
	}
	if used := e.Pool.Used(); used != 0 {
		t.Fatalf("idle shards hold %d bytes", used)
	}
	// So many open databases leave the tables only their least part.
	tables := e.Memory.Limit / 2
	fill := func(busy []*replica) {
		for n := range 1000 {
			r := busy[n%len(busy)]
			r.executeAll(fillCall(r, int(r.Applied().Seq)), func(*Call, []byte) {})
			r.owner.poll()
			if used := e.Pool.Used(); used > tables*21/20 {
				t.Fatalf("%d of %d bytes are used", used, e.Memory.Limit)
			}
		}
	}
	share := func(r *replica) int64 { return 100 * (r.Use.Dirty() + r.Use.Cache.Load()) / tables }
	if fill(all[:1]); share(all[0]) < 80 {
		t.Fatalf("the only busy shard has %d%%", share(all[0]))
	}
	if fill(all[1:2]); share(all[1]) < 30 {
		t.Fatalf("the second shard has %d%%, and the idle first %d%%", share(all[1]), share(all[0]))
	}
	if fill(all[2:]); share(all[0]) > 10 {
		t.Fatalf("an idle shard keeps %d%%", share(all[0]))
	}
}

func TestCacheGoesToReplicasThatServe(t *testing.T) {
	pair := openReplicas(t, newEnv(t, vfs.NewMem(), 16<<20), "head", "follower")
	head, follower := pair[0], pair[1]
	for n := range 400 {
		head.executeAll(fillCall(head, n), func(*Call, []byte) {})
		follower.catchUp(head.log)
		if n%10 == 9 {
			head.flush()
			follower.flush()
		}
	}
	if h, f := head.Use.Cache.Load(), follower.Use.Cache.Load(); h < 3*f {
		t.Fatalf("the head caches %d bytes and the follower %d", h, f)
	}
}

// fillWithin writes several times the budget, and checks that the tables keep to it.
func (r *replica) fillWithin(limit int64) {
	r.t.Helper()
	r.forgetful = true
	for n := range 800 {
		r.executeAll(fillCall(r, n), func(*Call, []byte) {})
		r.owner.poll()
		if used := r.env.Pool.Used(); used > limit*21/20 {
			r.t.Fatalf("%d of %d bytes are used", used, limit)
		}
	}
}

func TestOpenDatabasesTakeTheirMemoryFromTheTables(t *testing.T) {
	const databases = 20
	e := newEnv(t, vfs.NewMem(), 32<<20)
	openReplicas(t, e, numbered("", databases)...)[0].fillWithin(e.Memory.Limit - databases*disk.OpenMemory)
}

func TestOpenDatabasesThatTheTablesCannotPayForTakeRoomFromTheLedger(t *testing.T) {
	const beyond = 8
	e := newEnv(t, vfs.NewMem(), 32<<20)
	free, paidFor := e.Ledger.Calls.Free(), int(e.Memory.Limit/2/disk.OpenMemory)
	if openReplicas(t, e, numbered("first", paidFor)...); e.Ledger.Calls.Free() != free {
		t.Fatal("the tables and the ledger both pay for the first databases")
	}
	if openReplicas(t, e, numbered("more", beyond)...); free-e.Ledger.Calls.Free() < (beyond-1)*disk.OpenMemory {
		t.Fatalf("%d more databases have taken %d bytes", beyond, free-e.Ledger.Calls.Free())
	}
}

func TestTheLeastBudgetPaysForAHundredDatabases(t *testing.T) {
	const databases = 100
	e := newEnv(t, vfs.NewMem(), leastStores)
	others := func() int64 { return e.Memory.Tables() + int64(e.Ledger.Common()) + e.Disk.Lookups().Room() }
	before := others()
	if openReplicas(t, e, numbered("", databases)...); before-others() != databases*disk.OpenMemory {
		t.Fatalf("they take %d bytes, and others have given up %d", databases*disk.OpenMemory, before-others())
	}
}

func TestAnOwnerThatIsHeldUpStopsNoEviction(t *testing.T) {
	e := newEnv(t, vfs.NewMem(), 32<<20)
	head, held := openReplica(t, e, "head"), openReplica(t, e, "held")
	// A follower's cache counts for more, so it would be the only one to give way.
	for n := range 100 {
		head.executeAll(fillCall(head, 1000+n), func(*Call, []byte) {})
		if held.catchUp(head.log); n%10 == 9 {
			held.flush()
		}
	}
	head.fillWithin(e.Memory.Limit)
}

// A database closes only after its flush has ended, and that may take as long as a stall.
func TestAShardThatIsClosingLeavesItsCacheToOthers(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"damaged", "closed"} {
		t.Run(how, func(t *testing.T) {
			var stall sync.RWMutex
			var flushing atomic.Bool
			e := newEnv(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpCreate && strings.HasPrefix(op.Path, "leaving") && strings.Contains(op.Path, "batch") {
					flushing.Store(true)
					stall.RLock()
					defer stall.RUnlock()
				}
				return nil
			})), 32<<20)
			leaving, staying := openReplica(t, e, "leaving"), openReplica(t, e, "staying")
			leaving.fillWithin(e.Memory.Limit)
			leaving.flush()

			var closing sync.WaitGroup
			defer closing.Wait()
			stall.Lock()
			defer stall.Unlock()
			flushing.Store(false)
			leaving.write(add("last", 1))
			leaving.Flush()
			leaving.until(func() bool { leaving.Wake(); return flushing.Load() })
			if how == "damaged" {
				leaving.Condemn()
				leaving.Poll()
			} else {
				closing.Go(func() { _ = leaving.Close() })
			}
			<-leaving.Database().Context().Done()
			staying.fillWithin(e.Memory.Limit)
		})
	}
}

// wideCalls write 1,000 counters each, whose rows take a hundred times their request.
func wideCalls(r *replica, count int) (calls []Call) {
	for n := range count {
		var ops []wire.Op
		for j := range wire.MaxOps {
			ops = append(ops, wire.Op{Code: wire.OpSetCounter, Key: fmt.Append(nil, n, "/", j)})
		}
		request := commitAt(r.clock.Wall, uint64(n), ops...)
		request.Partition = bytes.Repeat([]byte("p"), wire.MaxPartition)
		calls = append(calls, callOf(request))
	}
	return calls
}

func TestLongNamesOfPartitionsKeepTheTablesWithinTheirBudget(t *testing.T) {
	var stall sync.RWMutex
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
		stall.RLock()
		defer stall.RUnlock()
		return nil
	}))
	e := newEnv(t, fs, 32<<20)
	replicas := openReplicas(t, e, numbered("s", 40)...)
	head := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "head")
	head.executeAll(wideCalls(head, 8), func(*Call, []byte) {})

	stall.Lock()
	for _, r := range replicas {
		r.Apply(head.log[0])
	}
	used := e.Pool.Used()
	stall.Unlock()
	if used > e.Memory.Limit {
		t.Fatalf("%d of %d bytes are used", used, e.Memory.Limit)
	}
	// Those that were refused have no flush of their own to wait for.
	for _, r := range slices.Backward(replicas) {
		r.catchUp(head.log[:1])
	}
}

func TestReadsThatMustWaitForMemoryCopyNoValue(t *testing.T) {
	const reads = 32
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "s")
	r.write(put("save", make([]byte, wire.MaxValue)))
	others := r.env.Ledger.Reads.Lease()
	others.Reserve(1 << 30)
	calls := make([]Call, reads)
	for i := range calls {
		calls[i] = callOf(readOf(wire.Op{Code: wire.OpGet, Key: []byte("save")}))
	}
	all := r.env.Ledger.Reads.Lease()
	all.Set(r.env.Ledger.Reads.Free())

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	used, _ := r.Read(calls, func(*Call, []byte) { t.Error("a read was answered without memory") })
	runtime.ReadMemStats(&after)
	if made := after.TotalAlloc - before.TotalAlloc; used != reads || made > wire.MaxValue {
		t.Errorf("%d reads that wait have allocated %d MiB", used, made>>20)
	}

	others.Release()
	all.Release()
	for answered := 0; answered < reads; {
		for _, call := range r.awaitWarmed() {
			r.Read([]Call{call}, func(_ *Call, reply []byte) {
				if answered++; len(reply) < wire.MaxValue {
					t.Fatalf("a read got %q", reply)
				}
			})
		}
	}
}

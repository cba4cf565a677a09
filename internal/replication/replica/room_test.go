package replica

import (
	"context"
	"log/slog"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/replication/bulk"
	"example.com/catena/internal/storage/space"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

const testDiskSize = 1 << 40

// imaginedDisk has the free space that a test says, and keeps the reserve in memory.
type imaginedDisk struct {
	vfs.FS
	node *testNode
}

func (d imaginedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: testDiskSize, AvailBytes: uint64(testDiskSize - d.node.taken.Load())}, nil
}

// account tells the replicas nothing, so a test calls Measured itself.
func (n *testNode) account(ctx context.Context) *space.Account {
	a := space.New(ctx, space.Options{FS: imaginedDisk{vfs.NewMem(), n}, Dir: "node", IsTable: engine.IsTable, Logger: slog.New(slog.DiscardHandler)})
	n.rig.must(a.Start(space.Books{
		Survey: func() space.Survey { return space.Survey{} }, Unwritten: func() int64 { return 0 }, Measured: func(*cluster.Disk) {},
	}))
	return a
}

func TestAHeadFollowsTheDiskOfEveryMember(t *testing.T) {
	r := newRig(t)
	a, b, standIn := r.soleCopy(), r.start("b"), r.start("c")
	client := a.connect()
	refused := func(id string, node string) {
		t.Helper()
		o, _ := client.expect(client.call(put(id, "key", 10)), wire.Retryable)
		if o.Reason != wire.ReasonDiskFull || !strings.Contains(o.Message, "node "+node) {
			t.Fatalf("the refusal is %+v", o)
		}
	}
	// The head of a new epoch hears of a disk that was full before.
	standIn.Measured(&cluster.Disk{State: cluster.DiskFull})
	r.open(2, a.as(cluster.Full), b.as(cluster.Joiner), standIn.as(cluster.StandIn))
	refused("second", "c")
	if _, err := a.Commit(t.Context(), 0, new(record.BeginRestore)); err == nil || !strings.Contains(err.Error(), "is full") {
		t.Fatalf("a restore got %v", err)
	}
	client.expect(client.call(commit("delete", wire.Op{Code: wire.OpDelete, Key: []byte("key")})), wire.Applied)

	standIn.Measured(&cluster.Disk{Room: testDiskSize})
	client.expect(client.call(put("second", "key", 10)), wire.Applied)
	a.Measured(&cluster.Disk{State: cluster.DiskFull})
	refused("third", "a")
}

func TestAWriteWaitsWhileAFullMemberMayBeReplaced(t *testing.T) {
	r := newRig(t)
	a, full, spare := r.soleCopy(), r.start("b"), r.start("c")
	client := a.connect()
	full.Measured(&cluster.Disk{State: cluster.DiskExhausted, JustFilled: true})
	r.open(2, a.as(cluster.Full), full.as(cluster.StandIn))
	held := client.call(put("second", "key", 10))
	a.inside((*replica).advance)
	r.open(3, a.as(cluster.Full), spare.as(cluster.StandIn))
	client.expect(held, wire.Applied)

	spare.Measured(&cluster.Disk{State: cluster.DiskFull, JustFilled: true})
	r.open(4, a.as(cluster.Full), spare.as(cluster.StandIn))
	held = client.call(put("third", "key", 10))
	spare.Measured(&cluster.Disk{State: cluster.DiskFull})
	a.Tick()
	if o, _ := client.expect(held, wire.Retryable); o.Reason != wire.ReasonDiskFull {
		t.Fatalf("with no relief, the write ended with %+v", o)
	}
}

func TestALimitNarrowsWithTheRoomAndLapses(t *testing.T) {
	peer := cluster.Peer{Node: "b", Run: 1}
	members := []cluster.Member{{Peer: peer}}
	var ls limits
	for room, want := range map[int64]int{1 << 40: maxShare, 64 << 20: 1 << 20, 1: fullBatch} {
		l, _ := decodeLimit(limitFor(&cluster.Disk{Room: room}, 16, false).append(nil))
		ls.note(peer, l, 0)
		if _, window := ls.over(members, maxShare); window != want {
			t.Errorf("with room for %d bytes, the window is %d", room, window)
		}
	}
	ls.note(peer, limit{state: cluster.DiskFull}, 0)
	ls.note(cluster.Peer{Node: "a"}, limit{}, limitLasts+1)
	if shortage, _ := ls.over(members, maxShare); shortage.State != cluster.DiskOK {
		t.Errorf("a limit that was not repeated still holds: %v", shortage)
	}
}

func TestAJoinerCopiesNothingUntilItHasRoom(t *testing.T) {
	r := newRig(t)
	a, b := r.soleCopy(), r.start("b")
	client := a.connect()
	// This is more than the reserve could give.
	for _, key := range []string{"1", "2", "3"} {
		client.expect(client.call(put(key, key, 3<<20)), wire.Applied)
	}
	b.taken.Store(testDiskSize - 1<<20)
	r.until("b knows that it is full", func() bool { return b.Space.Disk().State == cluster.DiskFull })
	r.open(2, a.as(cluster.Full), b.as(cluster.Joiner))
	r.until("the claim is refused", func() bool { return len(b.Space.Disk().Refused) > 0 })
	if staged, _ := filepath.Glob(filepath.Join(r.shardDir("b"), "scratch-*")); len(staged) > 0 {
		t.Fatalf("the copy began in %v", staged)
	}
	b.taken.Store(0)
	r.until("b has caught up", func() bool {
		b.Tick()
		return b.report.Load().CaughtUp
	})
	r.until("the claim has ended", func() bool { return len(b.Space.Disk().Shards) == 0 })
}

func TestAGapComesFromTheLogsOnlyIfItFits(t *testing.T) {
	tight := &cluster.Disk{Room: 900, Claimable: 1000, MergeLimit: 1 << 20}
	for name, c := range map[string]struct {
		disk        *cluster.Disk
		first, last cluster.Seq
		source, own int64
		fits        bool
	}{
		"a new copy with room to spare":     {tight, 1, 30, 300, 0, true},
		"a new copy that fills the disk":    {tight, 1, 80, 800, 0, false},
		"an old copy that grows too much":   {tight, 11, 200, 2000, 100, false},
		"many overwrites":                   {tight, 11, 500, 2000, 1900, true},
		"a short gap beside much dead data": {tight, 11, 50, 9000, 6000, true},
		"overwrites with no space":          {&cluster.Disk{State: cluster.DiskFull}, 11, 500, 2000, 2000, false},
		"the last batch with no space":      {&cluster.Disk{State: cluster.DiskFull}, 11, 11, 9000, 2000, true},
	} {
		batch := bulk.Batch{Entries: []cluster.Entry{{Payload: make([]byte, 10)}}, CopySize: c.source}
		if fitsFromLog(c.disk, cluster.Span{First: c.first, Last: c.last}, batch, func() int64 { return c.own }) != c.fits {
			t.Errorf("%s: the answer should be %v", name, c.fits)
		}
	}
}

func TestOnlyADamagedCopyMakesWayAndItStaysDamaged(t *testing.T) {
	r := newRig(t)
	a, b := r.soleCopy(), r.start("b")
	client := a.connect()
	r.open(2, a.as(cluster.Full), b.as(cluster.Joiner))
	r.until("b has caught up", func() bool { return b.report.Load().CaughtUp })
	r.open(3, a.as(cluster.Full))
	for _, key := range []string{"1", "2", "3"} {
		client.expect(client.call(put(key, key, 3<<20)), wire.Applied)
	}
	b.taken.Store(testDiskSize - 1<<20)
	r.until("b knows that it is full", func() bool { return b.Space.Disk().State == cluster.DiskFull })
	hasTables := func() bool {
		tables, err := filepath.Glob(filepath.Join(r.shardDir("b"), "db-*", "*.sst"))
		r.must(err)
		return len(tables) > 0
	}
	if b.all()[0].makeWay(0); !hasTables() {
		t.Fatal("a sound copy has lost its tables")
	}
	b.Store(0).Condemn()
	b.configure(&cluster.Config{Epoch: 4, Members: []cluster.Member{a.as(cluster.Full), b.as(cluster.Joiner)}})
	b.inside(func(*replica) {})
	if b.all()[0].makeWay(0); !hasTables() {
		t.Fatal("a copy has lost its tables in an epoch that is not open")
	}
	r.open(4, a.as(cluster.Full), b.as(cluster.Joiner))
	r.until("the tables are gone", func() bool {
		b.Tick()
		return !hasTables()
	})
	if b.stop(); !r.start("b").isDamaged() {
		t.Fatal("what is left passes for a sound copy")
	}
}

func TestAnUnreadableCopyMakesWayOnlyIfThatIsEnough(t *testing.T) {
	r := newRig(t)
	a := r.soleCopy()
	client := a.connect()
	client.expect(client.call(put("save", "key", 1<<20)), wire.Applied)
	hasTables := func() bool {
		tables, err := filepath.Glob(filepath.Join(r.shardDir("a"), "db-*", "*.sst"))
		r.must(err)
		return len(tables) > 0
	}
	r.until("the save is flushed", func() (flushed bool) {
		a.inside(func(r *replica) {
			r.store.Flush()
			entries, _ := r.chain.Uncommitted()
			flushed = entries == 0 && r.store.Durable() == r.store.Applied()
		})
		return flushed
	})
	a.stop()
	r.disk = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && engine.IsTable(op.Path) {
			return syscall.EIO
		}
		return nil
	}))
	a = r.start("a")
	if !a.isDamaged() {
		t.Fatal("the copy could be read")
	}
	unread := a.all()[0]
	unread.config.Store(&cluster.Config{Epoch: 2, Open: true, Members: []cluster.Member{
		{Peer: cluster.Peer{Node: "b"}, Role: cluster.Full}, {Peer: cluster.Peer{Node: "c"}, Role: cluster.Full}, a.as(cluster.Joiner),
	}})
	if unread.makeWay(2 << 20); !hasTables() {
		t.Fatal("a copy that may be sound has lost its tables for a snapshot that still has no room")
	}
	if unread.makeWay(1 << 20); hasTables() {
		t.Fatal("the copy has not made way")
	}
}

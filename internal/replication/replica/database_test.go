package replica

import (
	"errors"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// standIn returns a stand-in that has logged a write of a's chain.
func (r *rig) standIn(a *testNode, epoch cluster.Epoch, b *testNode) *testNode {
	r.open(epoch, a.as(cluster.Full), b.as(cluster.StandIn))
	c := a.connect()
	c.expect(c.call(put("second", "key", 1)), wire.Applied)
	return b
}

func (n *testNode) isDamaged() (damaged bool) {
	n.inside(func(r *replica) { damaged = r.damaged })
	return damaged
}

func TestAStandInNeedsNoDatabase(t *testing.T) {
	r := newRig(t)
	a, b := r.soleCopy(), r.start("b")
	b.beforeIO.Store(new(func(op errorfs.Op) {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			t.Errorf("the stand-in changed %s", op.Path)
		}
	}))
	r.standIn(a, 2, b).stop()

	// Its log must count in a recovery, and lead on to a full copy.
	b = r.start("b")
	b.configure(&cluster.Config{Epoch: 3, Recovery: &cluster.Recovery{Asked: []cluster.NodeName{"b"}}})
	r.until("b reports what it holds", func() bool { return b.report.Load().Holdings != nil })
	if report := b.report.Load(); report.Damaged || report.Holdings.Last.Epoch != 2 {
		t.Fatalf("after a restart it reports %+v, and holds %+v", report, report.Holdings)
	}
	r.open(4, a.as(cluster.Full), b.as(cluster.Joiner))
	r.until("b has caught up", func() bool { return b.report.Load().CaughtUp })
	r.open(5, b.as(cluster.Full))
	c := b.connect()
	if o, _ := c.expect(c.call(put("second", "key", 1)), wire.Applied); !o.Replay {
		t.Fatal("the write that it logged as a stand-in ran again")
	}
	b.stop()
	r.must(os.RemoveAll(r.shardDir("b")))
	if !r.start("b").isDamaged() {
		t.Fatal("the loss of the database that it made later went unnoticed")
	}
}

func TestAnErasedCopyCanStandInAgain(t *testing.T) {
	r := newRig(t)
	a, b := r.soleCopy(), r.start("b")
	r.open(2, a.as(cluster.Full), b.as(cluster.Joiner))
	r.until("b has caught up", func() bool { return b.report.Load().CaughtUp })
	b.drop(3)
	r.until("b has erased its copy", func() bool { return b.report.Load().Erased })
	r.standIn(a, 4, b).stop()
	if _, err := os.Stat(r.shardDir("b")); !errors.Is(err, fs.ErrNotExist) || r.start("b").isDamaged() {
		t.Fatalf("want a sound copy with no folder (%v)", err)
	}
}

// The power fails between the two records of an erase. The copy came by a snapshot, so its log is not enough.
func TestAHalfErasedCopyCountsAsDamaged(t *testing.T) {
	r := newRig(t)
	a, b := r.soleCopy(), r.start("b")
	r.open(2, a.as(cluster.Full), b.as(cluster.Joiner))
	log := b.Log.Shard(0)
	r.until("b relies on its database", func() bool { return b.report.Load().CaughtUp && log.Floor() > 0 })
	b.Log.Await(log.Disown(true))
	b.stop()
	if !r.start("b").isDamaged() {
		t.Fatal("the copy counts as sound without its database")
	}
}

var catalogHarms = map[string]func(string) error{
	"missing": os.Remove,
	"empty":   func(path string) error { return os.Truncate(path, 0) },
	"zeroed":  func(path string) error { return os.WriteFile(path, make([]byte, 4), 0o600) },
	"cut":     func(path string) error { return os.Truncate(path, 3) },
	"unsummed": func(path string) error {
		data, err := os.ReadFile(path)
		return errors.Join(err, os.Truncate(path, int64(len(data)-crc32.Size)))
	},
}

func TestTheLossOfTheCatalogCostsAStandInNothing(t *testing.T) {
	for name, harm := range catalogHarms {
		r := newRig(t)
		a := r.soleCopy()
		r.standIn(a, 2, r.start("b")).stop()
		r.must(harm(filepath.Join(r.shardDir("b"), "..", catalogFile)))
		b := r.start("b")
		b.configure(&cluster.Config{Epoch: 3, Recovery: &cluster.Recovery{Asked: []cluster.NodeName{"b"}}})
		r.until("b reports what it holds", func() bool { return b.report.Load().Holdings != nil })
		if report := b.report.Load(); report.Damaged || report.Holdings.Last.Epoch != 2 {
			t.Errorf("%s: it reports %+v, and holds %+v", name, report, report.Holdings)
		}
	}
}

func TestWithoutACatalogADatabaseThatIsGoneLosesNoWriteUnnoticed(t *testing.T) {
	for name, harm := range catalogHarms {
		r := newRig(t)
		a := r.soleCopy()
		b := r.start("b")
		r.open(2, a.as(cluster.Full), b.as(cluster.Joiner))
		r.until("b has caught up", func() bool { return b.report.Load().CaughtUp })
		a.stop()
		b.stop()
		catalogOf := func(node cluster.NodeName) string { return filepath.Join(r.shardDir(node), "..", catalogFile) }
		r.must(harm(catalogOf("a")))
		if a = r.start("a"); a.isDamaged() {
			t.Errorf("%s: a database that is there counts as damaged", name)
		}
		a.stop()
		for _, node := range []cluster.NodeName{"a", "b"} {
			r.must(errors.Join(harm(catalogOf(node)), os.RemoveAll(r.shardDir(node))))
			if n := r.start(node); !n.isDamaged() {
				r.open(3, n.as(cluster.Full))
				c := n.connect()
				if o, _ := c.expect(c.call(put("first", "key", 100<<10)), wire.Applied); !o.Replay {
					t.Errorf("%s: %s counts as sound, and has lost a write", name, node)
				}
			}
		}
	}
}

// powerCuts has what a node's disk would hold after a loss of power at each change to its databases' files.
type powerCuts struct {
	mu     sync.Mutex
	images []*vfs.MemFS
}

func cutPowerAtEachWrite(n *testNode, disk *vfs.MemFS) *powerCuts {
	p, random := new(powerCuts), rand.New(rand.NewPCG(1, 2))
	n.beforeIO.Store(new(func(op errorfs.Op) {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.images = append(p.images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
		}
	}))
	return p
}

func (p *powerCuts) take() (images []*vfs.MemFS) {
	p.mu.Lock()
	defer p.mu.Unlock()
	images, p.images = p.images, nil
	return images
}

func TestALossOfPowerWhileADatabaseIsMadeOrErased(t *testing.T) {
	r := newRig(t)
	a, disk := r.soleCopy(), vfs.NewCrashableMem()
	r.disk = disk
	b := r.standIn(a, 2, r.start("b"))
	cuts := cutPowerAtEachWrite(b, disk)
	r.open(3, a.as(cluster.Full), b.as(cluster.Joiner))
	r.until("b has caught up", func() bool { return b.report.Load().CaughtUp })
	making := cuts.take()
	b.drop(4)
	r.until("b has erased its copy", func() bool { return b.report.Load().Erased })
	b.stop()
	erasing := cuts.take()
	if len(making) == 0 || len(erasing) == 0 {
		t.Fatalf("there were %d and %d cuts", len(making), len(erasing))
	}

	for i, image := range append(making, erasing...) {
		r.disk = image
		b = r.start("b")
		b.configure(&cluster.Config{Epoch: 5, Recovery: &cluster.Recovery{Asked: []cluster.NodeName{"b"}}})
		r.until("b reports what it holds", func() bool { return b.report.Load().Holdings != nil })
		// A copy that was ordered dropped need only start.
		if report := b.report.Load(); i < len(making) && (report.Damaged || report.Holdings.Last.Epoch < 2) {
			t.Fatalf("after cut %d it reports %+v, and holds %+v", i, report, report.Holdings)
		}
		b.stop()
	}
}

// The first release's logs do not say which entries they have let go of.
func TestWithoutACatalogALogWithNoEntryMissesItsDatabase(t *testing.T) {
	for name, harm := range catalogHarms {
		r := newRig(t)
		a := r.start("a")
		a.Log.Await(a.Log.Shard(0).SaveHistory(cluster.History{Promised: 1, Table: cluster.EpochTable{{Epoch: 1, Seq: 1}}}))
		a.stop()
		if a = r.start("a"); a.isDamaged() {
			t.Fatal("a copy that the catalog does not list counts as damaged")
		}
		a.stop()
		r.must(harm(filepath.Join(r.shardDir("a"), "..", catalogFile)))
		if !r.start("a").isDamaged() {
			t.Errorf("%s: a database that may be gone counts as sound", name)
		}
	}
}

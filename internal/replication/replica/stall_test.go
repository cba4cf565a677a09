package replica

import (
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// stall holds up operations on a node's databases until end is called.
type stall struct {
	reached atomic.Bool
	end     func()
}

func (n *testNode) stall(which func(errorfs.Op) bool) *stall {
	over := make(chan struct{})
	s := &stall{end: sync.OnceFunc(func() { close(over) })}
	n.rig.Cleanup(s.end)
	n.beforeIO.Store(new(func(op errorfs.Op) {
		if which(op) {
			s.reached.Store(true)
			<-over
		}
	}))
	return s
}

func anyOperation(errorfs.Op) bool { return true }

func (r *rig) write(head *testNode, id string) {
	r.Helper()
	c := head.connect()
	c.expect(c.call(put(id, id, 1)), wire.Applied)
}

// expectSoleCopy makes n a chain of its own, which must have the writes with these IDs.
func (r *rig) expectSoleCopy(epoch cluster.Epoch, n *testNode, ids ...string) {
	r.Helper()
	r.until("the joiner has caught up", func() bool { return n.report.Load().CaughtUp })
	r.open(epoch, n.as(cluster.Full))
	c := n.connect()
	for _, id := range ids {
		if o, _ := c.expect(c.call(put(id, id, 1)), wire.Applied); !o.Replay {
			r.Fatalf("the write %q ran again", id)
		}
	}
}

// standInWhileErasing leaves b, which had a database, as a stand-in of epoch 4 that has logged the write "during".
func (r *rig) standInWhileErasing(a, b *testNode) *stall {
	r.open(2, a.as(cluster.Full), b.as(cluster.Joiner))
	r.until("b has caught up", func() bool { return b.report.Load().CaughtUp })
	s := b.stall(anyOperation)
	b.drop(3)
	// The snapshot's cleanup can reach the stall too, and an order that the next epoch overtakes is void.
	r.until("the erase is held up", func() bool { return b.Store(0) == nil && s.reached.Load() })
	r.open(4, a.as(cluster.Full), b.as(cluster.StandIn))
	r.write(a, "during")
	return s
}

func TestANewCopyLogsWhileTheOldOneIsBeingErased(t *testing.T) {
	r := newRig(t)
	a, b := r.soleCopy(), r.start("b")
	s := r.standInWhileErasing(a, b)
	r.open(5, a.as(cluster.Full), b.as(cluster.Joiner))
	r.write(a, "as a joiner")
	s.end()
	r.expectSoleCopy(6, b, "during", "as a joiner")
	b.stop()
	if b = r.start("b"); b.Store(0) == nil || b.isDamaged() {
		t.Fatal("the new database did not last through a restart")
	}
}

func TestALossOfPowerNeverGivesANewCopyTheOldDatabase(t *testing.T) {
	r := newRig(t)
	a, disk := r.soleCopy(), vfs.NewCrashableMem()
	r.disk = disk
	b := r.start("b")
	s := r.standInWhileErasing(a, b)
	stalled, cuts := disk.CrashClone(vfs.CrashCloneCfg{}), cutPowerAtEachWrite(b, disk)
	s.end()
	b.stop()
	images := append(cuts.take(), stalled)
	if len(images) < 2 {
		t.Fatal("the erase did not go on")
	}
	for i, image := range images {
		r.disk = image
		b = r.start("b")
		b.configure(&cluster.Config{Epoch: 5, Recovery: &cluster.Recovery{Asked: []cluster.NodeName{"b"}}})
		r.until("b reports what it holds", func() bool { return b.report.Load().Holdings != nil })
		if report := b.report.Load(); report.Damaged || b.Store(0) != nil || report.Holdings.Last.Epoch != 4 {
			t.Fatalf("after cut %d it reports %+v, and holds %+v", i, report, report.Holdings)
		}
		b.stop()
	}
}

func TestAJoinerLogsWhileItInstallsASnapshot(t *testing.T) {
	r := newRig(t)
	a, b := r.soleCopy(), r.start("b")
	s := b.stall(func(op errorfs.Op) bool {
		return op.Kind == errorfs.OpRename && strings.HasPrefix(filepath.Base(op.Path), "scratch-")
	})
	r.open(2, a.as(cluster.Full), b.as(cluster.Joiner))
	r.until("the install is held up", s.reached.Load)
	r.write(a, "during")
	r.open(3, a.as(cluster.Full), b.as(cluster.Joiner))
	r.write(a, "an epoch later")
	s.end()
	r.expectSoleCopy(4, b, "during", "an epoch later")
}

func TestAFounderWithoutADatabaseTakesItsNextEpoch(t *testing.T) {
	r := newRig(t)
	a, b := r.start("a"), r.start("b")
	s := b.stall(anyOperation)
	b.configure(&cluster.Config{Epoch: 1, Members: []cluster.Member{a.as(cluster.Full), b.as(cluster.Full)}})
	r.until("the database is held up", s.reached.Load)
	r.open(2, a.as(cluster.Full), b.as(cluster.Joiner))
	r.write(a, "during")
	// Its log has every entry.
	if b.inside(func(*replica) {}); b.report.Load().CaughtUp {
		t.Fatal("it asks to be a full member, and could not serve")
	}
	s.end()
	r.expectSoleCopy(3, b, "during")
}

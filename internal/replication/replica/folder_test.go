package replica

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// grace is how long a test holds one goroutine up, to give another the chance to do harm.
const grace = 100 * time.Millisecond

func TestStartNamesAShardThatCannotBeOpened(t *testing.T) {
	r := newRig(t)
	for shard := range 200 {
		r.must(os.MkdirAll(filepath.Join(r.shardDir("a"), "..", strconv.Itoa(shard), "db-1", "format-99"), 0o700))
	}
	failed := make(chan error, 1)
	go func() {
		_, err := r.tryStart("a")
		failed <- err
	}()
	r.until("Start returns", func() bool { return len(failed) > 0 })
	if err := <-failed; err == nil || !strings.Contains(err.Error(), `format "99"`) {
		t.Fatalf("got %v", err)
	}
}

// soleCopy returns a node that is a chain of its own, with one key on its disk.
func (r *rig) soleCopy() *testNode {
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	c := a.connect()
	c.expect(c.call(put("first", "key", 100<<10)), wire.Applied)
	// A write is answered at its commit, and a flush has only what is applied.
	c.expect(c.call(get("key")), wire.Applied)
	r.must(a.Store(0).AwaitFlush(r.Context()))
	return a
}

func TestAStopDuringAnInstallKeepsTheSnapshotWhole(t *testing.T) {
	r := newRig(t)
	a, b := r.soleCopy(), r.start("b")
	b.beforeIO.Store(new(func(op errorfs.Op) {
		if op.Kind == errorfs.OpRename && strings.HasPrefix(filepath.Base(op.Path), "scratch-") {
			b.cancel(nil)
			time.Sleep(grace)
		}
	}))
	r.open(2, a.as(cluster.Full), b.as(cluster.Joiner))
	r.until("b is stopping", func() bool { return errors.Is(b.ctx.Err(), context.Canceled) })
	b.stop()
	r.start("b").inside(func(r *replica) {
		if r.store.Damaged() || r.store.Durable().Seq == 0 {
			t.Errorf("the database is at %v, and damaged is %v", r.store.Durable(), r.store.Damaged())
		}
	})
}

func TestAnEraseOutlastsASnapshotCopy(t *testing.T) {
	r := newRig(t)
	a, b := r.soleCopy(), r.start("b")
	var once sync.Once
	b.beforeIO.Store(new(func(op errorfs.Op) {
		if strings.Contains(op.Path, "scratch-") {
			once.Do(func() {
				b.drop(3)
				time.Sleep(grace)
			})
		}
	}))
	r.open(2, a.as(cluster.Full), b.as(cluster.Joiner))
	r.until("b has erased its copy", func() bool { return b.report.Load().Erased })
	b.stop()
	if _, err := os.Stat(r.shardDir("b")); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("the erased folder is there (%v)", err)
	}
}

func TestAnEraseAnswersTheCallsThatWaitForTheDisk(t *testing.T) {
	r := newRig(t)
	r.soleCopy().stop()
	a := r.start("a")
	r.open(2, a.as(cluster.Full))
	a.beforeIO.Store(new(func(op errorfs.Op) {
		for op.Kind == errorfs.OpFileReadAt && a.Store(0) != nil {
			time.Sleep(time.Millisecond)
		}
	}))
	c := a.connect()
	cold := c.call(get("key"))
	r.until("the read waits for the disk", func() (waits bool) {
		a.inside(func(r *replica) {
			calls, _ := r.store.Parked()
			waits = calls == 1
		})
		return waits
	})
	a.drop(3)
	c.expect(cold, wire.Retryable)
}

// The log forgets what the database has absorbed. A copy that passed for empty
// would vouch for a history without those entries.
func TestADatabaseThatIsGoneCountsAsDamaged(t *testing.T) {
	for _, gone := range []string{".", "db-1", "db-1/*"} {
		r := newRig(t)
		r.soleCopy().stop()
		paths, err := filepath.Glob(filepath.Join(r.shardDir("a"), gone))
		if r.must(err); len(paths) == 0 {
			t.Fatalf("nothing matches %q", gone)
		}
		for _, path := range paths {
			r.must(os.RemoveAll(path))
		}
		r.start("a").inside(func(r *replica) {
			if !r.store.Damaged() {
				t.Errorf("the copy counts as sound without %q", gone)
			}
		})
	}
}

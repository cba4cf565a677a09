package wal

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/storage/store/packs"
)

// draftCounter counts the drafts that are open for writing.
type draftCounter struct {
	vfs.FS
	open atomic.Int64
}

type countedDraft struct {
	vfs.File
	open *atomic.Int64
}

func (c *draftCounter) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := c.FS.OpenReadWrite(name, category, options...)
	if err != nil || !strings.HasSuffix(name, ".draft") {
		return f, err
	}
	c.open.Add(1)
	return countedDraft{f, &c.open}, nil
}

func (f countedDraft) Close() error {
	f.open.Add(-1)
	return f.File.Close()
}

func TestAQuietShardClosesItsDraftAndGoesOnInItLater(t *testing.T) {
	t.Parallel()
	fs := &draftCounter{FS: vfs.NewMem()}
	o := Options{FS: fs, Dir: testDir, SizeCap: 64 << 20, FlushAfter: 32 << 20}
	l := mustOpen(t, o)
	s := l.Shard(0)
	extending := func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return s.extender != nil
	}
	var entries []cluster.Entry
	// The first entries find no draft yet.
	draft := func() {
		for drafted := false; !drafted; {
			e := sized(cluster.Seq(len(entries)+1), 5000)
			s.AppendDrafting(e, []packs.Value{{Name: []byte("name"), End: 5000}})
			entries, drafted = append(entries, e), extending()
			must(t, l.awaitAll())
		}
	}
	draft()
	for deadline := time.Now().Add(time.Minute); extending() || fs.open.Load() > 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the draft stays open")
		}
	}
	draft()
	if must(t, l.Close()); fs.open.Load() != 0 {
		t.Errorf("%d drafts are open after Close", fs.open.Load())
	}
	l = mustOpen(t, o)
	requireEntries(t, l, 0, entries)
	must(t, l.Close())
}

// stallingDrafts stops one write to a draft for each channel that it is given, until that is closed.
type stallingDrafts struct {
	vfs.FS
	stalls chan chan struct{}
}

type stallingDraft struct {
	vfs.File
	stalls chan chan struct{}
}

func (s stallingDrafts) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := s.FS.OpenReadWrite(name, category, options...)
	if err != nil || !strings.HasSuffix(name, ".draft") {
		return f, err
	}
	return stallingDraft{f, s.stalls}, nil
}

func (f stallingDraft) WriteAt(p []byte, offset int64) (int, error) {
	select {
	case stall := <-f.stalls:
		stall <- struct{}{}
		<-stall
	default:
	}
	return f.File.WriteAt(p, offset)
}

func TestADraftThatStallsInALoopHoldsUpOnlyItsShardAndOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	fs := stallingDrafts{disk, make(chan chan struct{}, 1)}
	pool, err := rounds.Start(1)
	must(t, err)
	defer pool.Close()
	l, err := Open(Options{FS: fs, Dir: testDir, Rounds: pool, SizeCap: 64 << 20, FlushAfter: 32 << 20, Fatal: func(err error) { t.Error(err) }})
	must(t, err)
	locked := func(f func()) {
		l.mu.Lock()
		defer l.mu.Unlock()
		f()
	}
	var entries [2][]cluster.Entry
	draft := func(id cluster.ShardID) chain.Ticket {
		e := sized(cluster.Seq(len(entries[id])+1), 5000)
		entries[id] = append(entries[id], e)
		return l.Shard(id).AppendDrafting(e, []packs.Value{{Name: []byte("name"), End: 5000}})
	}
	// The first entries find no draft yet, and the first drafts are short.
	makeRoom := func(id cluster.ShardID) {
		for s, room := l.Shard(id), false; !room; {
			l.Await(draft(id))
			locked(func() { room = len(s.drafts) > 0 && l.hasBlocksLocked(s.drafts[len(s.drafts)-1], 6000) })
		}
	}
	makeRoom(1)

	// The shard's goroutine takes an extension that comes while it is still awake.
	var stall chan struct{}
	var stalled chain.Ticket
	for tries, inLoop := 0, false; !inLoop; tries++ {
		if tries == 200 {
			t.Fatal("a quick disk's draft is not written by a loop")
		}
		makeRoom(0)
		stall = make(chan struct{})
		fs.stalls <- stall
		time.Sleep(time.Duration(tries) * time.Millisecond)
		locked(func() { l.drafts.usualWrite = 0 })
		stalled = draft(0)
		<-stall
		if locked(func() { inLoop = l.drafts.inLoop }); !inLoop {
			close(stall)
		}
	}
	// The log's writer would stall too, and take the last loop.
	blocked, ran := make(chan struct{}), make(chan struct{})
	var writer *rounds.Task
	writer = pool.NewTask(func(time.Time) {
		writer.Block(func() {
			close(blocked)
			<-ran
		})
	})
	awaitRelieved := func(task *rounds.Task, done chan struct{}) {
		for task.Wake(); ; pool.Relieve() {
			select {
			case <-done:
				return
			case <-time.After(time.Millisecond):
			}
		}
	}
	awaitRelieved(writer, blocked)
	awaitRelieved(pool.NewTask(func(time.Time) { close(ran) }), ran)
	for other := draft(1); l.Shard(1).Synced() < other; time.Sleep(time.Millisecond) {
		pool.Relieve()
	}
	if l.Shard(0).Synced() >= stalled {
		t.Error("an entry counts as synced before its value is")
	}
	time.Sleep(longestCounted)
	close(stall)
	l.Await(stalled)
	locked(func() {
		if l.drafts.usualWrite < briefExtension {
			t.Error("loops go on writing after a stall")
		}
	})
	// The power fails, and the loop's write was the last to that draft.
	survived := disk.CrashClone(vfs.CrashCloneCfg{})
	must(t, l.Close())
	l = mustOpen(t, Options{FS: survived, Dir: testDir, SizeCap: 64 << 20, FlushAfter: 32 << 20})
	requireEntries(t, l, 0, entries[0])
	requireEntries(t, l, 1, entries[1])
	must(t, l.Close())
}

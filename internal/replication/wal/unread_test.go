package wal

import (
	"errors"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/base/protocol/cluster"
)

// spellFS fails the reads whose numbers are from first up to end.
type spellFS struct {
	vfs.FS
	reads, first, end atomic.Int64
}

func failing(fs vfs.FS, first, end int64) *spellFS {
	s := &spellFS{FS: fs}
	s.first.Store(first)
	s.end.Store(end)
	return s
}

func (fs *spellFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, options...)
	if err == nil {
		f = spellFile{f, fs}
	}
	return f, err
}

type spellFile struct {
	vfs.File
	fs *spellFS
}

func (f spellFile) ReadAt(b []byte, offset int64) (int, error) {
	if n := f.fs.reads.Add(1) - 1; f.fs.first.Load() <= n && n < f.fs.end.Load() {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, offset)
}

// Each spell begins at another read, of the start or of the running log, and the power fails at the end of the run.
func TestReadErrorsThatHavePassedLeaveNoTrace(t *testing.T) {
	seeds(t, 4, func(t *testing.T, seed uint64) {
		r, mem := newRig(seed), vfs.NewCrashableMem()
		r.drafting = seed%2 == 1
		must(t, errors.Join(r.open(mem, func(error) {}), r.steps(120), r.log.Close()))
		run := func(fs vfs.FS, disk *vfs.MemFS) *vfs.MemFS {
			l := mustOpen(t, testOptions(fs, nil))
			for _, id := range l.Shards() {
				for _, span := range heldBy(l, id) {
					_, err := l.Read(id, span, math.MaxInt32)
					must(t, err)
				}
			}
			must(t, l.awaitAll())
			after := disk.CrashClone(vfs.CrashCloneCfg{})
			must(t, l.Close())
			return after
		}
		for first, met := int64(0), true; met; first++ {
			for _, length := range []int64{1, 5, math.MaxInt32} {
				disk := mem.CrashClone(vfs.CrashCloneCfg{})
				fs := failing(disk, first, first+length)
				disk = run(fs, disk)
				if met = fs.reads.Load() > first; first%2 == 0 {
					disk = run(failing(disk, first/4, first/4+length), disk)
				}
				for range 2 {
					l := mustOpen(t, testOptions(disk, nil))
					got, err := observe(l)
					_, unread := l.Unread()
					if err := errors.Join(err, r.now.allows(got), l.Close()); err != nil || l.Damaged() || unread {
						t.Fatalf("after %d errors from read %d on, damaged is %v and unread %v: %v", length, first, l.Damaged(), unread, err)
					}
				}
			}
		}
	})
}

// blind returns a log that could read nothing of two shards with an entry each, and now can.
func blind(t *testing.T) (*Log, Options) {
	fs := failing(vfs.NewMem(), 0, 0)
	o := testOptions(fs, nil)
	must(t, twoShards(t, o).Close())
	fs.end.Store(math.MaxInt64)
	o.LastRun = 7
	l := mustOpen(t, o)
	if through, unread := l.Unread(); through != 7 || !unread || l.Damaged() || len(l.Shards()) > 0 {
		t.Fatalf("unread is %v through run %d, damaged is %v, and it has the shards %v", unread, through, l.Damaged(), l.Shards())
	}
	fs.end.Store(0)
	return l, o
}

func TestWhatAShardDidMeanwhileIsKept(t *testing.T) {
	l, o := blind(t)
	l.Shard(0).SaveHistory(cluster.History{Promised: 5})
	l.Shard(1).SaveHistory(cluster.History{Promised: 6, Table: cluster.EpochTable{{Epoch: 1, Seq: 1}, {Epoch: 6, Seq: 2}}})
	l.Shard(1).Append(entryAt(1, cluster.Position{Epoch: 6, Seq: 2}))
	evict(t, l)
	must(t, l.Close())
	l = mustOpen(t, o)
	for id := range cluster.ShardID(2) {
		history, _ := l.Shard(id).Held()
		entries, err := l.Read(id, from(1), 1<<20)
		if must(t, err); history.Promised != 5+cluster.Epoch(id) || len(history.Table) != 1+int(id) || len(entries) != 1+int(id) {
			t.Errorf("shard %d has %+v and %d entries", id, history, len(entries))
		}
	}
	must(t, l.Close())
}

func TestFilesThatAreGivenUpGo(t *testing.T) {
	l, o := blind(t)
	must(t, errors.Join(l.GiveUpUnread(), l.Close()))
	l = mustOpen(t, o)
	names, err := o.FS.List(testDir)
	first := slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, "-000000000001-") })
	if _, unread := l.Unread(); unread || first || len(l.Shards()) > 0 {
		t.Errorf("unread is %v, with the shards %v and the files %v", unread, l.Shards(), names)
	}
	must(t, errors.Join(err, l.Close()))
}

// The keeper meets the error, and other shards go on filling the log.
func TestAnUnreadableEntryOutlastsEvictionAndCanBeLoggedAgain(t *testing.T) {
	for _, again := range []bool{false, true} {
		fs := &badBlockFS{FS: vfs.NewMem(), offset: blockSize}
		o := testOptions(fs, nil)
		l := twoShards(t, o)
		l.mu.Lock()
		fs.path.Store(new(l.path(l.segments[0])))
		l.mu.Unlock()
		for range 4 {
			evict(t, l)
		}
		if losses := l.Shard(0).Losses(); len(losses) != 1 || !losses[0].unread() {
			t.Errorf("the losses are %v", losses)
		}
		if again {
			l.Shard(0).Append(sized(1, 2*blockSize))
		} else {
			fs.path.Store(nil)
		}
		must(t, l.Close())
		l = mustOpen(t, o)
		if entries, err := l.Read(0, from(1), 1); len(entries) != 1 || err != nil || l.Shard(0).Floor() != 0 || l.Damaged() {
			t.Errorf("again is %v, and it reads %d entries above the floor %d, with the error %v", again, len(entries), l.Shard(0).Floor(), err)
		}
		must(t, l.Close())
	}
}

// A joiner logs the newest entries before it has the earlier ones.
func TestLoggingAnUnreadableEntryAgainAsksNothingOfTheDatabase(t *testing.T) {
	fs := failing(vfs.NewMem(), 0, 0)
	o := testOptions(fs, nil)
	l := mustOpen(t, o)
	l.Shard(0).SaveHistory(cluster.History{Promised: 1, Table: cluster.EpochTable{{Epoch: 1, Seq: 1}}})
	l.Shard(0).Append(sized(100, 2*blockSize))
	must(t, l.Close())
	l = mustOpen(t, o)
	fs.end.Store(math.MaxInt64)
	if entries, _ := l.Read(0, from(100), 1); len(entries) > 0 || len(l.Shard(0).Losses()) != 1 {
		t.Fatal("the read has not failed")
	}
	fs.end.Store(0)
	l.Shard(0).Append(sized(100, 2*blockSize))
	for range 2 {
		must(t, l.awaitAll())
		if entries, err := l.Read(0, from(100), 1); len(entries) != 1 || err != nil || l.Shard(0).Floor() != 0 {
			t.Errorf("it reads %d entries above the floor %d, with the error %v", len(entries), l.Shard(0).Floor(), err)
		}
		must(t, l.Close())
		l = mustOpen(t, o)
	}
	must(t, l.Close())
}

func TestAFileWithABadInodeStopsNoStartAndLeavesNoVerdict(t *testing.T) {
	seeds(t, 2, func(t *testing.T, seed uint64) {
		r, mem := newRig(seed), vfs.NewCrashableMem()
		r.drafting = seed%2 == 1
		must(t, errors.Join(r.open(mem, func(error) {}), r.steps(120), r.log.Close()))
		names, err := mem.List(r.log.dir)
		must(t, err)
		for _, name := range names {
			disk := mem.CrashClone(vfs.CrashCloneCfg{})
			bad := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if strings.HasSuffix(op.Path, name) {
					return syscall.EBADMSG
				}
				return nil
			}))
			for range 2 {
				must(t, mustOpen(t, testOptions(bad, nil)).Close())
			}
			l := mustOpen(t, testOptions(disk, nil))
			got, err := observe(l)
			if err := errors.Join(err, r.now.allows(got), l.Close()); err != nil || l.Damaged() {
				t.Fatalf("once %s is readable again, damaged is %v: %v", name, l.Damaged(), err)
			}
		}
	})
}

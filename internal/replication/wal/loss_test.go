package wal

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
)

// badBlockFS fails every read that touches one block, once it has been told which.
type badBlockFS struct {
	vfs.FS
	path   atomic.Pointer[string]
	offset int64
}

func (fs *badBlockFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, options...)
	if path := fs.path.Load(); err == nil && path != nil && *path == name {
		f = badBlockFile{f, fs.offset}
	}
	return f, err
}

type badBlockFile struct {
	vfs.File
	bad int64
}

func (f badBlockFile) ReadAt(b []byte, offset int64) (int, error) {
	if offset < f.bad+blockSize && f.bad < offset+int64(len(b)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, offset)
}

// twoShards returns a log whose first segment has one entry of each of two shards.
// The segment's second block is all shard 0's, and a later segment is being filled.
func twoShards(t *testing.T, o Options) *Log {
	o.SizeCap, o.FlushAfter = 1<<20, 1<<20
	l := mustOpen(t, o)
	for id := range cluster.ShardID(2) {
		l.Shard(id).SaveHistory(cluster.History{Promised: 1, Table: cluster.EpochTable{{Epoch: 1, Seq: 1}}})
		l.Shard(id).Append(sized(1, 2*blockSize))
	}
	must(t, l.Close())
	return mustOpen(t, o)
}

func heldBy(l *Log, id cluster.ShardID) []cluster.Span {
	_, spans := l.Shard(id).Held()
	return spans
}

// evict logs for a third shard until the oldest segment that can be evicted is another.
func evict(t *testing.T, l *Log) {
	oldest := func() *file {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.evictableLocked()[0]
	}
	first, busy := oldest(), l.Shard(2)
	busy.Absorbed(1 << 40)
	seq := cluster.Seq(1)
	if held := heldBy(l, 2); len(held) > 0 {
		seq += held[len(held)-1].Last
	}
	for ; oldest() == first; seq++ {
		busy.Append(sized(seq, 10000))
		must(t, l.awaitAll())
	}
}

func TestABadBlockCostsOnlyTheShardThatNeedsIt(t *testing.T) {
	for _, name := range []string{
		"reader/flipped", "reader/unreadable", "reader/removed", "keeper/flipped", "keeper/unreadable",
		"reader/unreadable/spill", "reader/unreadable/restart",
	} {
		t.Run(name, func(t *testing.T) {
			mem := vfs.NewCrashableMem()
			fs := &badBlockFS{FS: mem, offset: blockSize}
			o := testOptions(fs, nil)
			l := twoShards(t, o)
			is := func(word string) bool { return strings.Contains(name, word) }
			if is("spill") || is("removed") {
				evict(t, l)
			}
			runs, err := l.findRuns(0, from(1))
			must(t, err)
			toggle, named := func() {}, ""
			switch path := l.path(runs[0].file); {
			case is("flipped"):
				flip := scribble(t, l)
				// The keeper may recycle or remove the file.
				if named = "entry 1.1 of shard 0"; is("reader") {
					toggle = flip
				}
			case is("removed"):
				must(t, mem.Remove(path))
			default:
				fs.path.Store(&path)
			}
			if is("restart") {
				must(t, l.Close())
				l = mustOpen(t, o)
			}
			if is("keeper") {
				evict(t, l)
			} else if entries, err := l.Read(0, from(1), 1); len(entries) > 0 || err != nil {
				t.Fatalf("got %d entries and %v", len(entries), err)
			}
			first := cluster.Span{First: 1, Last: 1}
			if losses := l.Shard(0).Losses(); len(losses) != 1 || losses[0].Span != first || !errors.Is(losses[0].Cause, ErrDamaged) ||
				!strings.Contains(losses[0].Cause.Error(), named) {
				t.Fatalf("the losses are %v", losses)
			}
			must(t, l.awaitAll())
			if is("unreadable") {
				// The next start has the entry again, and the other shard has lost nothing.
				must(t, l.Close())
				fs.path.Store(nil)
				l = mustOpen(t, o)
				for id := range cluster.ShardID(2) {
					if entries, err := l.Read(id, first, 1); len(entries) != 1 || err != nil || l.Damaged() || l.Shard(id).Floor() != 0 {
						t.Errorf("shard %d has %d entries above the floor %d, with the error %v", id, len(entries), l.Shard(id).Floor(), err)
					}
				}
				must(t, l.Close())
				return
			}
			// The loss must outlast a crash, and not depend on Open finding the damage by itself.
			toggle()
			crashed := mustOpen(t, testOptions(mem.CrashClone(vfs.CrashCloneCfg{}), nil))
			toggle()
			if crashed.Damaged() || crashed.Shard(0).Floor() != 1 || len(heldBy(crashed, 0)) > 0 {
				t.Fatalf("after a crash, damaged is %v, and shard 0 holds %v above the floor %d", crashed.Damaged(), heldBy(crashed, 0), crashed.Shard(0).Floor())
			}
			must(t, crashed.Close())
			for range 3 {
				entries, err := l.Read(1, first, 1)
				if must(t, err); len(entries) != 1 || l.Damaged() || l.Shard(0).Floor() != 1 || len(heldBy(l, 0)) > 0 {
					t.Fatalf("shard 1 has %d entries; damaged is %v; shard 0 holds %v above the floor %d",
						len(entries), l.Damaged(), heldBy(l, 0), l.Shard(0).Floor())
				}
				must(t, l.Close())
				l = mustOpen(t, o)
			}
			evict(t, l)
			must(t, l.Close())
		})
	}
}

// Nothing says which shards had records in the block.
func TestAnUnreadableBlockOfTheNewestSegmentEndsVouching(t *testing.T) {
	fs := &badBlockFS{FS: vfs.NewMem(), offset: blockSize}
	l := twoShards(t, testOptions(fs, nil))
	l.Shard(0).Append(sized(2, 2*blockSize))
	l.Shard(1).Append(sized(2, 10))
	must(t, l.Close())
	fs.path.Store(new(l.path(l.filling.file)))
	for range 2 {
		l = mustOpen(t, testOptions(fs, nil))
		held := slices.Concat(heldBy(l, 0), heldBy(l, 1))
		if _, unread := l.Unread(); !unread || l.Damaged() || !slices.Equal(held, []cluster.Span{{First: 1, Last: 1}, {First: 1, Last: 2}}) {
			t.Errorf("damaged is %v, and the shards hold %v", l.Damaged(), held)
		}
		must(t, l.Close())
	}
}

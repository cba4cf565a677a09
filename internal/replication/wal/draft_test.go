package wal

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	small "example.com/catena/internal/base/fault/sized"
	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/disk/blocks"
	"example.com/catena/internal/storage/store/packs"
)

// valuesAt cuts up to three values out of an entry. Their names leave out the epoch, as real ones do.
func valuesAt(id cluster.ShardID, p cluster.Position) (values []packs.Value) {
	size, count := len(entryAt(id, p).Payload), int(p.Seq%4)
	for i := 0; i < count && size > 100; i++ {
		start := i * size / count
		values = append(values, packs.Value{Name: fmt.Appendf(nil, "%d/%d", p.Seq, i), Start: start + i, End: (i + 1) * size / count})
	}
	return values
}

func draftingRig(seed uint64) *rig {
	r := newRig(seed)
	r.drafting = true
	return r
}

func draftFiles(t *testing.T, fs vfs.FS) (paths []string, size int) {
	names, err := fs.List(testDir)
	must(t, err)
	for _, name := range names {
		if info, err := fs.Stat(fs.PathJoin(testDir, name)); err == nil && strings.HasSuffix(name, ".draft") {
			paths, size = append(paths, fs.PathJoin(testDir, name)), size+int(info.Size())
		}
	}
	return paths, size
}

func TestDraftsAgainstModelWithConcurrentReaders(t *testing.T) {
	seeds(t, 6, func(t *testing.T, seed uint64) {
		fs, r := vfs.NewMem(), draftingRig(seed)
		for range 3 {
			must(t, r.open(fs, func(err error) { t.Error(err) }))
			var stop atomic.Bool
			var readers sync.WaitGroup
			readers.Go(func() {
				for !stop.Load() {
					if _, err := observe(r.log); err != nil {
						t.Error(err)
						return
					}
				}
			})
			err := r.steps(1500)
			stop.Store(true)
			readers.Wait()
			must(t, errors.Join(err, r.log.Close()))
			// Over a megabyte has gone through them.
			if _, size := draftFiles(t, fs); size == 0 || size > 8*testCap {
				t.Errorf("the drafts have %d bytes", size)
			}
		}
	})
}

func TestPowerLossAtEveryFileOperationWithDrafts(t *testing.T) {
	seeds(t, 6, func(t *testing.T, seed uint64) { crashEverywhere(t, vfs.NewCrashableMem(), draftingRig(seed), 10) })
}

// openDrafting returns a log with room for all that a test appends, and a function that appends an entry to a draft.
func openDrafting(t *testing.T, fs vfs.FS) (*Log, func(cluster.ShardID, cluster.Position)) {
	l := mustOpen(t, Options{FS: fs, Dir: testDir, SizeCap: 64 << 20, FlushAfter: 32 << 20})
	l.mu.Lock()
	defer l.mu.Unlock()
	l.drafts.wanted = true
	must(t, l.prepareDraftsLocked())
	return l, func(id cluster.ShardID, p cluster.Position) {
		e := cluster.Entry{Position: p, Payload: bytes.Repeat(fmt.Append(nil, p), 100)}
		l.Await(l.Shard(id).AppendDrafting(e, []packs.Value{{Name: fmt.Append(nil, p.Seq), Start: 1, End: len(e.Payload)}}))
	}
}

func TestAFlushIsLentOnlyTheValuesOfItsOwnHistory(t *testing.T) {
	fs := vfs.NewMem()
	l, appendAt := openDrafting(t, fs)
	defer func() { must(t, l.Close()) }()
	for seq := range cluster.Seq(3) {
		appendAt(0, cluster.Position{Epoch: 1, Seq: seq + 1})
	}
	table := cluster.EpochTable{{Epoch: 1, Seq: 1}, {Epoch: 2, Seq: 2}}
	l.Shard(0).SaveHistory(cluster.History{Promised: 2, Table: table})
	appendAt(0, cluster.Position{Epoch: 2, Seq: 2})
	appendAt(0, cluster.Position{Epoch: 2, Seq: 3})

	drafts, done := l.Drafts(0, 2)
	done()
	if len(drafts) != 1 || len(drafts[0].Values) != 2 {
		t.Fatalf("lent %+v", drafts)
	}
	// What follows goes to another file.
	appendAt(0, cluster.Position{Epoch: 2, Seq: 4})
	content, err := durable.ReadFile(fs, drafts[0].Path)
	must(t, err)
	if len(content) != int(drafts[0].Size) {
		t.Errorf("the draft has %d bytes, not %d", len(content), drafts[0].Size)
	}
	for i, v := range drafts[0].Values {
		want := blocks.NewFrame(v.Name, bytes.Repeat(fmt.Append(nil, table[i]), 100)[1:])
		if got := content[v.Offset:v.End()]; !bytes.Equal(got, slices.Concat(want.Before, want.Value, want.After)) {
			t.Errorf("value %s is %.40q", v.Name, got)
		}
	}
	again, done := l.Drafts(0, 4)
	done()
	if len(again) != 1 || again[0].Path == drafts[0].Path || len(again[0].Values) != 1 {
		t.Errorf("then lent %+v", again)
	}
}

func TestHarmToADraftCostsOnlyItsShard(t *testing.T) {
	for name, harm := range map[string]func(*testing.T, vfs.FS, string){
		"removed": func(t *testing.T, fs vfs.FS, path string) { must(t, fs.Remove(path)) },
		"cut": func(t *testing.T, fs vfs.FS, path string) {
			rewrite(t, fs, path, func(b []byte) []byte { return b[:50] })
		},
		"flipped": func(t *testing.T, fs vfs.FS, path string) {
			rewrite(t, fs, path, func(b []byte) []byte { b[50] ^= 1; return b })
		},
		"with other blocks": func(t *testing.T, fs vfs.FS, path string) {
			other := blocks.NewFrame([]byte("1"), bytes.Repeat(fmt.Append(nil, cluster.Position{Epoch: 7, Seq: 1}), 100)[1:])
			rewrite(t, fs, path, func([]byte) []byte { return slices.Concat(other.Before, other.Value, other.After) })
		},
	} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " restart=", restart), func(t *testing.T) {
				fs := vfs.NewMem()
				l, appendAt := openDrafting(t, fs)
				for id := range cluster.ShardID(2) {
					appendAt(id, cluster.Position{Epoch: 1, Seq: 1})
				}
				drafts, _ := l.Drafts(0, 1)
				if harm(t, fs, drafts[0].Path); restart {
					must(t, l.Close())
					l, _ = openDrafting(t, fs)
				} else if entries, err := l.Read(0, from(1), 1<<20); err != nil || len(entries) > 0 || len(l.Shard(0).Losses()) != 1 {
					t.Errorf("read %d entries, with the error %v", len(entries), err)
				}
				other, err := l.Read(1, from(1), 1<<20)
				must(t, err)
				if _, held := l.Shard(0).Held(); len(held) > 0 || l.Shard(0).Floor() != 1 || len(other) != 1 || l.Damaged() {
					t.Errorf("it holds %v above the floor %d, the other shard has %d entries, and damaged is %v", held, l.Shard(0).Floor(), len(other), l.Damaged())
				}
				must(t, l.Close())
			})
		}
	}
}

// The log stops here if a write finds no space. On a node it would wait.
func TestNoRecordRefersToADraftThatFindsNoSpace(t *testing.T) {
	var full atomic.Bool
	dir := t.TempDir()
	disk := &small.Disk{FS: vfs.Default, Dir: dir, Limits: func() (size, taken int64) {
		if full.Load() {
			return 1 << 30, 1 << 30
		}
		return 1 << 30, 0
	}}
	l := mustOpen(t, Options{FS: disk, Dir: filepath.Join(dir, "log"), SizeCap: 64 << 20, FlushAfter: 32 << 20})
	defer func() { must(t, l.Close()) }()
	payload, last := bytes.Repeat([]byte("save"), 10_000), cluster.Seq(0)
	appendSave := func() {
		last++
		e := cluster.Entry{Position: cluster.Position{Epoch: 1, Seq: last}, Payload: payload}
		l.Await(l.Shard(0).AppendDrafting(e, []packs.Value{{Name: fmt.Append(nil, last), End: len(payload)}}))
	}
	l.mu.Lock()
	l.drafts.wanted = true
	must(t, l.prepareDraftsLocked())
	l.mu.Unlock()
	appendSave()
	full.Store(true)
	for range 3 * spareDrafts {
		appendSave()
	}
	entries, err := l.Read(0, from(1), 8<<20)
	drafts, done := l.Drafts(0, last)
	if done(); err != nil || len(entries) != int(last) || len(drafts) == 0 {
		t.Fatalf("read %d of %d entries, with %d drafts: %v", len(entries), last, len(drafts), err)
	}
}

func TestDraftsAreMadeWhileTheKeeperWaitsForTheDisk(t *testing.T) {
	var stalls atomic.Bool
	stalled, resume := make(chan struct{}), make(chan struct{})
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFilePreallocate && strings.HasSuffix(op.Path, ".log") && stalls.CompareAndSwap(true, false) {
			close(stalled)
			<-resume
		}
		return nil
	}))
	l := mustOpen(t, Options{FS: fs, Dir: testDir, SizeCap: 64 << 20, FlushAfter: 32 << 20})
	defer func() { must(t, l.Close()) }()
	defer close(resume)
	l.mu.Lock()
	for l.spare == nil {
		l.progress.Wait()
	}
	stalls.Store(true)
	l.leaveEarlyLocked()
	l.mu.Unlock()
	<-stalled
	e := cluster.Entry{Position: cluster.Position{Epoch: 1, Seq: 1}, Payload: make([]byte, 40_000)}
	l.Shard(0).AppendDrafting(e, []packs.Value{{Name: []byte("save"), End: len(e.Payload)}})
	for deadline := time.Now().Add(time.Minute); l.LacksDrafts(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("no drafts are made")
		}
	}
}

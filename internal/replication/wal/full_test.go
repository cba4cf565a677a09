package wal

import (
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	smalldisk "example.com/catena/internal/base/fault/sized"
	"example.com/catena/internal/base/files/diskuse"
	"example.com/catena/internal/base/protocol/cluster"
)

// This disk has no reserve, so a write that would wait for space fails the log.
func TestAStretchedLogShrinksWithNoNewBlock(t *testing.T) {
	const mib, entrySize = 1 << 20, 64 << 10
	for name, amidZeros := range map[string]bool{"with its next segment ready": false, "amid the zeros of that": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			var diskSize atomic.Int64
			overfill := func() { diskSize.CompareAndSwap(0, diskuse.Allocated(dir)-4*mib) }
			var zerosBehind atomic.Uint64
			fs := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				id, _, _ := parseName(filepath.Base(op.Path))
				if last := zerosBehind.Load(); op.Kind == errorfs.OpFileWriteAt && last > 0 && id.number > last {
					overfill()
				}
				return nil
			}))
			disk := &smalldisk.Disk{FS: fs, Dir: dir, Limits: func() (_, _ int64) { return diskSize.Load(), 0 }}
			l := mustOpen(t, Options{FS: disk, Dir: filepath.Join(dir, "log"), SizeCap: 32 * mib, FlushAfter: 16 * mib})
			s := l.Shard(0)
			s.SaveHistory(cluster.History{Promised: 1, Table: cluster.EpochTable{{Epoch: 1, Seq: 1}}})
			l.Stretch(1 << 40)
			for seq := cluster.Seq(1); diskSize.Load() == 0; seq++ {
				l.Await(s.Append(sized(seq, entrySize)))
				s.Absorbed(seq)
				if spare := awaitSpare(t, l); seq*entrySize == 40*mib && amidZeros {
					zerosBehind.Store(spare.number)
				} else if seq*entrySize == 40*mib {
					overfill()
				}
			}
			for deadline := time.Now().Add(time.Minute); diskuse.Allocated(dir) > 2*leastTarget; time.Sleep(time.Millisecond) {
				if l.Stretch(0); t.Failed() || time.Now().After(deadline) {
					t.Fatalf("the log still takes %d bytes", diskuse.Allocated(dir))
				}
			}
			must(t, l.Close())
		})
	}
}

func awaitSpare(t *testing.T, l *Log) *file {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.spare == nil && l.err == nil {
		l.progress.Wait()
	}
	must(t, l.err)
	return l.spare
}

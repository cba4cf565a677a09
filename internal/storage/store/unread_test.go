package store

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/check/badinode"
	"example.com/catena/internal/storage/store/engine"
)

// Each spell of errors begins at another read of a start. That start may fail, or find the database damaged.
func TestReadErrorsAtAStartLeaveNoVerdict(t *testing.T) {
	whole, _ := closedReplica(t)
	sound := newEnv(t, vfs.Default, 8<<20)
	for first, met := int64(0), true; met; first++ {
		for _, length := range []int64{1, math.MaxInt32} {
			dir := filepath.Join(t.TempDir(), "0")
			check(t, os.CopyFS(dir, os.DirFS(whole.dir)))
			var reads atomic.Int64
			fs := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind != errorfs.OpFileRead && op.Kind != errorfs.OpFileReadAt {
					return nil
				}
				if n := reads.Add(1) - 1; first <= n && n < first+length {
					return syscall.EIO
				}
				return nil
			}))
			e := must(NewEnv(engine.Options{FS: fs, Memory: 8 << 20, Fatal: func(error) {}}))
			if e.SetShards(1); e.Expect(dir, 2) == nil {
				if s, err := e.Open(dir, 0, func() {}); err == nil {
					if s.Durable().Seq < 2 {
						// As a replica does.
						s.Condemn()
					}
					_ = s.Close()
				}
			}
			_ = e.Close()
			met = reads.Load() > first
			check(t, sound.Expect(dir, 2))
			r := openReplica(t, sound, dir)
			if r.Damaged() || string(r.get("b").Bytes) != "b" {
				remnant, _ := os.ReadFile(filepath.Join(dir, "db-1", engine.DamagedFile))
				t.Errorf("after %d errors from read %d on, the database is damaged: %s", length, first, remnant)
			}
			check(t, r.Close())
		}
	}
}

func TestAFileWithABadInodeCostsAtMostItsReplica(t *testing.T) {
	whole, _ := closedReplica(t)
	whole.open()
	copied := whole.snapshot()
	check(t, whole.Close())
	for _, name := range filesUnder(t, whole.dir) {
		t.Run(name, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "0")
			check(t, os.CopyFS(dir, os.DirFS(whole.dir)))
			e := newEnv(t, badinode.Of(t, filepath.Join(dir, "db-1", name)), 8<<20)
			check(t, e.Expect(dir, 2))
			r := openReplica(t, e, dir)
			// A flush renames files, and a later start removes some that the first has made obsolete.
			for range 2 {
				if !r.Damaged() {
					r.write(put("c", nil))
					r.flush()
				}
				r.reopen()
			}
			for range 2 {
				if !r.Damaged() && string(r.get("b").Bytes) != "b" {
					t.Error("the replica passes for sound, and lacks its key")
				}
				r.install(bytes.NewReader(copied))
				if r.reopen(); r.Damaged() {
					t.Fatal("the new copy is damaged")
				}
			}
			check(t, r.Erase())
		})
	}
}

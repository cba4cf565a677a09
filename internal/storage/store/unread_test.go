package store

import (
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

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

package wal

import (
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// reusingFS stands in for a node's pool of spares, which needs real files. It hands out the log's own dead files.
type reusingFS struct {
	vfs.FS
	taken *atomic.Int64
	mu    sync.Mutex
	dead  []string
}

func (fs *reusingFS) Remove(path string) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	spare := fs.PathJoin(fs.PathDir(testDir), fs.PathBase(path))
	err := fs.Rename(path, spare)
	if err == nil {
		fs.dead = append(fs.dead, spare)
	}
	return err
}

func (fs *reusingFS) take(path string, _ int64) int64 {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	i := slices.IndexFunc(fs.dead, func(spare string) bool { return filepath.Ext(spare) == filepath.Ext(path) })
	if i < 0 {
		return 0
	}
	spare := fs.dead[i]
	fs.dead = slices.Delete(fs.dead, i, i+1)
	info, err := fs.Stat(spare)
	if err != nil || info.Size() == 0 || fs.Rename(spare, path) != nil {
		return 0
	}
	fs.taken.Add(1)
	return info.Size()
}

// A reused draft is full of sound blocks, often with the names of the values that are to come.
func TestPowerLossAtEveryFileOperationWithStaleFiles(t *testing.T) {
	var taken atomic.Int64
	t.Cleanup(func() {
		if taken.Load() == 0 {
			t.Error("no file was reused")
		}
	})
	seeds(t, 8, func(t *testing.T, seed uint64) {
		r := draftingRig(seed)
		r.configure = func(o *Options) {
			fs := &reusingFS{FS: o.FS, taken: &taken}
			o.FS, o.TakeSpare = fs, fs.take
		}
		crashEverywhere(t, vfs.NewCrashableMem(), r, 10)
	})
}

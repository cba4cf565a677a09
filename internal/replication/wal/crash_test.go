package wal

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestAgainstModelWithConcurrentReaders(t *testing.T) {
	seeds(t, 6, func(t *testing.T, seed uint64) {
		fs, r := vfs.NewMem(), newRig(seed)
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
			err := r.steps(700)
			stop.Store(true)
			readers.Wait()
			must(t, errors.Join(err, r.log.Close()))
		}
	})
}

// hooked calls hook before each operation that changes a file, and once more
// when a write has reached only some of its sectors.
func hooked(mem vfs.FS, hook func(errorfs.Op) error) vfs.FS {
	return tearingFS{errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		return hook(op)
	})), mem}
}

type tearingFS struct {
	vfs.FS
	mem vfs.FS
}

func (fs tearingFS) OpenReadWrite(name string, c vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(name, c)
	if err != nil {
		return nil, err
	}
	raw, err := fs.mem.OpenReadWrite(name, c)
	return tearingFile{f, raw}, err
}

type tearingFile struct {
	vfs.File
	raw vfs.File
}

func (f tearingFile) WriteAt(b []byte, offset int64) (int, error) {
	if _, err := f.File.WriteAt(nil, offset); err != nil {
		return 0, err
	}
	const sector = 512
	rng := rand.New(rand.NewPCG(uint64(payloadSum(b)), 0))
	for at := 0; at < len(b); at += sector {
		if rng.IntN(3) > 0 {
			if _, err := f.raw.WriteAt(b[at:min(at+sector, len(b))], offset+int64(at)); err != nil {
				return 0, err
			}
		}
	}
	return f.File.WriteAt(b, offset)
}

func powerLoss(mem *vfs.MemFS, rng *rand.Rand) *vfs.MemFS {
	return mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 50, 100}[rng.IntN(3)], RNG: rng})
}

// crashEverywhere runs a workload, and cuts the power at every file operation
// on a copy. The original goes on, and is now and then killed, so that a
// recovery meets unsynced data. It returns the spills removed and the segments recycled.
func crashEverywhere(t *testing.T, mem *vfs.MemFS, r *rig, starts int) (spills, recycled int) {
	rng, life := rand.New(rand.NewPCG(r.rng.Uint64(), 0)), 0
	hook := func(op errorfs.Op) error {
		r.mu.Lock()
		if op.Kind == errorfs.OpRename {
			recycled++
		} else if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, ".spill") {
			spills++
		}
		life--
		possible, crashed, killed := r.possibleLocked(), powerLoss(mem, rng), life < 0
		r.mu.Unlock()
		got, damaged, err := inspect(crashed)
		if err = errors.Join(err, r.oneOf(possible, got)); err != nil || damaged {
			t.Errorf("crash before %+v: damaged %v: %v", op, damaged, err)
			killed = true
		}
		if killed {
			return errorfs.ErrInjected
		}
		return nil
	}
	for range starts {
		life = r.rng.IntN([]int{25, 300}[r.rng.IntN(2)])
		err := r.open(hooked(mem, hook), func(error) {})
		if err == nil {
			err = errors.Join(r.steps(400), r.log.Close())
		}
		if t.Failed() || err != nil && !errors.Is(err, errorfs.ErrInjected) {
			t.Fatal(err)
		}
		if r.rng.IntN(2) == 0 {
			mem = powerLoss(mem, r.rng)
		}
	}
	return spills, recycled
}

func TestPowerLossAtEveryFileOperation(t *testing.T) {
	var both atomic.Bool
	t.Cleanup(func() {
		if !both.Load() {
			t.Error("no seed both removed a spill and recycled a segment")
		}
	})
	seeds(t, 6, func(t *testing.T, seed uint64) {
		if spills, recycled := crashEverywhere(t, vfs.NewCrashableMem(), newRig(seed), 10); spills > 0 && recycled > 0 {
			both.Store(true)
		}
	})
}

// One operation fails and all later ones would succeed, so a retry would go unnoticed.
func TestOneFailedOperationStopsTheLog(t *testing.T) {
	seeds(t, 60, func(t *testing.T, seed uint64) {
		mem, r, fatal := vfs.NewCrashableMem(), newRig(seed), make(chan error)
		var count atomic.Uint64
		err := r.open(hooked(mem, func(errorfs.Op) error {
			if count.Add(1) == 1+seed*7%500 {
				return errorfs.ErrInjected
			}
			return nil
		}), func(err error) { fatal <- err })
		for err == nil {
			err = r.step()
		}
		if !errors.Is(err, errorfs.ErrInjected) {
			t.Fatal(err)
		}
		if r.log != nil {
			reported, synced := <-fatal, r.log.Synced()
			ticket := r.log.Shard(0).Append(entryAt(0, cluster.Position{Epoch: 99, Seq: 1}))
			closed := r.log.Close()
			if !errors.Is(reported, errorfs.ErrInjected) || !errors.Is(closed, errorfs.ErrInjected) {
				t.Errorf("Fatal got %v and Close returned %v", reported, closed)
			}
			if r.log.Synced() != synced || ticket <= synced {
				t.Errorf("synced %d at the failure and %d after it; ticket %d", synced, r.log.Synced(), ticket)
			}
		}
		must(t, r.open(powerLoss(mem, r.rng), func(err error) { t.Error(err) }))
		must(t, r.log.Close())
	})
}

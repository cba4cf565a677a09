package disk

import (
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Each opening starts a new manifest. A loss of power may keep any of the folder's unsynced names.
func TestALossOfPowerDuringAnOpeningLeavesAManifest(t *testing.T) {
	mem, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	t.Run("write", func(t *testing.T) {
		must(t, openTestDB(t, mem, Create, 0).Write(func(b *Batch) error { return b.Set(testKey(0), []byte("kept")) }))
	})
	var (
		mu     sync.Mutex
		images []*vfs.MemFS
	)
	t.Run("reopen", func(t *testing.T) {
		openTestDB(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			for i := 0; i < 40 && strings.Contains(op.Path, "marker.manifest."); i++ {
				images = append(images, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
			}
			return nil
		})), Existing, 0)
	})
	if len(images) == 0 {
		t.Fatal("the manifest did not change")
	}
	for _, image := range images {
		must(t, openTestDB(t, image, Existing, 0).Read(func(r *Reader) error {
			value, err := r.Get(testKey(0))
			if string(value) != "kept" {
				t.Errorf("got %q", value)
			}
			return err
		}))
	}
}

package disk

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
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

// A merge holds that of every layer at once.
func TestTheTopIndexOfLongKeysIsASmallPartOfATable(t *testing.T) {
	d := openTestDB(t, vfs.NewMem(), Create, 1<<20)
	long := func(space byte, n int) []byte { return fmt.Appendf(nil, "%c%01000d", space, n) }
	for range 2 {
		must(t, d.Write(func(b *Batch) error {
			for n := range 5000 {
				must(t, b.Set(long('d', n), make([]byte, 20)))
			}
			return nil
		}))
	}
	must(t, d.Write(func(b *Batch) error {
		return b.WriteApart(0, func(f *ApartFile) error {
			for n := range 1000 {
				must(t, f.Set(long(Apart, n), make([]byte, 4<<10)))
			}
			return nil
		})
	}))
	levels, err := d.db.SSTables(pebble.WithProperties())
	must(t, err)
	for _, table := range slices.Concat(levels...) {
		// The first batch had none before it to go by.
		if keys := table.Properties.IndexPartitions; table.SmallestSeqNum > levels[len(levels)-1][0].SmallestSeqNum && keys*1000 > table.Size/64 {
			t.Errorf("the top index of table %s has %d keys, for %d bytes", table.FileNum, keys, table.Size)
		}
	}
}

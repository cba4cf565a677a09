package serve

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/engine"
)

func TestACutIsKeptForAnHourOfSilenceOrAMinuteOnAShortDisk(t *testing.T) {
	for state, life := range map[cluster.DiskState]time.Duration{cluster.DiskOK: protocol.CutLife, cluster.DiskLow: protocol.ShortCutLife} {
		synctest.Test(t, func(t *testing.T) {
			fs, name := vfs.NewMem(), strings.Repeat("A", 26)
			if err := fs.MkdirAll(fmt.Sprintf("/cut-0-1-2-%s-%[1]s", name), 0o700); err != nil {
				t.Fatal(err)
			}
			env, err := store.NewEnv(engine.Options{FS: fs, Memory: engine.MinMemory, Fatal: func(error) {}})
			if err == nil {
				err = env.KeepCuts("/")
			}
			if err != nil {
				t.Fatal(err)
			}
			defer env.Close()
			k := &keeper{cuts: env.Cuts(), disk: func() *cluster.Disk { return &cluster.Disk{State: state} }, wanted: map[string]want{}}
			go k.run(t.Context())
			for range 5 {
				if time.Sleep(life - time.Second); len(k.remind(protocol.Reminder{Name: name}, "host")) != 1 {
					t.Fatalf("a disk that is %v has dropped a cut that was wanted", state)
				}
			}
			time.Sleep(life + protocol.ShortCutLife/2)
			if left, _ := fs.List("/"); len(left)+len(k.hosts()) > 0 {
				t.Errorf("a disk that is %v still has %v", state, left)
			}
		})
	}
}

package store

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/base/files/quota"
	"example.com/catena/internal/base/protocol/cluster"
)

func TestChecksumsOfAllShardsTakeTurnsWithFewOpenFiles(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{"making checkpoints": errorfs.OpCreate, "reading them": errorfs.OpOpen} {
		t.Run(name, func(t *testing.T) {
			defer quota.SetAside(quota.OpenFiles())()
			var inside, most atomic.Int32
			slow := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == kind && strings.Contains(op.Path, "scratch-") {
					most.Store(max(most.Load(), inside.Add(1)))
					time.Sleep(20 * time.Millisecond)
					inside.Add(-1)
				}
				return nil
			}))
			dirs := make([]string, quota.OpenFiles().Scans()+8)
			for i := range dirs {
				dirs[i] = fmt.Sprint(i)
			}
			replicas := openReplicas(t, newEnv(t, slow, 256<<20), dirs...)
			at := cluster.Position{Epoch: 1, Seq: 1}
			for _, r := range replicas {
				r.apply(cluster.Entry{Position: at, Payload: checksumPayload})
			}
			for _, r := range replicas {
				r.awaitChecksum(at)
			}
			if allowed := quota.OpenFiles().Scans(); most.Load() == 0 || int(most.Load()) > allowed {
				t.Errorf("%d were under way at once, and the files allow %d", most.Load(), allowed)
			}
		})
	}
}

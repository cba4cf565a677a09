package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestNoCommandWaitsWithoutEndForAFlushThatFindsNoSpace(t *testing.T) {
	var full atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWriteAt && strings.HasPrefix(op.Path, "large/") {
			return syscall.ENOSPC
		}
		return nil
	}))
	replicas := openReplicas(t, newEnv(t, fs, 8<<20), "large", "small")
	large, small := replicas[0], replicas[1]
	// With this, the flush holds all the memory that changes may take.
	large.write(put("a", make([]byte, 1<<20)))
	large.env.Memory.DiskLimit.Store(1)
	small.write(put("a", nil))
	full.Store(true)
	capture, ended := large.Capture(), make(chan error, 1)
	go func() { ended <- errors.Join(scanCapture(capture), capture.Discard()) }()
	select {
	case err := <-ended:
		if !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("the scan ended with %v", err)
		}
	case <-time.After(patience):
		t.Fatal("the scan is still waiting")
	}
	if !errors.Is(large.NoSpace(), syscall.ENOSPC) || small.NoSpace() != nil {
		t.Errorf("the shard says %v, and the one beside it %v", large.NoSpace(), small.NoSpace())
	}
	next := cluster.Entry{Position: small.Applied(), Payload: checksumPayload}
	if next.Seq++; small.Apply(next) || !errors.Is(small.NoSpace(), syscall.ENOSPC) {
		t.Errorf("a shard that waits for the flush's memory says %v", small.NoSpace())
	}

	large.env.Memory.DiskLimit.Store(0)
	full.Store(false)
	small.checksum()
	large.checksum()
	if names := must(fs.List("large")); large.NoSpace() != nil || large.env.StuckFlushes.Load() != 0 || len(names) != 1 {
		t.Errorf("with space, the shard says %v and its folder has %v", large.NoSpace(), names)
	}
}

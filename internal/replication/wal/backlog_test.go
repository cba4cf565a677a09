package wal

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestALogIsCrowdedLongBeforeItsLimitAndOnlyWhileItsDiskStalls(t *testing.T) {
	var stall sync.RWMutex
	fs := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error {
		stall.RLock()
		defer stall.RUnlock()
		return nil
	}))
	l := mustOpen(t, Options{FS: fs, Dir: t.TempDir() + "/log", SizeCap: 1 << 30, FlushAfter: 1 << 29})
	e := sized(0, 4<<20)
	stall.Lock()
	for !l.Crowded() && e.Seq < cluster.Seq(maxBacklog/len(e.Payload)*3/4) {
		e.Seq++
		l.Shard(0).Append(e)
	}
	crowded := l.Crowded()
	stall.Unlock()
	if must(t, l.awaitAll()); !crowded || l.Crowded() {
		t.Errorf("crowded was %v in the stall, and is %v after it", crowded, l.Crowded())
	}
	must(t, l.Close())
}

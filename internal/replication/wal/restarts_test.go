package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestStartsThatLogNoEntryTakeNoRoom(t *testing.T) {
	o := Options{FS: vfs.NewMem(), Dir: testDir, SizeCap: 1 << 30, FlushAfter: 1 << 29}
	l, want := mustOpen(t, o), []cluster.Entry{sized(1, 100)}
	l.Shard(0).Append(want[0])
	must(t, l.awaitAll())
	for start := range 20 {
		must(t, l.Close())
		l = mustOpen(t, o)
		// One has the entry and the next its table. The others are the present segment and the spare.
		if names, err := o.FS.List(testDir); err != nil || len(names) > 4 {
			t.Fatalf("after start %d the log has %v, %v", start, names, err)
		}
	}
	requireEntries(t, l, 0, want)
	must(t, l.Close())
}

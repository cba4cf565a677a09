package wal

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestADisownedDatabaseIsRememberedUntilItIsGone(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := mustOpen(t, testOptions(fs, nil))
	defer l.Close()
	// The second start finds the state in a checkpoint.
	afterPowerLoss := func(want bool) {
		t.Helper()
		clone := fs.CrashClone(vfs.CrashCloneCfg{})
		for range 2 {
			reopened := mustOpen(t, testOptions(clone, nil))
			if listed, got := reopened.Shards(), reopened.Shard(3).Disowned(); got != want || (len(listed) > 1) != want || reopened.Shard(4).Disowned() {
				t.Fatalf("the log has the shards %v, and disowned is %v, want %v", listed, got, want)
			}
			must(t, reopened.Close())
		}
	}
	l.Shard(4).SaveHistory(cluster.History{Promised: 5})
	l.Shard(3).Disown(true)
	l.Await(l.Shard(3).Erase())
	afterPowerLoss(true)
	l.Await(l.Shard(3).Disown(false))
	afterPowerLoss(false)
}

func TestADamagedLogDisownsNoDatabase(t *testing.T) {
	fs := vfs.NewMem()
	o := testOptions(fs, nil)
	l := mustOpen(t, o)
	l.Await(l.Shard(3).Disown(true))
	must(t, l.Close())
	names, err := fs.List(o.Dir)
	must(t, err)
	// The spare segment has the highest number, and must exist.
	must(t, fs.Remove(fs.PathJoin(o.Dir, slices.Max(names))))
	l = mustOpen(t, o)
	defer l.Close()
	if !l.Damaged() || l.Shard(3).Disowned() {
		t.Fatalf("damaged is %v, and disowned %v", l.Damaged(), l.Shard(3).Disowned())
	}
}

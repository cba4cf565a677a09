package wal

import (
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestMemoIsSyncedWithTheHistoryAndOutlivesTheCopy(t *testing.T) {
	self, other := cluster.Peer{Node: "a", Run: 1<<64 - 1}, cluster.Peer{Node: "b", Run: 2}
	joined := &cluster.Config{Shard: 3, Epoch: 5, Follows: 4, Members: []cluster.Member{{Peer: other, Role: cluster.Full}, {Peer: self, Role: cluster.StandIn}}}
	left := &cluster.Config{Shard: 3, Epoch: 6, Open: true, Members: joined.Members[:1]}
	fs := vfs.NewCrashableMem()
	l := mustOpen(t, testOptions(fs, nil))
	defer l.Close()
	// The second start finds the memo in a checkpoint.
	afterPowerLoss := func(want cluster.Memo) {
		t.Helper()
		clone := fs.CrashClone(vfs.CrashCloneCfg{})
		for range 2 {
			reopened := mustOpen(t, testOptions(clone, nil))
			if got := reopened.Memos(); !reflect.DeepEqual(got, []cluster.Memo{want}) || (len(reopened.Shards()) > 0) != want.Held {
				t.Fatalf("the log has the shards %v and the memos %+v, want %+v", reopened.Shards(), got, want)
			}
			must(t, reopened.Close())
		}
	}

	l.Remember(&cluster.Config{Shard: 9, Epoch: 1, Members: left.Members}, self)
	l.Remember(joined, self)
	l.Await(l.Shard(3).SaveHistory(cluster.History{Promised: 5, Table: cluster.EpochTable{{Epoch: 5, Seq: 1}}}))
	afterPowerLoss(cluster.Memo{Shard: 3, Epoch: 5, Members: joined.Members, Opened: 4, Highest: 5, Held: true, Taken: 5})

	l.Remember(left, self)
	left.Cessions = cluster.Cessions{{To: "a/1", TakenBack: true}, {To: "b/1"}}
	l.Remember(left, self)
	l.Remember(joined, self)
	l.Await(l.Shard(3).Erase())
	afterPowerLoss(cluster.Memo{Shard: 3, Epoch: 6, Members: left.Members, Opened: 6, Highest: 6, Cessions: left.Cessions})
}

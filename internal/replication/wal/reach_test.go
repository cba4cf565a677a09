package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestTheFloorIsWhatOnlyTheDatabaseHas(t *testing.T) {
	mem := vfs.NewMem()
	l := mustOpen(t, testOptions(mem, nil))
	expect := func(want cluster.Seq, when string) {
		t.Helper()
		// The first start replays the records, and the second loads a checkpoint.
		for range 3 {
			if got := l.Shard(0).Floor(); got != want {
				t.Fatalf("%s, the floor is %d, want %d", when, got, want)
			}
			must(t, l.Close())
			l = mustOpen(t, testOptions(mem, nil))
		}
	}
	table := cluster.EpochTable{{Epoch: 1, Seq: 1}}
	l.Shard(0).SaveHistory(cluster.History{Promised: 1, Table: table})
	for seq := cluster.Seq(1); seq <= 5; seq++ {
		l.Shard(0).Append(sized(seq, 10))
	}
	l.Shard(0).Absorbed(5)
	expect(0, "while the log has every entry")

	l.Shard(0).Absorbed(5)
	l.Shard(1).Absorbed(1000)
	for seq := cluster.Seq(1); seq <= 200; seq++ {
		l.Shard(1).Append(sized(seq, 1000))
		must(t, l.awaitAll())
	}
	expect(5, "after a trim")

	l.Shard(0).Absorbed(2)
	expect(5, "after an older database has been opened")

	l.Shard(0).SaveHistory(cluster.History{Promised: 2, Table: table.Branch(cluster.Position{Epoch: 2, Seq: 4})})
	expect(3, "after the loss of two entries has been accepted")

	l.Shard(0).Erase()
	expect(0, "after an erase")
	must(t, l.Close())
}

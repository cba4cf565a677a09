package wal

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
)

// misnameSpare damages the log, so that only a salvage reads its records, and costs it none.
func misnameSpare(t *testing.T, fs vfs.FS) {
	names, err := fs.List(testDir)
	must(t, err)
	spare := ""
	for _, name := range names {
		if strings.HasSuffix(name, ".log") {
			spare = max(spare, name)
		}
	}
	must(t, fs.Rename(fs.PathJoin(testDir, spare), fs.PathJoin(testDir, newFile(99, false).name())))
}

// A replica does not log again what its log holds, and counts as a copy of it.
func TestSalvageHoldsNoEntryWhoseValueIsLost(t *testing.T) {
	fs := vfs.NewMem()
	l, appendAt := openDrafting(t, fs)
	for id := range cluster.ShardID(2) {
		l.Shard(id).SaveHistory(cluster.History{Promised: 1, Table: cluster.EpochTable{{Epoch: 1, Seq: 1}}})
		appendAt(id, cluster.Position{Epoch: 1, Seq: 1})
	}
	drafts, _ := l.Drafts(0, 1)
	must(t, l.Close())
	rewrite(t, fs, drafts[0].Path, func([]byte) []byte { return nil })
	misnameSpare(t, fs)

	l, _ = openDrafting(t, fs)
	defer func() { must(t, l.Close()) }()
	_, lost := l.Shard(0).Held()
	other, err := l.Read(1, from(1), 1<<20)
	must(t, err)
	if !l.Damaged() || len(lost) > 0 || len(other) != 1 {
		t.Errorf("damaged is %v, the shard holds %v, and the other has %d entries", l.Damaged(), lost, len(other))
	}
}

package bulk

import (
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/storage/store/record"
)

func TestNothingIsCopiedIntoAFolderOfALowerLevel(t *testing.T) {
	t.Parallel()
	// It has a header and no record.
	entry := cluster.Entry{Position: cluster.Position{Epoch: 1, Seq: 1}, Payload: []byte{2, 3, 0, 0, 0}}
	if level := record.LevelOf(entry.Payload); level != release.Level3 {
		t.Fatalf("the entry has level %d", level)
	}
	n := newSource(t, entry)
	n.readLog = func(cluster.ShardID, cluster.Span) ([]cluster.Entry, error) { return []cluster.Entry{entry}, nil }
	n.disk = func() *cluster.Disk { return new(cluster.Disk) }
	for _, level := range []release.Level{release.Level2, release.Level3} {
		c := clientOf(t, n.mux)
		c.levels = func() release.Levels { return release.Levels{Pinned: level} }
		if _, err := c.Entries(t.Context(), source, 0, cluster.Span{First: 1, Last: 1}); (err == nil) != (level == release.Level3) {
			t.Errorf("entries for a folder of level %d: %v", level, err)
		}
		stream, _, err := c.Snapshot(t.Context(), source, 0, 1)
		if (err == nil) != (level == release.Level3) {
			t.Errorf("a snapshot for a folder of level %d: %v", level, err)
		}
		if err == nil {
			n.must(stream.Close())
		}
		n.until("the snapshot is deleted", func() bool { return n.checkpoints() == 0 })
	}
}

func TestEntriesComeWithTheirSumsFromLevel3(t *testing.T) {
	t.Parallel()
	entry := cluster.Entry{Position: cluster.Position{Epoch: 1, Seq: 1}, Payload: []byte{2, 1, 0, 0, 0}}.Summed()
	n := newSource(t, entry)
	n.readLog = func(cluster.ShardID, cluster.Span) ([]cluster.Entry, error) { return []cluster.Entry{entry}, nil }
	n.disk = func() *cluster.Disk { return new(cluster.Disk) }
	for level, want := range map[release.Level]cluster.EntrySum{release.Level2: 0, release.Level3: entry.Sum} {
		c := clientOf(t, n.mux)
		c.levels = func() release.Levels { return release.At(level) }
		if got, err := c.Entries(t.Context(), source, 0, cluster.Span{First: 1, Last: 1}); err != nil || len(got.Entries) != 1 || got.Entries[0].Sum != want {
			t.Errorf("at level %d: %+v, %v", level, got, err)
		}
	}
}

package backup_test

import (
	"crypto/rand"
	"path/filepath"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/cli/launch"
)

func TestTheFeedKeepsBeyondItsSizeWhatAnArchiverHasYetToTake(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	alone, dir := launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}, filepath.Join(t.TempDir(), "archive")
	kept, unarchived := start(t, alone), start(t, alone)
	both := []*site{kept, unarchived}
	for _, s := range both {
		s.run("feed", "--keep", "1h", "--size", "1MiB")
	}
	kept.archiveTo(dir).stop()
	held := func(s *site) int64 { return must(s.heads().Feed(t.Context(), nil))[0].Bytes }
	ticks, at := kept.tick()

	// The cluster without an archive shows when a feed has had the time to drop records.
	for range 2 {
		for _, s := range both {
			txn := catena.NewTxn("realm")
			for range 800 {
				value := make([]byte, 2000)
				must(rand.Read(value))
				txn.Put(rand.Text(), value)
			}
			s.commit(txn)
			// Only what is flushed counts for the size, and a cut flushes.
			s.backup()
		}
		eventually(t, "the other feed has dropped records", func() bool { return held(unarchived) <= size })
	}
	if bytes := held(kept); bytes < 2*size {
		t.Fatalf("the feed has only %d bytes of what the archive lacks", bytes)
	}

	archiver := kept.spawn("backup", "--follow", dir)
	eventually(t, "the feed drops what is archived", func() bool { return held(kept) <= size })
	kept.awaitMetric("archive", at)
	archiver.stop()
	s := start(t, alone)
	if s.run("restore", dir, "--at", stamp(at)); s.ticks() != ticks {
		t.Errorf("the restore has %d ticks of %d", s.ticks(), ticks)
	}
}

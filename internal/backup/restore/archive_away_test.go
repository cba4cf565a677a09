package restore_test

import (
	"crypto/rand"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/backup/restore"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestTheFeedKeepsBeyondItsSizeWhatAnArchiverHasYetToTake(t *testing.T) {
	testcluster.Parallel(t)
	const size = 1 << 20
	alone, dir := launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}, filepath.Join(t.TempDir(), "archive")
	kept, unarchived := start(t, alone), start(t, alone)
	both := []*site{kept, unarchived}
	for _, s := range both {
		s.run("feed", "--keep", "1h", "--size", "1MiB")
	}
	kept.archiveTo(dir).stop()
	// An archive that keeps up must not speak for the one that is away.
	kept.archiveTo(filepath.Join(t.TempDir(), "other"))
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

	eventually(t, "the status names the archive", func() bool {
		status, err := kept.Status(t.Context())
		return err == nil && slices.Contains(status.ArchivesBehind(), changes.ArchiveID(restore.IDOfArchive(t, dir)))
	})

	archiver := kept.spawn("backup", "--follow", dir)
	eventually(t, "the feed drops what is archived", func() bool { return held(kept) <= size })
	kept.awaitMetric("archive", at)
	archiver.stop()
	s := start(t, alone)
	if s.run("restore", dir, "--at", stamp(at)); s.ticks() != ticks {
		t.Errorf("the restore has %d ticks of %d", s.ticks(), ticks)
	}
}

func TestAFifthArchiveIsRefusedUntilAnotherIsReleased(t *testing.T) {
	testcluster.Parallel(t)
	s, first, archiver := archived(t, 1)
	for range 3 {
		s.archiveTo(filepath.Join(t.TempDir(), "archive"))
	}
	eventually(t, "each has its slot", func() bool { return strings.Count(s.run("feed"), "--release") == 4 })
	fifth := filepath.Join(t.TempDir(), "archive")
	s.refuses("for 4 archives already", "backup", "--follow", fifth)
	s.refuses("is not the ID of an archive", "feed", "--release", first)
	archiver.stop()
	s.run("feed", "--release", restore.IDOfArchive(t, first))
	s.archiveTo(fifth)
}

func TestAnArchiveFromLevel2KeepsItsPlaceBesideANewOne(t *testing.T) {
	testcluster.Parallel(t)
	s := startWith(t, testcluster.Options{Settings: launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}, Prepare: atLevel(release.Level2)})
	elder, young := filepath.Join(t.TempDir(), "elder"), filepath.Join(t.TempDir(), "young")
	timeOf := func(archive string) int64 {
		for _, slot := range must(s.heads().Feed(t.Context(), nil))[0].Archives {
			if string(slot.Archive) == archive {
				return slot.Time
			}
		}
		return 0
	}
	s.run("feed", "--keep", "1h")
	archiver := s.archiveTo(elder)
	eventually(t, "the shard has heard of the archive", func() bool { return timeOf("") != 0 })
	archiver.stop()
	s.run("upgrade")
	s.archiveTo(young)
	eventually(t, "the new archive is well ahead", func() bool { return timeOf(restore.IDOfArchive(t, young)) > timeOf("")+2000 })
	s.refuses("`catena feed --release unnamed`", "feed", "--keep", "1s")
	s.run("feed", "--keep", "30m")

	s.spawn("backup", "--follow", elder)
	eventually(t, "the archive has a place under its name", func() bool { return timeOf(restore.IDOfArchive(t, elder)) != 0 })
	if timeOf("") == 0 {
		t.Error("it has taken the place that any other archive from before may need")
	}
	if s.run("feed", "--release", "unnamed"); timeOf("") != 0 {
		t.Error("that place outlasts its release")
	}
}

func TestNoShardKeepsLessThanAnArchiveLacks(t *testing.T) {
	testcluster.Parallel(t)
	s, dir, archiver := archived(t, 4)
	eventually(t, "the archive has its slot", func() bool { return strings.Contains(s.run("feed"), "--release") })
	archiver.stop()
	s.tick()
	// The shards are idle for longer than the new keep, which is in turn more than a running archive lags.
	time.Sleep(6 * time.Second)
	refused := func() {
		t.Helper()
		s.refuses("would get a gap", "feed", "--keep", "5s")
		for shard, reach := range must(s.heads().Feed(t.Context(), nil)) {
			if reach.Keep != time.Hour {
				t.Fatalf("shard %d keeps its feed for %v", shard, reach.Keep)
			}
		}
	}
	refused()
	// The time of one shard moves on.
	s.tick()
	refused()
	s.run("feed", "--release", restore.IDOfArchive(t, dir))
	s.run("feed", "--keep", "5s")
}

func TestTheAlertsHearOfAnArchiveAndOfItsRelease(t *testing.T) {
	testcluster.Parallel(t)
	began := time.Now()
	s, dir, archiver := archived(t, 1)
	id := restore.IDOfArchive(t, dir)
	label := `{archive="` + id + `"}`
	eventually(t, "the node has heard of the archive", func() bool { return s.hasGaugePast("archive_lacks_since_timestamp_seconds"+label, began) })
	eventually(t, "the archive has its slot", func() bool { return strings.Contains(s.run("feed"), "--release") })
	archiver.stop()
	// A release does without a node that is slow to answer.
	eventually(t, "the node has heard of the release", func() bool {
		s.command("", io.Discard, "feed", "--release", id)
		return s.hasGaugePast("archive_released_timestamp_seconds"+label, began)
	})
}

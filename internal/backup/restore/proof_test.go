package restore_test

import (
	"archive/zip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/backup/restore"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func newSite(t *testing.T) *site {
	return start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 2, AwaitRestore: true})
}

func entriesOf(dir string) []string {
	return must(filepath.Glob(filepath.Join(dir, "index", "*", strings.Repeat("[0-9]", 10))))
}

func TestNoReaderOfAnArchiveTakesAnOmittedValueForAnEmptyOne(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old, dir, archiver := archived(t, 2)
	old.commit(catena.NewTxn("realm").Put("save", []byte("whole")))
	ticks, at := old.tick()
	archiver.stop()
	standby, s := newSite(t), newSite(t)
	follower := standby.follow(dir)
	restore.OmitValue(t, dir, "realm", "save")

	const lacks = `lacks 1 large values that the change feed had dropped, such as that of "save" in "realm"`
	s.refuses(lacks, "restore", dir, "--check-only")
	s.refuses(lacks, "restore", dir)
	old.refuses(lacks, "restore", dir, "--partition", "realm", "--as", "copy")
	old.run("restore", dir, "--partition", "clock", "--as", "copy")
	follower.endsWith(lacks)
	old.KillAll()
	standby.refuses(lacks, "promote", dir, "--accept-loss")

	standby.run("promote", "--without-archive", "--accept-loss")
	s.run("restore", dir, "--at", stamp(at))
	for _, s := range []*site{s, standby} {
		if save := must(s.client.Get(t.Context(), "realm", "save")); string(save.Bytes) != "whole" || s.ticks() != ticks {
			t.Errorf("the state before the harm has %q, and %d ticks of %d", save.Bytes, s.ticks(), ticks)
		}
	}
	restore.AddChange(t, dir, "realm", changes.Change{Space: changes.Keys, Key: []byte("other"), Prefix: true})
	s.refuses(lacks, "restore", dir, "--check-only")
	restore.AddChange(t, dir, "realm", changes.Change{Space: changes.Keys, Key: []byte("sa"), Prefix: true})
	s.run("restore", dir, "--check-only")
}

func TestAStandbyDoesNotSkipAnEntryThatWasWrittenAnew(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old, dir, archiver := archived(t, 1)
	kept, at := old.tick()
	old.awaitMetric("archive", at)
	archiver.stop()
	s := newSite(t)
	s.follow(dir).end(syscall.SIGKILL)

	entries := entriesOf(dir)
	check(t, os.Remove(entries[len(entries)-1]))
	old.commit(catena.NewTxn("realm").Put("skipped", nil))
	_, at = old.tick()
	archiver = old.spawn("backup", "--follow", dir)
	old.awaitMetric("archive", at)
	archiver.stop()
	old.KillAll()

	s.refuses("has another in its place", "promote", dir, "--accept-loss")
	if s.run("promote", "--without-archive", "--accept-loss"); s.ticks() != kept {
		t.Errorf("the standby has %d ticks; want %d", s.ticks(), kept)
	}
}

func TestARestoreAppliesNoCountToEntriesThatWereWrittenAnew(t *testing.T) {
	testcluster.Long(t)
	// Three waves have more sections than one job takes.
	const shards = 32
	old := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: shards})
	old.run("feed", "--keep", "1h")
	dir := filepath.Join(t.TempDir(), "archive")
	archiver := old.archiveTo(dir)
	sound := len(entriesOf(dir))
	var at time.Time
	for _, key := range []string{"a", "b", "c"} {
		for _, partition := range testcluster.PartitionsByShard("realm-", shards) {
			old.commit(catena.NewTxn(partition).Put(key, nil))
		}
		_, at = old.tick()
		old.awaitMetric("archive", at)
	}
	archiver.stop()
	restoreArgs := []string{"restore", dir, "--at", stamp(at)}
	files := must(filepath.Glob(filepath.Join(dir, "changes", "*", "*")))
	stopMidRound := func() *site {
		s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
		last := files[len(files)-1]
		check(t, os.Rename(last, last+"-away"))
		s.refuses("is incomplete", restoreArgs...)
		check(t, os.Rename(last+"-away", last))
		return s
	}
	resumed, s := stopMidRound(), stopMidRound()
	resumed.run(restoreArgs...)
	resumed.restoresTo(old.records())

	for _, entry := range entriesOf(dir)[sound:] {
		check(t, os.Remove(entry))
	}
	archiver = old.spawn("backup", "--follow", dir)
	old.awaitMetric("archive", time.Now())
	archiver.stop()
	s.refuses("has another in its place", restoreArgs...)
	restore.Unseal(t, s.heads())
	s.refuses("nothing shows that the archive still has them in that order", restoreArgs...)
}

func TestAFullBackupNeedsNoEntryFromBeforeItsCut(t *testing.T) {
	testcluster.Parallel(t)
	old, dir, archiver := archived(t, 1)
	ticks, _ := old.tick()
	archiver.stop()
	number := filepath.Base(must(filepath.Glob(filepath.Join(dir, "full", "*")))[0])
	check(t, os.Truncate(filepath.Join(filepath.Dir(entriesOf(dir)[0]), number), 5))

	s := newSite(t)
	s.run("restore", dir, "--check-only")
	old.run("restore", dir, "--partition", "clock", "--as", "copy")
	if s.run("restore", dir); s.ticks() != ticks {
		t.Errorf("the restore has %d ticks of %d", s.ticks(), ticks)
	}
}

func TestTwoCommandsLeaveAStandbyThatNeedsNoArchive(t *testing.T) {
	testcluster.Parallel(t)
	old, dir, archiver := archived(t, 2)
	s := newSite(t)
	s.follow(dir).end(syscall.SIGKILL)
	for _, partition := range testcluster.PartitionsByShard("realm-", 2) {
		old.commit(catena.NewTxn(partition).Add("gold", 1))
	}
	_, at := old.tick()
	old.awaitMetric("archive", at)
	archiver.stop()

	restore.RaceRounds(t, s.heads(), dir, at)
	if s.run("promote", "--without-archive", "--accept-loss"); s.sortedExport() != old.sortedExport() {
		t.Error("the standby differs from its cluster")
	}
}

// That release wrote this archive. Its command was stopped at the time below, and was away while large values were written and moved.
func TestAnArchiveOfRelease060RestoresUpToItsHarm(t *testing.T) {
	testcluster.Parallel(t)
	packed, dir, s := must(zip.OpenReader("testdata/archive-0.6.0.zip")), t.TempDir(), newSite(t)
	defer packed.Close()
	check(t, os.CopyFS(dir, packed))
	s.refuses("lacks 20 large values", "restore", dir)
	s.run("restore", dir, "--at", "2027-01-09T09:12:50.189Z")
	gold, large := must(s.client.Get(t.Context(), "realm-0", "gold")), must(s.client.Get(t.Context(), "realm-0", "map"))
	if gold.Counter != 105 || string(large.Bytes) != strings.Repeat("m", 8192) {
		t.Errorf("the restore has %d gold, and a map of %d bytes", gold.Counter, len(large.Bytes))
	}
}

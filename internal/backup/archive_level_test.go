package backup_test

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/backup"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func openArchive(t *testing.T, dir string) *backup.Archive {
	return must(backup.OpenArchive(t.Context(), backup.Options{Target: target.Folder(dir), Progress: io.Discard}))
}

func TestAnArchiveLeavesTheLastReleasesFormatAtLevel2(t *testing.T) {
	testcluster.Parallel(t)
	alone, dir := launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}, filepath.Join(t.TempDir(), "archive")
	old := startWith(t, testcluster.Options{Settings: alone, Prepare: atLevel(release.Level1)})
	old.run("feed", "--keep", "1h")
	archiver := old.archiveTo(dir)
	if old.tick(); openArchive(t, dir).Format != 1 {
		t.Error("release 0.6.0 cannot read an archive of level 1")
	}
	old.run("upgrade")
	ticks, _ := old.tick()
	if archiver.stop(); openArchive(t, dir).Format == 1 {
		t.Error("release 0.6.0 would take an archive of level 2")
	}
	s := start(t, alone)
	if s.run("restore", dir); s.ticks() != ticks {
		t.Errorf("the restore has %d ticks of %d", s.ticks(), ticks)
	}
}

func TestTheLastReleasesArchiverGetsNothingOfLevel2(t *testing.T) {
	testcluster.Parallel(t)
	s := startWith(t, testcluster.Options{Settings: launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}, Prepare: atLevel(release.Level1)})
	dir := filepath.Join(t.TempDir(), "archive")
	s.run("feed", "--keep", "1h")
	s.archiveTo(dir).stop()
	gather := func() error {
		return s.heads().GatherAsLastRelease(t.Context(), openArchive(t, dir), s.Nodes()[0].Address)
	}
	s.commit(catena.NewTxn("realm").WithID(catena.NamedID("payment")).Add("gold", 100))
	check(t, gather())
	s.run("upgrade")
	if err := gather(); !strings.Contains(fmt.Sprint(err), "upgrade the command") {
		t.Errorf("the job gave %v", err)
	}
}

func TestLevel1TakesNothingThatHasLeftLevel2(t *testing.T) {
	testcluster.Parallel(t)
	atLevel1 := func(empty bool) *site {
		return startWith(t, testcluster.Options{Settings: launch.Settings{Nodes: 1, Replicas: 1, Shards: 2, AwaitRestore: empty}, Prepare: atLevel(release.Level1)})
	}
	old, left, upgraded, fresh, dir := atLevel1(false), atLevel1(true), atLevel1(true), atLevel1(true), filepath.Join(t.TempDir(), "archive")
	old.run("feed", "--keep", "1h")
	archiver := old.archiveTo(dir)
	follower := upgraded.follow(dir)
	before, at := old.tick()
	old.awaitMetric("archive", at)
	old.run("upgrade")
	after, _ := old.tick()
	plain := old.backup()
	archiver.stop()
	old.KillAll()

	fresh.refuses(fmt.Sprint("needs level ", release.Highest), "restore", plain)
	fresh.refuses(fmt.Sprint("needs level ", release.Highest), "restore", dir)
	if fresh.run("restore", dir, "--at", stamp(at)); fresh.ticks() != before {
		t.Errorf("a restore to before the upgrade has %d ticks of %d", fresh.ticks(), before)
	}
	left.spawn("restore", "--follow", dir).awaitNote(fmt.Sprint("needs level ", release.Highest))
	if left.run("promote", "--without-archive", "--accept-loss"); left.ticks() != before {
		t.Errorf("the standby that stays at level 1 has %d ticks of %d", left.ticks(), before)
	}
	follower.awaitNote(fmt.Sprint("needs level ", release.Highest))
	upgraded.run("upgrade")
	follower.awaitNote("the standby goes on")
	if upgraded.run("promote", "--without-archive", "--accept-loss"); upgraded.ticks() != after {
		t.Errorf("the upgraded standby has %d ticks of %d", upgraded.ticks(), after)
	}
}

package restore_test

import (
	"path/filepath"
	"testing"

	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestAClusterCedesToTheStandbyOfOneArchiveOnly(t *testing.T) {
	testcluster.Parallel(t)
	old, dir, archiver := archived(t, 2)
	otherDir := filepath.Join(t.TempDir(), "other")
	otherArchiver := old.archiveTo(otherDir)
	first, second := newSite(t), newSite(t)
	first.follow(dir)
	second.follow(otherDir)
	old.run("freeze")
	archiver.stop()
	otherArchiver.stop()
	first.run("promote", dir)
	second.refuses("has ceded its place to another standby, "+first.client.ClusterID(), "promote", otherDir)

	// One take-back must silence the commands of both archives.
	second.run("promote", otherDir, "--accept-loss")
	old.run("thaw", "--take-back")
	for _, closed := range []string{dir, otherDir} {
		old.spawn("backup", "--follow", closed).endsWith("has been taken back")
	}
	old.tick()
}

func TestATakeBackSaysNothingOfALaterPromotion(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old, dir, archiver := archived(t, 2)
	first, second := newSite(t), newSite(t)
	first.follow(dir)
	second.follow(dir)
	old.run("freeze")
	archiver.stop()
	first.run("promote", dir)
	first.KillAll()
	old.run("thaw", "--take-back")
	// The second round promotes a standby again that has been given up.
	for range 2 {
		old.KillAll()
		second.run("promote", dir, "--accept-loss", "--timeout", "10s")
		old.restart(t)
		old.spawn("backup", "--follow", dir).endsWith("has ceded its place")
		old.demandCeded(t)
		old.run("thaw", "--take-back")
		old.spawn("backup", "--follow", dir).endsWith("has been taken back")
	}
}

func TestAClusterOfLevel2NeitherCedesNorIsTakenBack(t *testing.T) {
	testcluster.Parallel(t)
	old := startWith(t, testcluster.Options{Settings: launch.Settings{Nodes: 1, Replicas: 1, Shards: 2}, Prepare: atLevel(release.Level2)})
	s, dir := newSite(t), filepath.Join(t.TempDir(), "archive")
	old.run("feed", "--keep", "1h")
	archiver := old.archiveTo(dir)
	s.follow(dir)
	ticks, _ := old.tick()
	old.run("freeze")
	archiver.stop()
	s.refuses("any thaw would open it", "promote", dir)
	if s.run("promote", dir, "--accept-loss"); s.ticks() != ticks || old.ticks() != ticks {
		t.Errorf("of %d ticks, the standby has %d and the old cluster %d", ticks, s.ticks(), old.ticks())
	}
	old.refuses("nothing to take back", "thaw", "--take-back")
	old.spawn("backup", "--follow", dir).endsWith("may still take writes")

	old.run("upgrade")
	old.spawn("backup", "--follow", dir).endsWith("has ceded its place")
	old.demandCeded(t)
}

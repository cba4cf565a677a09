package restore_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestLevel2TakesNothingThatHasLeftLevel3(t *testing.T) {
	testcluster.Parallel(t)
	atLevel2 := func(empty bool) *site {
		return startWith(t, testcluster.Options{Settings: launch.Settings{Nodes: 1, Replicas: 1, Shards: 2, AwaitRestore: empty}, Prepare: atLevel(release.Level2)})
	}
	old, left, upgraded, fresh, dir := atLevel2(false), atLevel2(true), atLevel2(true), atLevel2(true), filepath.Join(t.TempDir(), "archive")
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
		t.Errorf("the standby that stays at level 2 has %d ticks of %d", left.ticks(), before)
	}
	follower.awaitNote(fmt.Sprint("needs level ", release.Highest))
	upgraded.run("upgrade")
	follower.awaitNote("the standby goes on")
	if upgraded.run("promote", "--without-archive", "--accept-loss"); upgraded.ticks() != after {
		t.Errorf("the upgraded standby has %d ticks of %d", upgraded.ticks(), after)
	}
}

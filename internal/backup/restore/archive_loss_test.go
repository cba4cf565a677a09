package restore_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestAnArchiveMixesNoHistoriesAfterAForcedRecovery(t *testing.T) {
	testcluster.Parallel(t)
	old, dir, archiver := archived(t, 1)
	old.tick()
	node, earlier := old.Nodes()[0], filepath.Join(t.TempDir(), "earlier")
	check(t, errors.Join(node.Stop(patience), os.CopyFS(earlier, os.DirFS(node.Dir)), node.Start(), old.WaitWhole(t.Context())))
	old.tick()
	lost, lostAt := old.tick()
	old.awaitMetric("archive", lostAt)

	epoch := must(old.Status(t.Context())).Shards[0].Epoch
	node.Kill()
	check(t, errors.Join(os.RemoveAll(node.Dir), os.Rename(earlier, node.Dir), node.Start(), old.WaitUp(t.Context())))
	eventually(t, "the shard is back", func() bool {
		old.command("", io.Discard, "accept-loss", "0")
		status, err := old.Status(t.Context())
		return err == nil && status.Shards[0].Epoch > epoch && status.Shards[0].Available
	})
	last, _ := old.tick()
	archiver.awaitNote("a forced recovery has taken shard 0 back")
	eventually(t, "there is a new full backup", func() bool {
		return strings.Count(string(must(os.ReadFile(archiver.log))), hasFullBackup) == 2
	})
	archiver.stop()
	for want, flags := range map[int64][]string{lost: {"--at", stamp(lostAt)}, last: nil} {
		s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
		if s.run(append([]string{"restore", dir}, flags...)...); s.ticks() != want || last >= lost {
			t.Errorf("with %q there are %d ticks; want %d", flags, s.ticks(), want)
		}
	}
}

func TestAnArchiveGoesOnAfterAShardWasEmptied(t *testing.T) {
	testcluster.Parallel(t)
	old, dir := start(t, launch.Settings{Nodes: 2, Replicas: 1, Shards: 2, AwaitRestore: true}), filepath.Join(t.TempDir(), "archive")
	old.run("thaw", "--without-restore")
	old.run("feed", "--keep", "1h")
	old.archiveTo(dir).stop()
	old.loseShard(0)
	old.run("thaw", "--without-restore")
	archiver := old.archiveTo(dir)
	_, at := old.tick()
	archiver.stop()
	old.run("restore", dir, "--check-only", "--at", stamp(at))
}

package restore_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestAnArchiveFollowsRangesThatMove(t *testing.T) {
	testcluster.Long(t)
	old, dir := start(t, launch.Settings{Nodes: 3, Shards: 2}), filepath.Join(t.TempDir(), "archive")
	old.run("feed", "--keep", "1h")
	stop := market(t, old)
	archiver := old.archiveTo(dir)
	standby := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 3, AwaitRestore: true})
	standby.follow(dir)
	first, firstAt := old.tick()
	old.run("reshard", "4")
	second, secondAt := old.tick()
	old.awaitMetric("archive", secondAt)
	old.run("isolate", "clock")
	old.tick()
	old.run("restore", dir, "--partition", "clock", "--at", stamp(firstAt))
	if old.ticks() != first {
		t.Errorf("the partition has gone back to %d ticks; want %d", old.ticks(), first)
	}

	// This full backup has a cut of shards that were added, and the changes after it come from others again.
	archiver.stop()
	archiver = old.archiveTo(dir, "--full-every", "1s")
	archiver.stop()
	archiver = old.spawn("backup", "--follow", dir)
	old.run("reshard", "1")
	stop()
	eventually(t, "all commits are settled", func() bool {
		return !slices.ContainsFunc(old.records(), func(row string) bool { return row[0] > 3 })
	})
	_, at := old.tick()
	old.awaitMetric("archive", at)
	archiver.stop()

	old.run("freeze")
	standby.run("promote", dir)
	// A shard to which a range comes back has its earlier expiring IDs twice.
	standby.restoresTo(slices.Compact(old.records()))
	for i, flags := range [][]string{{"--at", stamp(secondAt)}, {"--at", stamp(at.Add(-1))}} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 5})
			s.run(append([]string{"restore", dir}, flags...)...)
			if audit(t, s); s.ticks() != []int64{second, first}[i] {
				t.Errorf("there are %d ticks", s.ticks())
			}
		})
	}
}

package restore_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/backup/restore"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/check/teststore"
	"example.com/catena/internal/cli/launch"
)

const paidRealms = 30

func (s *site) payRealms() {
	for p := range paidRealms {
		s.commit(catena.NewTxn(fmt.Sprint("p", p)).Add("gold", 1))
	}
}

func (s *site) wantInRealms(gold int64) {
	s.t.Helper()
	for p := range paidRealms {
		if got := s.gold(fmt.Sprint("p", p)); got != gold {
			s.t.Errorf("p%d has %d gold of %d", p, got, gold)
		}
	}
}

func TestAStandbyThatHasOutlivedItsBackupFillsALostShard(t *testing.T) {
	t.Parallel()
	testcluster.InjectsFaults(t)
	for _, state := range []string{"promoted", "following"} {
		t.Run(state, func(t *testing.T) {
			testcluster.Parallel(t)
			old, dir, archiver := archived(t, 1)
			s := start(t, launch.Settings{Nodes: 2, Replicas: 1, Shards: 2, AwaitRestore: true})
			archiver.stop()
			archiver = old.spawn("backup", "--follow", dir, "--full-every", "2s")
			manifests := func() []string { return must(filepath.Glob(filepath.Join(dir, "full", "*", "manifest.json"))) }
			s.follow(dir).end(syscall.SIGKILL)
			old.payRealms()
			pruned := manifests()
			eventually(t, "there are later full backups", func() bool { return len(manifests()) > len(pruned)+1 })
			archiver.stop()
			// The sound shard has writes that no backup has.
			old.payRealms()
			old.run("freeze")
			archiver = old.spawn("backup", "--follow", dir)
			old.awaitMetric("archive", time.Now())
			archiver.stop()
			if s.follow(dir).end(syscall.SIGKILL); state == "promoted" {
				s.run("promote", dir)
			}
			for _, manifest := range pruned {
				check(t, os.RemoveAll(filepath.Dir(manifest)))
			}
			s.loseShard(0)

			begun := restore.InterruptRefill(t, s.heads(), dir)
			check(t, os.Rename(begun, begun+".away"))
			s.refuses("has no manifest.json", "promote", dir)
			check(t, os.Rename(begun+".away", begun))
			if state == "following" {
				s.follow(dir).end(syscall.SIGKILL)
			}
			s.run("promote", dir)
			s.wantInRealms(2)
		})
	}
}

// loseDisk empties the only node of a shard, which need not be one that awaits a restore.
func (s *site) loseDisk(shard cluster.ShardID) {
	ctx := s.t.Context()
	node, before := must(s.Chain(ctx, shard))[0], must(s.Status(ctx))
	node.Kill()
	check(s.t, errors.Join(os.RemoveAll(node.Dir), node.Start(), s.WaitUp(ctx)))
	for i, was := range before.Shards {
		eventually(s.t, "each of its shards is back", func() bool {
			if was.Members[0].Node != before.Shards[shard].Members[0].Node {
				return true
			}
			s.command("", io.Discard, "accept-loss", fmt.Sprint(i))
			status, err := s.Status(ctx)
			return err == nil && status.Shards[i].Epoch > was.Epoch && status.Shards[i].Available
		})
	}
}

func TestARefillFillsTheRangesThatHadMovedToTheLostShard(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old, dir, archiver := archived(t, 2)
	old.payRealms()
	archiver.stop()
	for source, from := range map[string]string{"an archive": dir, "a backup": old.backup()} {
		for _, c := range []struct {
			founders, then int
			lost           cluster.ShardID
		}{{3, 2, 0}, {2, 3, 2}} {
			t.Run(fmt.Sprintf("shard %d from %s", c.lost, source), func(t *testing.T) {
				testcluster.Parallel(t)
				s := start(t, launch.Settings{Nodes: 3, Replicas: 1, Shards: c.founders, AwaitRestore: true})
				s.run("restore", from)
				s.run("reshard", fmt.Sprint(c.then))
				s.payRealms()
				var before cluster.Owners
				eventually(t, "the status has the moves", func() bool {
					status := must(s.Status(t.Context()))
					before = status.Owners()
					return !slices.ContainsFunc(status.Shards, isMoving)
				})
				var lost []cluster.ShardID
				for shard := range cluster.ShardID(3) {
					if must(s.Chain(t.Context(), shard))[0] == must(s.Chain(t.Context(), c.lost))[0] {
						lost = append(lost, shard)
					}
				}
				s.loseDisk(c.lost)
				if from == dir {
					restore.InterruptRefill(t, s.heads(), dir)
				}
				s.run("restore", from)
				gained := 0
				for n := range paidRealms {
					p, want := fmt.Sprint("p", n), int64(2)
					if owner := before.Locate(cluster.HashOf(p)); slices.Contains(lost, owner) {
						if want = 1; cluster.ShardOf(p, c.founders) != owner {
							gained++
						}
					}
					if got := s.gold(p); got != want {
						t.Errorf("%s has %d gold of %d", p, got, want)
					}
				}
				if keys := strings.Count(s.run("export"), `"gold"`); keys != paidRealms || gained == 0 {
					t.Errorf("%d of %d partitions are there, of which %d had moved to the lost shard", keys, paidRealms, gained)
				}
			})
		}
	}
}

func TestNodesRefillMovedRangesFromAStore(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	store, old := teststore.Start(t), start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	archive := []string{"s3://backups/archive", "--s3-endpoint", store.Endpoint}
	old.run("feed", "--keep", "1h")
	old.payRealms()
	archiver := old.spawn(append([]string{"backup", "--follow"}, archive...)...)
	archiver.awaitNote(hasFullBackup)
	old.payRealms()
	archiver.stop()

	s := start(t, launch.Settings{Nodes: 2, Replicas: 1, Shards: 2, AwaitRestore: true})
	restore := func() { s.spawn(append([]string{"restore"}, archive...)...).succeeds("restored the state") }
	restore()
	s.run("reshard", "1")
	s.loseShard(0)
	restore()
	s.wantInRealms(2)
}

func isMoving(s admin.Shard) bool { return s.Moving }

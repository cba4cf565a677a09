package restore_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/restore"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// amidToll returns the command that restores a time at which a toll from a chosen shard is decided and not taken, and the tolls' shard.
func amidToll(t *testing.T, shards int, chosen func(home, guest cluster.ShardID) bool) (restore []string, guest cluster.ShardID) {
	old, dir, archiver := archived(t, 3)
	stop, first, owners := bazaar(t, old), time.Now(), cluster.Owners{Founders: shards}
	guest = owners.Locate(cluster.HashOf("tolls"))
	_, at := old.lateToll(first, func(home string) bool { return chosen(owners.Locate(cluster.HashOf(home)), guest) })
	stop()
	archiver.stop()
	old.KillAll()
	return []string{"restore", dir, "--at", at}, guest
}

// snapshot copies the folder of a shard's only node. goBack returns the shard to that, by a forced recovery.
func (s *site) snapshot(shard cluster.ShardID) (goBack func()) {
	t := s.t
	node, earlier := must(s.Chain(t.Context(), shard))[0], filepath.Join(t.TempDir(), "earlier")
	check(t, errors.Join(node.Stop(patience), os.CopyFS(earlier, os.DirFS(node.Dir)), node.Start(), s.WaitWhole(t.Context())))
	return func() {
		epoch := must(s.Status(t.Context())).Shards[shard].Epoch
		node.Kill()
		check(t, errors.Join(os.RemoveAll(node.Dir), os.Rename(earlier, node.Dir), node.Start(), s.WaitUp(t.Context())))
		eventually(t, "the shard is back", func() bool {
			s.command("", io.Discard, "accept-loss", fmt.Sprint(shard))
			status, err := s.Status(t.Context())
			return err == nil && status.Shards[shard].Epoch > epoch && status.Shards[shard].Available
		})
	}
}

func TestARefillTrustsNoStatusFromBeforeARecovery(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old, moved := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}), testcluster.PartitionsByShard("realm-", 2)[1]
	old.commit(catena.NewTxn(moved).Add("gold", 1))
	dir, s := old.backup(), start(t, launch.Settings{Nodes: 2, Replicas: 1, Shards: 2, AwaitRestore: true})
	s.run("restore", dir)
	goBack := s.snapshot(0)
	s.run("reshard", "1")
	eventually(t, "the status has the move", func() bool { return must(s.Status(t.Context())).Owners().Locate(cluster.HashOf(moved)) == 0 })
	command := s.heads()
	s.loseShard(1)
	goBack()
	must(restore.Restore(t.Context(), command, format.Options{Target: target.Folder(dir), Parallel: 1, Progress: io.Discard}))
	if gold := s.gold(moved); gold != 1 {
		t.Errorf("the range that is back with its founder has %d gold", gold)
	}
}

func TestAShardThatGoesBackToBeforeItsOpeningSplitsNoCommit(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	restoreArgs, guest := amidToll(t, 2, func(home, guest cluster.ShardID) bool { return home != guest })
	s, dir := start(t, launch.Settings{Nodes: 2, Replicas: 1, Shards: 2, AwaitRestore: true}), restoreArgs[1]
	restore.ReplayWithoutOpening(t, s.heads(), dir, must(time.Parse(time.RFC3339Nano, restoreArgs[3])))
	goBack := s.snapshot(guest)
	s.run(restoreArgs...)
	s.awaitSettled()
	goBack()
	s.run(restoreArgs...)
	s.awaitSettled()
	checkExport(t, s.run("export"), true)
}

func TestTwoRefillsSplitNoCommitWhoseHomeHasMoved(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	restoreArgs, guest := amidToll(t, 3, func(home, _ cluster.ShardID) bool { return home == 2 })
	s := start(t, launch.Settings{Nodes: 3, Replicas: 1, Shards: 3, AwaitRestore: true})
	s.run(restoreArgs...)
	s.awaitSettled()
	// That moves the home to shard 1.
	s.run("reshard", "2")
	for _, shard := range []cluster.ShardID{1, guest} {
		eventually(t, "no range is in doubt", func() bool {
			return !slices.ContainsFunc(must(s.Status(t.Context())).Shards, func(s admin.Shard) bool { return s.Moving })
		})
		s.loseShard(shard)
		s.run(restoreArgs...)
		s.awaitSettled()
	}
	checkExport(t, s.run("export", "--no-ids"), true)
}

func TestARefillKeepsAPartWhoseHomeIsLeftWithoutAShard(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	restoreArgs, guest := amidToll(t, 3, func(home, _ cluster.ShardID) bool { return home == 2 })
	s := start(t, launch.Settings{Nodes: 3, Replicas: 1, Shards: 3, AwaitRestore: true})
	s.run(restoreArgs...)
	s.awaitSettled()
	want := s.export("--partition", "tolls", "--no-ids")
	// The home moves to the other shard that stays, which then goes back to before that.
	goBack := s.snapshot(1 - guest)
	s.run("reshard", "2")
	goBack()
	eventually(t, "no range is in doubt", func() bool {
		return !slices.ContainsFunc(must(s.Status(t.Context())).Shards, func(s admin.Shard) bool { return s.Moving })
	})
	s.loseShard(guest)
	s.refuses("are not restored", restoreArgs...)
	s.run("open-lost-ranges")
	s.awaitSettled()
	if got := s.export("--partition", "tolls", "--no-ids"); got != want {
		t.Errorf("the guest has\n%sand had\n%s", got, want)
	}
}

func TestTheCopyThatARefillAdvisesBringsTheIDs(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old, moved := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}), testcluster.PartitionsByShard("realm-", 3)[2]
	named, expiring := catena.NamedID("payment"), catena.NewExpiringID()
	pay := func(s *site, id catena.ID) error {
		_, err := s.client.Commit(t.Context(), catena.NewTxn(moved).WithID(id).Add("gold", 100))
		return err
	}
	check(t, errors.Join(pay(old, named), pay(old, expiring)))
	dir, s := old.backup(), start(t, launch.Settings{Nodes: 3, Replicas: 1, Shards: 3, AwaitRestore: true})
	s.run("restore", dir)
	goBack := s.snapshot(0)
	s.run("reshard", "1")
	goBack()
	eventually(t, "no range is in doubt", func() bool {
		return !slices.ContainsFunc(must(s.Status(t.Context())).Shards, func(s admin.Shard) bool { return s.Moving })
	})
	s.loseShard(1)
	s.refuses("--as P", "restore", dir)
	s.run("open-lost-ranges")
	s.run("restore", dir, "--partition", moved, "--as", moved)
	if check(t, pay(s, named)); s.gold(moved) != 200 {
		t.Fatalf("two payments of 100 have left %d", s.gold(moved))
	}
	var broken error
	if err := pay(s, expiring); s.gold(moved) != 200 {
		broken = errors.Join(fmt.Errorf("two payments of 100 have left %d", s.gold(moved)), err)
	}
	check(t, broken)
}

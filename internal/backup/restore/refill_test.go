package restore_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/restore"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/storage/cross"
)

func (s *site) awaitSettled() {
	s.t.Helper()
	eventually(s.t, "no hold and no decision is left", func() bool {
		counts, _ := readManifest(s.t, s.backup()).Total()
		return counts.Others == 0
	})
}

func TestARefillSplitsNoCommitThatItsBackupHasWhole(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old := start(t, launch.Settings{Nodes: 3, Shards: 5})
	stop := bazaar(t, old)
	var dir string
	var guest cluster.ShardID
	eventually(t, "a backup with a part that is decided and not applied", func() bool {
		dir = old.backup()
		pending, owners := must(restore.PendingIn(t.Context(), format.Options{Target: target.Folder(dir)})), cluster.Owners{Founders: 2}
		return slices.ContainsFunc(pending.Holds(), func(h *cross.Hold) bool {
			guest = owners.Locate(cluster.HashOfBytes(h.Partition))
			return pending.Committed(h.Name, h.Voucher) != nil && owners.Locate(cluster.HashOfBytes(h.Label.Home())) != guest
		})
	})
	stop()
	old.KillAll()
	refillsWhole(t, guest, "restore", dir)
}

func TestARefillKeepsThePartsWhoseHomeHadMovedToTheLostShard(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old, owners := start(t, launch.Settings{Nodes: 3, Shards: 5}), cluster.Owners{Founders: 2}
	stop := bazaar(t, old)
	var dir string
	eventually(t, "a backup with a decided part in shard 0 whose home is in shard 1", func() bool {
		dir = old.backup()
		pending := must(restore.PendingIn(t.Context(), format.Options{Target: target.Folder(dir)}))
		return slices.ContainsFunc(pending.Holds(), func(h *cross.Hold) bool {
			return pending.Committed(h.Name, h.Voucher) != nil && owners.Locate(cluster.HashOfBytes(h.Partition)) < owners.Locate(cluster.HashOfBytes(h.Label.Home()))
		})
	})
	stop()
	old.KillAll()
	s := start(t, launch.Settings{Nodes: 2, Replicas: 1, Shards: 2, AwaitRestore: true})
	s.run("restore", dir)
	s.awaitSettled()
	s.run("reshard", "1")
	s.loseShard(0)
	s.run("restore", dir)
	s.awaitSettled()
	checkExport(t, s.run("export", "--no-ids"), true)
}

func TestARefillLeavesAnAddedShardAlone(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	var names []string
	old, dir, archiver := archived(t, 1)
	for i := 0; len(names) < 2; i++ {
		if p := fmt.Sprint("p", i); (cluster.Owners{Founders: 2}).Locate(cluster.HashOf(p)) == 0 {
			old.commit(catena.NewTxn(p).Add("gold", 1))
			names = append(names, p)
		}
	}
	isolated, stayed := names[0], names[1]
	restore := []string{"restore", dir, "--at", old.lastChange(stayed)}
	archiver.stop()
	s := start(t, launch.Settings{Nodes: 3, Replicas: 1, Shards: 2, AwaitRestore: true})
	s.run(restore...)
	s.run("isolate", isolated)
	s.commit(catena.NewTxn(isolated).Add("gold", 1))
	s.loseShard(0)
	if s.run(restore...); s.gold(stayed) != 1 || s.gold(isolated) != 2 || strings.Count(s.run("export"), `"gold"`) != 2 {
		t.Errorf("the cluster has %s", s.run("export"))
	}
}

func TestARefillSplitsNoCommitThatItsArchiveHasWhole(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old, dir, archiver := archived(t, 3)
	stop, first, owners := bazaar(t, old), time.Now(), cluster.Owners{Founders: 2}
	guest := owners.Locate(cluster.HashOf("tolls"))
	_, at := old.lateToll(first, func(home string) bool { return owners.Locate(cluster.HashOf(home)) != guest })
	stop()
	archiver.stop()
	old.KillAll()
	refillsWhole(t, guest, "restore", dir, "--at", at)
}

func refillsWhole(t *testing.T, lost cluster.ShardID, restore ...string) {
	s := start(t, launch.Settings{Nodes: 2, Replicas: 1, Shards: 2, AwaitRestore: true})
	s.run(restore...)
	s.awaitSettled()
	s.loseShard(lost)
	s.run(restore...)
	s.awaitSettled()
	checkExport(t, s.run("export", "--no-ids"), true)
}

func TestARefillFillsARangeThatHadMovedAwayAndBack(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	for i := range 10 {
		old.commit(catena.NewTxn(fmt.Sprint("p", i)).Add("gold", 1))
	}
	dir, s := old.backup(), start(t, launch.Settings{Nodes: 2, Replicas: 1, Shards: 2, AwaitRestore: true})
	s.run("restore", dir)
	s.run("reshard", "1")
	s.run("reshard", "2")
	s.loseShard(1)
	if s.run("restore", dir); strings.Count(s.run("export"), `"gold"`) != 10 {
		t.Errorf("the cluster has %s", s.run("export"))
	}
}

func TestARetryAfterTheLossOfItsHomeCreditsTheGuestOnce(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	s, owners := start(t, launch.Settings{Nodes: 2, Replicas: 1, Shards: 2, AwaitRestore: true}), cluster.Owners{Founders: 2}
	home, guest := owners.Locate(cluster.HashOf("home")), "guest"
	for owners.Locate(cluster.HashOf(guest)) == home {
		guest += "+"
	}
	pay := func(id catena.ID) error {
		return s.commitOnceOpen(catena.NewTxn("home").WithID(id).Add("orders", 1).In(guest).Credit("gold", 100))
	}
	s.run("thaw", "--without-restore")
	ids := []catena.ID{catena.NamedID("order"), catena.NamedID("daily").KeptFor(24 * time.Hour), catena.NewExpiringID()}
	for _, id := range ids {
		check(t, pay(id))
	}
	paid := s.gold(guest)
	s.loseShard(home)
	s.run("thaw", "--without-restore")
	retry := func(where string) {
		for _, id := range ids {
			if err := pay(id); !errors.Is(err, catena.ErrTooOld) || s.gold(guest) != paid {
				t.Fatalf("%s, the retry of %v gave %v, and the guest has %d gold for %d", where, id, err, s.gold(guest), paid)
			}
		}
		check(t, errors.Join(pay(catena.NamedID(where)), pay(catena.NewExpiringID())))
		paid += 200
	}
	retry("after the loss")
	s.run("isolate", "home")
	retry("after a move")
	dir := s.backup()
	s = start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1, AwaitRestore: true})
	s.run("restore", dir)
	retry("after a restore")
}

package restore_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

func TestNoCopyIsGivenUpWithItsIDsLeftBehind(t *testing.T) {
	testcluster.Parallel(t)
	alone := launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}
	old, s := start(t, alone), start(t, alone)
	pay := func(s *site, partition string) catena.Result {
		return s.commit(catena.NewTxn(partition).WithID(catena.NamedID("payment")).Add("gold", 100))
	}
	pay(old, "early")
	pay(old, "late")
	dir := old.backup()

	early := s.restoreUpTo(fills, dir, "--partition", "early", "--as", "early")
	early.interrupt()
	if early.failsWith(t, "open, and as it was"); pay(s, "early").Replay {
		t.Error("the ID of a copy that was given up answers for it")
	}
	late := s.restoreUpTo(opens, dir, "--partition", "late", "--as", "late")
	late.interrupt()
	late.failsWith(t, "")
	s.refuses("--empty", "reopen", "late")
	if s.run("restore", dir, "--partition", "late", "--as", "late"); !pay(s, "late").Replay || s.gold("late") != 100 {
		t.Errorf("one payment of 100 has left %d", s.gold("late"))
	}
}

func TestACopyUnderItsOwnNameBringsTheRemnants(t *testing.T) {
	testcluster.Parallel(t)
	alone := launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}
	old, s := start(t, alone), start(t, alone)
	payment := fmt.Sprintf(`{"partition": "realm", "id": "payment", "began_at_ms": %d, "ops": [{"key": "gold", "add": 100}]}`, time.Now().UnixMilli())
	eventually(t, "the payment is applied", func() bool {
		_, answer := postTo(old.Nodes()[0], "/v1/commit", payment)
		return strings.Contains(answer, "APPLIED")
	})
	old.run("forget-ids", "realm", "--all")
	s.run("restore", old.backup(), "--partition", "realm", "--as", "realm")
	if _, answer := postTo(s.Nodes()[0], "/v1/commit", payment); !strings.Contains(answer, "TOO_OLD") || s.gold("realm") != 100 {
		t.Errorf("its retry gets %s, and the gold is %d", answer, s.gold("realm"))
	}
}

func TestNoExpiringIDOfACopyRunsAgainWhereverThePartitionGoes(t *testing.T) {
	testcluster.Parallel(t)
	pay := func(s *site, id catena.ID) error {
		return s.commitOnceOpen(catena.NewTxn("realm").WithID(id).Add("gold", 100))
	}
	old, source, first := archived(t, 1)
	copied := catena.NewExpiringID()
	check(t, pay(old, copied))
	first.stop()

	s, dir, archiver := archived(t, 1)
	retry := func(where string) {
		before := s.gold("realm")
		if err := pay(s, copied); !errors.Is(err, catena.ErrTooOld) {
			t.Fatalf("%s, the retry gave %v", where, err)
		} else if check(t, pay(s, catena.NewExpiringID())); s.gold("realm") != before+100 {
			t.Fatalf("%s, a retry and a payment of 100 have made %d of %d", where, s.gold("realm"), before)
		}
	}
	_, empty := s.tick()
	s.run("restore", source, "--partition", "realm", "--as", "realm")
	retry("after the copy")
	s.run("isolate", "realm")
	retry("after a move")
	s.run("restore", dir, "--partition", "realm", "--at", stamp(empty))
	retry("once the copy is undone")
	archiver.stop()
	for _, from := range []string{dir, s.backup()} {
		s = start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
		s.run("restore", from)
		retry("after a restore of " + from)
	}
}

func TestTheCopyOfAGuestIsNotCreditedAgainByAHomeThatLacksTheID(t *testing.T) {
	testcluster.Parallel(t)
	settings := launch.Settings{Nodes: 1, Replicas: 1, Shards: 2}
	old, s := start(t, settings), start(t, settings)
	home, guest, id := testcluster.PartitionsByShard("home-", 2)[0], testcluster.PartitionsByShard("guest-", 2)[1], catena.NewExpiringID()
	pay := func(s *site) error {
		return s.commitOnceOpen(catena.NewTxn(home).WithID(id).Add("orders", 1).In(guest).Credit("gold", 100))
	}
	check(t, pay(old))
	paid := old.gold(guest)
	s.run("restore", old.backup(), "--partition", guest, "--as", guest)
	if err := pay(s); !errors.Is(err, catena.ErrTooOld) || s.gold(guest) != paid {
		t.Errorf("the retry gave %v, and the guest has %d gold for %d", err, s.gold(guest), paid)
	}
}

func TestACopyIntoALongerWindowRunsNoIDThatHadExpired(t *testing.T) {
	testcluster.Parallel(t)
	old := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	expired := fmt.Sprintf("%012x", time.Now().Add(-old.heads().Settings.IDWindow-time.Minute).UnixMilli())
	dir := filepath.Join(t.TempDir(), "archive")
	old.run("feed", "--keep", "1h")
	old.commit(catena.NewTxn("backed-up").Add("gold", 100))
	old.commit(catena.NewTxn("archived").Add("gold", 100))
	old.archiveTo(dir).stop()

	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1, IDWindow: 24 * time.Hour})
	for realm, from := range map[string]string{"backed-up": old.backup(), "archived": dir} {
		s.run("restore", from, "--partition", realm, "--as", realm)
		retry := fmt.Sprintf(`{"partition": %q, "expiring_id": "%s-%s-7000-8000-000000000001", "ops": [{"key": "gold", "add": 100}]}`, realm, expired[:8], expired[8:])
		if _, answer := postTo(s.Nodes()[0], "/v1/commit", retry); !strings.Contains(answer, "TOO_OLD") || s.gold(realm) != 100 {
			t.Errorf("in %s the retry gets %s, and the gold is %d", realm, answer, s.gold(realm))
		}
		s.commit(catena.NewTxn(realm).Add("gold", 1))
	}
}

func TestACopyLeavesTheLaterTraceOfAGuest(t *testing.T) {
	testcluster.Parallel(t)
	alone := launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}
	old, s := start(t, alone), start(t, alone)
	for _, s := range []*site{old, s} {
		s.commit(catena.NewTxn("home").WithID(catena.NamedID("order")).Add("orders", 1).In("guest").Credit("gold", 100))
		s.gold("guest")
	}
	s.commit(catena.NewTxn("guest").Delete("gold"))
	named := func() (rows []string) {
		heads := s.heads()
		check(t, eachRecord(t.Context(), must(heads.Cut(t.Context(), heads.AllShards())), engine.Selection{}, func(row *record.Row, _ []byte) error {
			if row.Kind == record.NamedIDRow && string(row.Partition) == "guest" {
				rows = append(rows, string(row.Name)+string(row.Value.Bytes))
			}
			return nil
		}))
		return rows
	}
	trace := named()[0]
	if s.run("restore", old.backup(), "--partition", "guest", "--as", "guest"); !slices.Contains(named(), trace) {
		t.Error("the copy has replaced the trace with an earlier one")
	}
}

func TestACopyInAnotherClusterRepeatsNoVersionOfItsSource(t *testing.T) {
	testcluster.Parallel(t)
	alone := launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}
	old, s := start(t, alone), start(t, alone)
	pay := func(s *site) catena.Version { return s.commit(catena.NewTxn("realm").Add("gold", 1)).Version }
	for range 50 {
		pay(old)
	}
	dir := old.backup()
	last := pay(old)
	s.run("restore", dir, "--partition", "realm", "--as", "realm")
	if first := pay(s); first <= last {
		t.Errorf("the version %d follows %d", first, last)
	}
}

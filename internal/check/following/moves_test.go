package following

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func someRealms(count int) (realms []string) {
	for i := range count {
		realms = append(realms, fmt.Sprint("realm-", i))
	}
	return realms
}

// order is a commit under a named ID, which each later owner of the realm must replay.
func order(realm string) *catena.Txn {
	return catena.NewTxn(realm).WithID(catena.NamedID("order")).Add("paid", 5).Put("receipt", []byte(realm))
}

func (s *site) mustReplay(first map[string]catena.Result) {
	s.t.Helper()
	for realm, was := range first {
		again, receipt := s.commit(order(realm)), must(s.client.Get(s.ctx, realm, "receipt"))
		if !again.Replay || again.Version != was.Version || receipt.Version != was.Version || string(receipt.Bytes) != realm {
			s.t.Fatalf("%s first gave %+v, and now %+v with the receipt %+v", realm, was, again, receipt)
		}
	}
}

func (s *site) placeOrders(realms []string) map[string]catena.Result {
	first := map[string]catena.Result{}
	for _, realm := range realms {
		first[realm] = s.commit(order(realm))
	}
	return first
}

// awaitOwners waits until the map shows that so many shards own something.
func (s *site) awaitOwners(count int) (owners cluster.Owners) {
	s.eventually(fmt.Sprint(count, " shards are in use"), func() bool {
		status, err := s.Status(s.ctx)
		if err != nil || len(status.Shards) == 0 {
			return false
		}
		owners = status.Owners()
		return count == len(slices.DeleteFunc(status.Shards, func(shard admin.Shard) bool { return owners.RangesOf(shard.ID, cluster.AllHashes) == nil }))
	})
	return owners
}

func TestRangesMoveWithKeysIDsAndCursorsThroughFailures(t *testing.T) {
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 4, Shards: 2}})
	s.run("feed", "--keep", "1h")
	realms, consumer := someRealms(24), newMirror(t)
	began := time.Now()
	finish := s.follow(consumer, catena.FromNow(), nil)
	first, market := s.placeOrders(realms), s.trade(realms...)
	s.goesOn(market)

	var growing sync.WaitGroup
	growing.Go(func() {
		if code, out := s.try("reshard", "6"); code != 0 {
			t.Errorf("reshard ends with %d: %s", code, out)
		}
	})
	s.eventually("a range has moved", func() bool { status, err := s.Status(s.ctx); return err == nil && len(status.Owners().Moved) > 0 })
	head := must(s.Chain(s.ctx, 1))[0]
	head.Kill()
	growing.Wait()
	if err := head.Start(); err != nil {
		t.Fatal(err)
	}
	s.awaitOwners(6)
	s.mustReplay(first)

	s.run("isolate", realms[0])
	s.run("reshard", "3")
	owners := s.awaitOwners(4)
	if h := cluster.HashOf(realms[0]); !slices.Equal(owners.RangesOf(owners.Locate(h), cluster.AllHashes), []cluster.HashRange{h.Alone()}) {
		t.Errorf("the isolated realm shares its shard: %v", owners.Moved)
	}
	s.run("isolate", "--undo", realms[0])
	s.awaitOwners(3)
	s.goesOn(market)
	market.stop()
	finish()

	s.mustReplay(first)
	s.mustMatch(consumer, realms)
	if maps.DeleteFunc(consumer.trades, func(id string, _ catena.Version) bool { return id == catena.NamedID("order").String() }); !maps.Equal(consumer.trades, market.trades) {
		t.Errorf("the consumer has %d trades, of %d that were applied", len(consumer.trades), len(market.trades))
	}
	for _, from := range []catena.Start{catena.FromOldest(), catena.FromTime(began)} {
		all, _, err := s.read(from, nil)
		late := newMirror(t)
		if late.apply(all); err != nil {
			t.Fatal(err)
		}
		if !maps.Equal(late.versions, consumer.versions) {
			t.Errorf("a consumer that starts later ends at %v, and the first at %v", late.versions, consumer.versions)
		}
	}
	if err := s.WaitWhole(s.ctx); err != nil {
		t.Fatal(err)
	}
	s.run("verify")
}

func TestAReshardCanBeCancelledAndGoesOnLater(t *testing.T) {
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 1}})
	first := s.placeOrders(someRealms(40))
	s.run("freeze")
	if code, out := s.try("reshard", "8"); code == 0 || !strings.Contains(out, "frozen") {
		t.Fatalf("in a freeze, reshard ends with %d: %s", code, out)
	}
	s.run("thaw")
	s.eventually("the status shows the thaw", func() bool {
		status, err := s.Status(s.ctx)
		return err == nil && status.Restriction() == cluster.Unrestricted
	})

	ctx, interrupt := context.WithCancel(s.ctx)
	var command sync.WaitGroup
	command.Go(func() {
		if code, out := runAlone(ctx, append([]string{"reshard", "8"}, s.flags...)...); code == 0 {
			t.Errorf("an interrupted reshard succeeds: %s", out)
		}
	})
	s.eventually("shards are added", func() bool { status, err := s.Status(s.ctx); return err == nil && len(status.Shards) == 8 })
	interrupt()
	command.Wait()
	s.mustReplay(first)
	s.run("reshard", "8")
	s.awaitOwners(8)
	s.mustReplay(first)
}

func TestMovedRangesOutlastTheLossOfTheMembershipService(t *testing.T) {
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 2}})
	first := s.placeOrders(someRealms(20))
	s.run("reshard", "5")
	s.KillAll()
	for _, member := range s.Members() {
		if err := os.RemoveAll(member.Dir); err != nil {
			t.Fatal(err)
		}
	}
	if err := s.StartAll(); err != nil {
		t.Fatal(err)
	}
	s.eventually("the service is rebuilt", func() bool {
		code, out := s.try("rebuild-membership", "--nodes", "3")
		if code == 0 && !strings.Contains(out, "5 take writes") {
			t.Errorf("the rebuild has not waited for all shards: %s", out)
		}
		return code == 0
	})
	s.awaitOwners(5)
	s.mustReplay(first)
	s.run("reshard", "2")
	s.mustReplay(first)
	s.run("reshard", "6")
	s.mustReplay(first)
}

func TestALostRangeIsUnavailableUntilItIsOpened(t *testing.T) {
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 2, Shards: 1, Replicas: 1, MinCopies: 1}})
	realms := someRealms(20)
	first := s.placeOrders(realms)
	s.run("reshard", "2")
	owners := s.awaitOwners(2)
	node := must(s.Chain(s.ctx, 1))[0]
	if node == must(s.Chain(s.ctx, 0))[0] {
		t.Fatal("both shards are on one node")
	}
	node.Kill()
	if err := errors.Join(os.RemoveAll(node.Dir), node.Start()); err != nil {
		t.Fatal(err)
	}
	s.eventually("the loss is accepted", func() bool { code, _ := s.try("accept-loss", "1"); return code == 0 })
	if code, out := s.try("reshard", "3"); code == 0 || !strings.Contains(out, "open-lost-ranges") {
		t.Fatalf("with a lost range, reshard ends with %d: %s", code, out)
	}
	lost := slices.DeleteFunc(realms, func(realm string) bool { return owners.Locate(cluster.HashOf(realm)) != 1 })
	maps.DeleteFunc(first, func(realm string, _ catena.Result) bool { return slices.Contains(lost, realm) })
	s.mustReplay(first)
	brief, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	if value, err := s.client.Get(brief, lost[0], "receipt"); !errors.Is(err, catena.ErrRetryable) {
		t.Fatalf("a lost realm gives %+v, %v", value, err)
	}
	s.run("open-lost-ranges")
	if value := must(s.client.Get(s.ctx, lost[0], "receipt")); value.Exists() || s.commit(order(lost[0])).Replay {
		t.Errorf("an opened realm has %+v", value)
	}
	s.mustReplay(first)
}

func TestAShardThatOutgrowsTheLimitSplitsUnlessOnePartitionIsWhy(t *testing.T) {
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 2}, NodeFlags: []string{"--split-at", "8MiB"}, TLS: true})
	fill := func(realm string, saves int) {
		for i := range saves {
			s.commit(catena.NewTxn(realm).Put(fmt.Sprint("save/", i), []byte(strings.Repeat(rand.Text(), 10_000))))
		}
	}
	realms := slices.DeleteFunc(someRealms(100), func(realm string) bool { return cluster.ShardOf(realm, 2) != 1 })
	fill(testcluster.PartitionsByShard("giant-", 2)[0], 60)
	first := s.placeOrders(realms)
	for _, realm := range realms {
		fill(realm, 1)
	}
	if owners := s.awaitOwners(3); slices.ContainsFunc(owners.Moved, func(o cluster.Ownership) bool { return o.First < 1<<63 }) {
		t.Errorf("the shard of one large partition was split: %v", owners.Moved)
	}
	s.mustReplay(first)
}

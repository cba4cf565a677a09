package following

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/dispatch/consume"
)

func TestEveryShardGetsItsTurnInPages(t *testing.T) {
	const shards, backlog = 32, 100
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 4, Shards: shards, Replicas: 2, MinCopies: 1}, MemberFlags: testcluster.PatientService})
	s.run("feed", "--keep", "1h")
	plain, realms := new(transport.Network), testcluster.PartitionsByShard("realm-", shards)
	first := s.open(catena.FromNow(), nil).Cursor()
	var writers sync.WaitGroup
	for _, realm := range realms {
		writers.Go(func() {
			for range backlog {
				many := catena.NewTxn(realm)
				for i := range 200 {
					many.Add(fmt.Sprint(i), 1)
				}
				s.commit(many)
			}
		})
	}
	writers.Wait()
	mustTakeTurns := func(sound []string) {
		t.Helper()
		seen := map[string]int{}
		for cursor := first; slices.ContainsFunc(sound, func(realm string) bool { return seen[realm] == 0 }); {
			page := s.page(plain, `{"cursor": "`+cursor+`"}`)
			for _, transaction := range page.Transactions {
				if seen[transaction.GetPartition()]++; seen[transaction.GetPartition()] == backlog {
					t.Fatalf("one shard's backlog has come whole, and only %d of %d shards have had a turn", len(seen), len(sound))
				}
			}
			cursor = page.Cursor
		}
	}
	mustTakeTurns(realms)

	var sound []string
	dead := s.Nodes()[3]
	for shard, realm := range realms {
		if !slices.Contains(must(s.Chain(s.ctx, cluster.ShardID(shard))), dead) {
			sound = append(sound, realm)
		}
	}
	testcluster.Kill(s.Members()...)
	dead.Kill()
	mustTakeTurns(sound)
}

func TestAPageWaitsForAShardThatIsOnlySlow(t *testing.T) {
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 2, Shards: 2, Replicas: 1, MinCopies: 1}, MemberFlags: testcluster.PatientService})
	s.run("feed", "--keep", "1h")
	cursor := s.open(catena.FromNow(), nil).Cursor()
	for _, realm := range testcluster.PartitionsByShard("realm-", 2) {
		s.commit(catena.NewTxn(realm).Add("gold", 1))
	}
	// A crowded machine may stretch a delay into a silence.
	const pages, delay = 10, 700 * time.Millisecond
	for range pages {
		var slow sync.WaitGroup
		s.Nodes()[1].Pause()
		slow.Go(func() {
			time.Sleep(delay)
			s.Nodes()[1].Resume()
		})
		page := s.page(new(transport.Network), `{"cursor": "`+cursor+`"}`)
		if slow.Wait(); len(page.Transactions) == 2 {
			return
		}
	}
	t.Errorf("a shard that answers after %v is in none of %d pages", delay, pages)
}

func TestAPageNamesTheShardThatItLacks(t *testing.T) {
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 2, Shards: 2, Replicas: 1, MinCopies: 1}, MemberFlags: testcluster.PatientService})
	s.run("feed", "--keep", "1h")
	cursor := s.open(catena.FromNow(), nil).Cursor()
	var lost int
	for shard, realm := range testcluster.PartitionsByShard("realm-", 2) {
		if s.commit(catena.NewTxn(realm).Add("gold", 1)); must(s.Chain(s.ctx, cluster.ShardID(shard)))[0] == s.Nodes()[1] {
			lost = shard
		}
	}
	s.Nodes()[1].Kill()
	page := s.page(new(transport.Network), `{"cursor": "`+cursor+`"}`)
	if len(page.Transactions) != 1 || page.CaughtUp || !strings.Contains(page.Message, fmt.Sprint("shard ", lost)) {
		t.Errorf("without shard %d the page is %v", lost, page)
	}
}

func TestAFeedFromATimeHasNothingEarlier(t *testing.T) {
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 2, Shards: 1, Replicas: 2}, MemberFlags: testcluster.PatientService, Prepare: withSwitches(t, fault.Switches{})})
	s.run("feed", "--keep", "1h")
	// Some entry is then on its way down the chain at every moment.
	const syncDelay = 100 * time.Millisecond
	for _, node := range s.Nodes() {
		s.setSwitches(node, fault.Switches{SyncDelay: syncDelay})
	}
	s.eventually("the syncs are slow", func() bool {
		began := time.Now()
		s.commit(catena.NewTxn("realm").Add("gold", 1))
		return time.Since(began) >= syncDelay
	})
	defer s.trade("realm").stop()
	for range 5 {
		time.Sleep(syncDelay / 2)
		since := time.Now().Truncate(time.Millisecond)
		feed := s.open(catena.FromTime(since), nil)
		var first []catena.Transaction
		for len(first) == 0 {
			first = must(feed.Next(s.ctx))
		}
		if feed.Close(); first[0].Time.Before(since) {
			t.Fatalf("the first transaction is %v before the start", since.Sub(first[0].Time))
		}
	}
}

func TestExtremeTransactionsAndStarts(t *testing.T) {
	s, plain := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 1, Shards: 1, Replicas: 1, MinCopies: 1}, NodeMemory: 1 << 30}), new(transport.Network)
	moves := catena.NewTxn("zeros")
	for i := range 2 {
		s.commit(catena.NewTxn("zeros").Put(fmt.Sprint(i), make([]byte, 4_000_000)))
		moves.Move(fmt.Sprint(i), fmt.Sprint("moved", i))
	}
	s.commit(catena.NewTxn("realm").Add("gold", 13))
	s.run("feed", "--keep", "1h")
	s.commit(moves)
	s.commit(catena.NewTxn("realm").Add("gold", -13).Add("gold", math.MinInt64+1))

	if c := s.page(plain, `{"oldest": true, "partition": "realm"}`).Transactions[0].Changes[0]; c.Added != nil || c.Old.GetCounter() != 13 {
		t.Errorf("a fall by more than an int64 is %v", c)
	}
	if _, body := s.post(plain, "/v1/changes", `{"oldest": true, "partition": "zeros"}`); len(body) > 32<<20 || !strings.Contains(body, "moved1") {
		t.Errorf("the page has %d bytes", len(body))
	}
	if _, _, err := s.read(catena.FromTime(time.Now().Add(time.Hour)), nil); !errors.Is(err, catena.ErrInvalid) {
		t.Errorf("a start in an hour gives %v", err)
	}

	asked, lacking := 0, errors.New("no memory")
	feed := must(s.client.Changes(consume.WithReserve(s.ctx, func(_ context.Context, bytes int) error {
		asked = bytes
		return lacking
	}), catena.FromOldest(), &catena.FeedOptions{Partition: "zeros", FetchBytes: 1}))
	defer feed.Close()
	next := func() (transactions []catena.Transaction, err error) {
		for len(transactions) == 0 && err == nil {
			transactions, err = feed.Next(s.ctx)
		}
		return transactions, err
	}
	if _, err := next(); !errors.Is(err, lacking) || asked < 8_000_000 {
		t.Fatalf("a consumer without memory asks for %d bytes, and gets %v", asked, err)
	}
	lacking = nil
	if transactions, err := next(); len(transactions) != 1 {
		t.Errorf("with memory it gets %d transactions, and %v", len(transactions), err)
	}
}

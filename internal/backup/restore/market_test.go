package restore_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

const (
	realms, playersPerRealm = 24, 4
	startGold, startSwords  = 100_000, 3
	coordinators            = 48
)

// player returns a realm, and what the player's keys start with.
func player(n int) (realm, name string) {
	return fmt.Sprint("realm-", n%realms), fmt.Sprint("player-", n/realms, "/")
}

// Each coordinator counts its trades in their commits, and then once more by a commit of its own elsewhere.
func books(coordinator int) (trades, receipts string) {
	return fmt.Sprint("trades-", coordinator), fmt.Sprint("receipts-", coordinator)
}

// market has coordinators trade between realms until stop.
func market(t *testing.T, s *site) (stop func()) {
	for n := range realms * playersPerRealm {
		realm, name := player(n)
		s.commit(catena.NewTxn(realm).SetCounter(name+"gold", startGold).SetCounter(name+"swords", startSwords))
	}
	var tried atomic.Int64
	stop = keepRunning(t, coordinators, func(coordinator, round int) error {
		random := rand.New(rand.NewPCG(uint64(coordinator), uint64(round)))
		home, buyer := player(random.IntN(realms * playersPerRealm))
		guest, seller := player(random.IntN(realms * playersPerRealm))
		price := 1 + random.Int64N(100)
		trades, receipts := books(coordinator)
		trade := catena.NewTxn(home).Spend(buyer+"gold", price).Add(buyer+"swords", 1)
		trade.In(guest).Credit(seller+"gold", price).Spend(seller+"swords", 1).In(trades).Credit("n", 1)
		_, err := s.client.Commit(t.Context(), trade)
		if tried.Add(1); err == nil {
			_, err = s.client.Commit(t.Context(), catena.NewTxn(receipts).Add("n", 1))
		} else if errors.Is(err, catena.ErrRefused) {
			return nil
		}
		return err
	})
	awaitCount(t, "the market is busy", &tried, 2000)
	return stop
}

// audit counts the gold and the swords, and returns how many trades lack their receipt. No receipt may lack its trade.
func audit(t *testing.T, s *site) (pending int64) {
	t.Helper()
	for coordinator := range coordinators {
		trades, receipts := books(coordinator)
		ahead := must(s.client.Get(t.Context(), trades, "n")).Counter - must(s.client.Get(t.Context(), receipts, "n")).Counter
		if pending += ahead; ahead != 0 && ahead != 1 {
			t.Errorf("coordinator %d has %d more trades than receipts", coordinator, ahead)
		}
	}
	var gold, swords int64
	for n := range realms * playersPerRealm {
		realm, name := player(n)
		has := must(s.client.Read(t.Context(), catena.NewQuery(realm).Get(name+"gold", name+"swords")))
		gold, swords = gold+has.Values[0].Counter-startGold, swords+has.Values[1].Counter-startSwords
	}
	if gold != 0 || swords != 0 {
		t.Errorf("%d gold and %d swords were made", gold, swords)
	}
	t.Logf("%d trades were pending", pending)
	return pending
}

func TestRestoreInTheMiddleOfTradesMakesNoGold(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old := start(t, launch.Settings{Nodes: 5, Shards: 8})
	stop := market(t, old)
	dir := old.backup()
	stop()
	audit(t, old)
	old.KillAll()

	for _, settings := range []launch.Settings{{Nodes: 3, Shards: 3}, {Nodes: 4, Shards: 21}} {
		t.Run(fmt.Sprint(settings.Shards, " shards"), func(t *testing.T) {
			s := start(t, settings)
			s.run("restore", dir)
			if audit(t, s) == 0 {
				t.Error("the backup caught no trade in the middle")
			}
			s.run("verify")
		})
	}
}

// watcher passes each note to a function, before the command goes on.
type watcher func(note string)

func (w watcher) Write(p []byte) (int, error) {
	w(string(p))
	return len(p), nil
}

func TestHeadDiesDuringBackup(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old := start(t, launch.Settings{Nodes: 5, Shards: 8})
	stop := market(t, old)
	head := must(old.Chain(t.Context(), 7))[0]
	dir := filepath.Join(t.TempDir(), "backup")
	if notes, code := old.during(dir, head.Kill); code != 0 || strings.Contains(notes, "starting again from a new cut") {
		t.Fatalf("exit code %d: %s", code, notes)
	}
	stop()
	old.KillAll()

	s := start(t, launch.Settings{Nodes: 3, Shards: 5})
	s.run("restore", dir)
	audit(t, s)
}

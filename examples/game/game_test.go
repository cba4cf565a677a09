package game

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestMain(m *testing.M) {
	defer testcluster.RemoveBuilds()
	m.Run()
}

func TestTheGuideShowsThisCode(t *testing.T) {
	read := func(path string) string {
		text, err := os.ReadFile(path)
		must(t, err)
		return string(text)
	}
	files, err := filepath.Glob("*.go")
	must(t, err)
	var code string
	for _, file := range files {
		code += read(file)
	}
	blocks := regexp.MustCompile("(?s)```go\n(.*?)```").FindAllStringSubmatch(read("../../docs/build/modelling.md"), -1)
	for _, block := range blocks {
		if !strings.Contains(code, block[1]) {
			t.Errorf("the guide has other code:\n%s", block[1])
		}
	}
	if len(blocks) == 0 {
		t.Error("the guide has no code")
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func refused(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, catena.ErrRefused) {
		t.Fatalf("got %v, want a refusal", err)
	}
}

// race makes calls at once, and returns how many succeed. The others must end with one of the errors.
func race(t *testing.T, calls int, call func(i int) error, allowed ...error) int {
	var (
		group sync.WaitGroup
		won   atomic.Int32
	)
	for i := range calls {
		group.Go(func() {
			if err := call(i); err == nil {
				won.Add(1)
			} else if !slices.ContainsFunc(allowed, func(other error) bool { return errors.Is(err, other) }) {
				t.Error(err)
			}
		})
	}
	group.Wait()
	return int(won.Load())
}

func TestGame(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 4}})
	if out, err := exec.CommandContext(t.Context(), testcluster.Binary(t), "feed", "--keep", "1h", "--cluster", c.Address()).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	client, err := catena.NewClient(c.Address(), &catena.Options{Timeout: time.Minute})
	must(t, err)
	t.Cleanup(client.Close)
	for name, test := range map[string]func(*testing.T, Game){
		"wallet": testWallet, "items": testItems, "auction": testAuction, "leaderboard": testLeaderboard, "session": testSession,
		"history": testHistory, "owners": testOwners, "owners without values": testBareOwners, "consumers at the limits": testLimits,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, Game{client})
		})
	}
}

// players returns some with 100 gold each, two in each realm.
func players(t *testing.T, g Game, count int) (all []Player) {
	for i := range count {
		p := Player{fmt.Sprint(t.Name(), "-", i/2), fmt.Sprint("p", i)}
		_, err := g.Commit(t.Context(), catena.NewTxn(p.Realm).Add(p.Key("gold"), 100))
		must(t, err)
		all = append(all, p)
	}
	return all
}

func value(t *testing.T, g Game, partition, key string) catena.Value {
	v, err := g.Get(t.Context(), partition, key)
	must(t, err)
	return v
}

// holdings returns the players' gold, and those who have the item.
func holdings(t *testing.T, g Game, all []Player, item string) (gold []int64, owners []int) {
	for i, p := range all {
		if gold = append(gold, value(t, g, p.Realm, p.Key("gold")).Counter); value(t, g, p.Realm, p.Key("items/"+item)).Exists() {
			owners = append(owners, i)
		}
	}
	return gold, owners
}

func testWallet(t *testing.T, g Game) {
	ctx, p := t.Context(), players(t, g, 1)[0]
	race(t, 5, func(int) error { return g.TopUp(ctx, "1", "alice", 50) })
	bought := race(t, 10, func(i int) error { return g.BuyGold(ctx, fmt.Sprint(i), "alice", p, 20, 1000) }, catena.ErrRefused)
	if gems, gold := value(t, g, Wallet("alice"), "gems").Counter, value(t, g, p.Realm, p.Key("gold")).Counter; bought != 2 || gems != 10 || gold != 2100 {
		t.Errorf("%d orders left %d gems and %d gold", bought, gems, gold)
	}
}

func testItems(t *testing.T, g Game) {
	ctx, all := t.Context(), players(t, g, 4)
	must(t, g.Forge(ctx, catena.NewExpiringID(), all[0], "crown", []byte("+3")))
	refused(t, g.Forge(ctx, catena.NewExpiringID(), all[2], "crown", nil))
	refused(t, g.Sell(ctx, catena.NewExpiringID(), all[0], all[2], "crown", 101))
	must(t, g.Sell(ctx, catena.NewExpiringID(), all[0], all[1], "crown", 10))
	sold := race(t, 2, func(i int) error { return g.Sell(ctx, catena.NewExpiringID(), all[1], all[2+i], "crown", 30) }, catena.ErrRefused)
	gold, owners := holdings(t, g, all, "crown")
	if sold != 1 || len(owners) != 1 || gold[0] != 110 || gold[1] != 120 || gold[owners[0]] != 70 || gold[2]+gold[3] != 170 {
		t.Errorf("%d sales left the gold %v, and the owners %v", sold, gold, owners)
	}
}

func testAuction(t *testing.T, g Game) {
	ctx, all := t.Context(), players(t, g, 6)
	must(t, g.Forge(ctx, catena.NewExpiringID(), all[0], "orb", nil))
	must(t, g.List(ctx, catena.NewExpiringID(), all[0], "orb", time.Hour))
	race(t, 5, func(i int) error { return g.Bid(ctx, catena.NewExpiringID(), all[1+i], "orb", int64(10+i)) }, ErrTooLow)
	refused(t, g.Bid(ctx, catena.NewExpiringID(), all[1], "orb", 101))
	refused(t, g.Settle(ctx, "orb"))
	expireNow(t, g, house, "orb/open")
	refused(t, g.Bid(ctx, catena.NewExpiringID(), all[1], "orb", 99))
	settled := race(t, 3, func(int) error { return g.Settle(ctx, "orb") }, ErrNoLot)
	if gold, owners := holdings(t, g, all, "orb"); settled != 1 || !slices.Equal(gold, []int64{114, 100, 100, 100, 100, 86}) || !slices.Equal(owners, []int{5}) {
		t.Errorf("%d settlements left the gold %v, and the owners %v", settled, gold, owners)
	}
}

func expireNow(t *testing.T, g Game, partition, key string) {
	_, err := g.Commit(t.Context(), catena.NewTxn(partition).ExpireAt(key, time.Now().Add(-time.Hour)))
	must(t, err)
}

func testLeaderboard(t *testing.T, g Game) {
	ctx := t.Context()
	race(t, 12, func(i int) error { return g.Score(ctx, "board", fmt.Sprint("p", i%4), int64(i*i)) })
	top, err := g.Top(ctx, "board", 10)
	must(t, err)
	if !slices.Equal(top, []string{"p3", "p2", "p1", "p0"}) {
		t.Errorf("the top is %v", top)
	}
	for _, want := range [][3]int{{math.MaxInt64, 10, 1}, {121, 10, 1}, {81, 10, 3}, {0, 2, 3}} {
		if got, err := g.Rank(ctx, "board", int64(want[0]), want[1]); err != nil || got != want[2] {
			t.Errorf("the score %d has the place %d (%v), want %d", want[0], got, err, want[2])
		}
	}

	must(t, g.Score(ctx, "new", "beginner", 0))
	if top, err := g.Top(ctx, "new", 1); len(top) != 1 {
		t.Errorf("a first score of 0 is not on the board: %v", err)
	}

	// The names of these keys are more than one read can count.
	const crowd = 9000
	for first := 0; first < crowd; first += catena.MaxOperations {
		txn := catena.NewTxn("crowded")
		for i := range catena.MaxOperations {
			txn.Put(rankKey(int64(1+first+i), strings.Repeat("n", 990)), nil)
		}
		_, err := g.Commit(ctx, txn)
		must(t, err)
	}
	if got, err := g.Rank(ctx, "crowded", 1, 2*crowd); err != nil || got != crowd {
		t.Errorf("the last of %d has the place %d: %v", crowd, got, err)
	}
}

func testSession(t *testing.T, g Game) {
	ctx, p := t.Context(), players(t, g, 1)[0]
	must(t, g.LogIn(ctx, p, "first", time.Hour))
	refused(t, g.LogIn(ctx, p, "second", time.Hour))
	must(t, g.Save(ctx, p, "first", []byte("1"), time.Hour))
	expireNow(t, g, p.Realm, p.Key("lock"))
	must(t, g.LogIn(ctx, p, "third", time.Hour))
	refused(t, g.Save(ctx, p, "first", []byte("stale"), time.Hour))
	refused(t, g.LogOut(ctx, p, "first"))
	must(t, g.LogOut(ctx, p, "third"))
	must(t, g.LogIn(ctx, p, "fourth", time.Hour))
	if state := value(t, g, p.Realm, p.Key("state")).Bytes; string(state) != "1" {
		t.Errorf("the state is %q", state)
	}
}

func testHistory(t *testing.T, g Game) {
	all := players(t, g, 3)
	must(t, g.Forge(t.Context(), catena.NewExpiringID(), all[0], "ring", nil))
	// The consumer is stopped after each sale.
	for i, want := range [][]string{{"107", "100"}, {"100", "107", "100"}} {
		must(t, g.Sell(t.Context(), catena.NewExpiringID(), all[2*i], all[2-2*i], "ring", 7))
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		var consumer sync.WaitGroup
		consumer.Go(func() {
			if err := g.KeepHistory(ctx); ctx.Err() == nil {
				t.Error(err)
			}
		})
		var got []string
		for ; !slices.Equal(got, want) && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			got, _ = g.History(ctx, all[0], 10)
		}
		stop()
		if consumer.Wait(); !slices.Equal(got, want) {
			t.Fatalf("the history is %v, want %v", got, want)
		}
	}
}

// The realms' changes come in the worst order: the last buyer's first, and the first seller's last.
func testOwners(t *testing.T, g Game) {
	ctx, all := t.Context(), players(t, g, 6)
	must(t, g.Forge(ctx, catena.NewExpiringID(), all[0], "lamp", nil))
	sell := func(from, to int) { must(t, g.Sell(ctx, catena.NewExpiringID(), all[from], all[to], "lamp", 1)) }
	deliver := func(realmOf Player) {
		// These reads wait until the guests have their parts of the sales.
		holdings(t, g, all, "lamp")
		feed, err := g.Changes(ctx, catena.FromOldest(), &catena.FeedOptions{Partition: realmOf.Realm})
		must(t, err)
		defer feed.Close()
		for !feed.CaughtUp() {
			transactions, err := feed.Next(ctx)
			must(t, err)
			for i := range transactions {
				must(t, g.noteOwners(ctx, &transactions[i]))
			}
		}
	}
	deliver(all[0])
	sell(0, 2)
	sell(2, 3)
	sell(3, 4)
	if owner, err := g.Owner(ctx, "lamp"); !errors.Is(err, ErrNoOwner) {
		t.Errorf("behind the feed, the owner is %v: %v", owner, err)
	}
	for _, i := range []int{4, 2, 0, 2} {
		deliver(all[i])
		if owner, err := g.Owner(ctx, "lamp"); err != nil || owner != all[4] {
			t.Errorf("after the changes of %s, the owner is %v: %v", all[i].Realm, owner, err)
		}
	}
	if holders, err := g.Count(ctx, "owners/lamp", catena.Prefix("")); err != nil || holders != 1 {
		t.Errorf("%d candidates are left: %v", holders, err)
	}
}

// Programs have stored holders as bare keys, under IDs that end in a slash and the version.
func testBareOwners(t *testing.T, g Game) {
	ctx, p := t.Context(), Player{"bare", "alice"}
	for _, item := range []string{"horn", strings.Repeat("h", 200)} {
		_, err := g.Commit(ctx, catena.NewTxn(p.Realm).Put(p.Key("items/"+item), nil))
		must(t, err)
		_, err = g.Commit(ctx, catena.NewTxn("owners/"+item).WithID(catena.NamedID("alice/bare/7").KeptFor(time.Hour)).Put("alice/bare", nil))
		must(t, err)
		if owner, err := g.Owner(ctx, item); owner != p {
			t.Errorf("the owner is %v: %v", owner, err)
		}
		change := catena.Change{Key: p.Key("items/" + item), Value: catena.Value{Kind: catena.Bytes}}
		must(t, g.noteOwners(ctx, &catena.Transaction{Partition: p.Realm, Version: 7, Changes: []catena.Change{change}}))
	}
}

// The transaction has the longest names that the store takes, and as many changes as a part of a restore.
func testLimits(t *testing.T, g Game) {
	ctx, item := t.Context(), strings.Repeat("i", 500)
	p := Player{strings.Repeat("r", catena.MaxKeySize), strings.Repeat("n", 510)}
	rich := Player{p.Realm, strings.Repeat("n", catena.MaxKeySize-len(Player{}.Key("gold")))}
	_, err := g.Commit(ctx, catena.NewTxn(p.Realm).Put(p.Key("items/"+item), nil))
	must(t, err)
	restored := &catena.Transaction{Partition: p.Realm, Version: 1}
	add := func(key string, v catena.Value) {
		restored.Changes = append(restored.Changes, catena.Change{Key: key, Value: v})
	}
	for i := range catena.MaxOperations {
		add(Player{Name: fmt.Sprint(i)}.Key("gold"), catena.Value{Kind: catena.Counter})
	}
	add(rich.Key("gold"), catena.Value{Kind: catena.Counter, Counter: 7})
	add(p.Key("items/"+item), catena.Value{Kind: catena.Bytes})
	must(t, errors.Join(g.noteGold(ctx, restored), g.noteOwners(ctx, restored)))
	if got, err := g.History(ctx, rich, 2); !slices.Equal(got, []string{"7"}) {
		t.Errorf("the history is %v: %v", got, err)
	}
	if owner, err := g.Owner(ctx, item); owner != p {
		t.Errorf("the owner is %v: %v", owner, err)
	}
}

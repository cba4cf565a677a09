package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"example.com/catena"
	"example.com/catena/examples/escrow/trade"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestMain(m *testing.M) {
	defer testcluster.RemoveBuilds()
	m.Run()
}

func connect(t *testing.T) *catena.Client {
	c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 4}, FirstPort: 26000})
	client, err := catena.NewClient(c.Address(), nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func TestProgram(t *testing.T) {
	client := connect(t)
	// The second run repeats a trade, and the third finds Bob sold out.
	for _, want := range []struct {
		id   string
		sold bool
	}{{"order-1", true}, {"order-1", true}, {"order-2", false}} {
		var out strings.Builder
		if err := run(t.Context(), client, want.id, &out); err != nil {
			t.Fatal(err)
		}
		text := fmt.Sprintf("finished 0 trades of earlier runs\n%s: sold: %t\nalice: gold 150, swords 1\nbob: gold 100, swords 0\n", want.id, want.sold)
		if out.String() != text {
			t.Errorf("got\n%swant\n%s", &out, text)
		}
	}
}

// How the request that a coordinator dies with fares.
const (
	lost    = "lost"
	arrives = "arrives"
	late    = "arrives after the recovery"
)

var errDied = errors.New("the coordinator died")

// mortal is a coordinator's connection, which ends with a given commit.
type mortal struct {
	*catena.Client
	commitsLeft int
	fate        string
	last        *catena.Txn
}

func (m *mortal) Commit(ctx context.Context, txn *catena.Txn) (catena.Result, error) {
	if m.commitsLeft--; m.commitsLeft > 0 {
		return m.Client.Commit(ctx, txn)
	}
	if m.last = txn; m.fate == arrives {
		_, _ = m.Client.Commit(ctx, txn)
	}
	return catena.Result{}, errDied
}

var successors = map[string]func(context.Context, *catena.Client, *trade.Trade) error{
	"rerun": func(ctx context.Context, c *catena.Client, t *trade.Trade) error {
		_, err := trade.Run(ctx, c, t)
		return err
	},
	"cancel": func(ctx context.Context, c *catena.Client, t *trade.Trade) error {
		_, err := trade.Cancel(ctx, c, t)
		return err
	},
	"four recoveries at once": func(ctx context.Context, c *catena.Client, t *trade.Trade) error {
		var group sync.WaitGroup
		errs := make([]error, 4)
		for i := range errs {
			group.Go(func() { _, errs[i] = trade.Recover(ctx, c, t.Buyer.Realm) })
		}
		group.Wait()
		return errors.Join(errs...)
	},
}

func TestCoordinatorDiesAtAnyStep(t *testing.T) {
	client := connect(t)
	for step := 1; step <= 3; step++ {
		for _, fate := range []string{lost, arrives, late} {
			for successor := range successors {
				for swords := range int64(2) {
					t.Run(fmt.Sprintf("step %d %s, %s, %d swords", step, fate, successor, swords), func(t *testing.T) {
						dieAndCarryOn(t, &mortal{Client: client, commitsLeft: step, fate: fate}, successor, swords)
					})
				}
			}
		}
	}
}

func dieAndCarryOn(t *testing.T, m *mortal, successor string, swords int64) {
	ctx, client, step := t.Context(), m.Client, m.commitsLeft
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	buyer := trade.Player{Realm: fmt.Sprint(step, m.fate, successor, swords), Name: "alice"}
	seller := trade.Player{Realm: "sellers " + buyer.Realm, Name: "bob"}
	check(client.Commit(ctx, catena.NewTxn(buyer.Realm).SetCounter(buyer.Gold(), 100)))
	check(client.Commit(ctx, catena.NewTxn(seller.Realm).SetCounter(seller.Stock("sword"), swords)))

	deal := &trade.Trade{ID: "order", Buyer: buyer, Seller: seller, Item: "sword", Price: 30}
	if _, err := trade.Run(ctx, m, deal); !errors.Is(err, errDied) {
		t.Fatalf("the coordinator lived: %v", err)
	}
	check(nil, successors[successor](ctx, client, deal))
	if m.fate == late {
		_, _ = client.Commit(ctx, m.last)
		check(trade.Recover(ctx, client, buyer.Realm))
	}

	decided := step == 3 || step == 2 && m.fate == arrives
	opened := step > 1 || m.fate != lost || successor == "rerun"
	var sold int64
	if decided || opened && successor != "cancel" {
		sold = swords
	}
	for p, want := range map[trade.Player][2]int64{buyer: {100 - 30*sold, sold}, seller: {30 * sold, swords - sold}} {
		has, err := client.Read(ctx, catena.NewQuery(p.Realm).Get(p.Gold(), p.Stock("sword")).Scan(catena.Prefix(trade.Pending), 0))
		check(nil, err)
		if got := [2]int64{has.Values[0].Counter, has.Values[1].Counter}; got != want || len(has.Pages[0].Items) > 0 {
			t.Errorf("%s has gold and swords %v and %d pending trades; want %v and none", p.Name, got, len(has.Pages[0].Items), want)
		}
	}
}

package main

import (
	"encoding/json"
	"strings"
	"testing"

	"example.com/catena"
	"example.com/catena/examples/escrow/trade"
)

func TestNoGoldIsStranded(t *testing.T) {
	client, ctx, long := connect(t), t.Context(), strings.Repeat("x", catena.MaxKeySize+1)
	commit := func(txn *catena.Txn) {
		t.Helper()
		if _, err := client.Commit(ctx, txn); err != nil {
			t.Fatal(err)
		}
	}
	expect := func(gold int64, pending int) {
		t.Helper()
		has, err := client.Read(ctx, catena.NewQuery(alice.Realm).Get(alice.Gold()).Scan(catena.Prefix(trade.Pending), 0))
		if err != nil {
			t.Fatal(err)
		}
		if got, open := has.Values[0].Counter, len(has.Pages[0].Items); got != gold || open != pending {
			t.Fatalf("Alice has %d gold and %d pending trades; want %d and %d", got, open, gold, pending)
		}
	}
	deal := func(id string, seller trade.Player) *trade.Trade {
		return &trade.Trade{ID: id, Buyer: alice, Seller: seller, Item: "sword", Price: 10}
	}
	commit(catena.NewTxn(alice.Realm).SetCounter(alice.Gold(), 100))
	commit(catena.NewTxn(bob.Realm).SetCounter(bob.Stock("sword"), 1))
	impossible := []*trade.Trade{
		deal("1", trade.Player{Name: "bob"}), deal("2", trade.Player{Realm: long, Name: "bob"}), deal("3", trade.Player{Realm: "south", Name: long}),
	}
	for _, bad := range append(impossible, deal("", bob), deal("\xff", bob), deal("4", trade.Player{Realm: "south"})) {
		if _, err := trade.Run(ctx, client, bad); err == nil {
			t.Errorf("%.80v ran", *bad)
		}
		expect(100, 0)
	}

	// A coordinator that checks less has opened them, and a record that is no trade sorts first.
	sound := deal("5", bob)
	for _, open := range append(impossible, sound) {
		record, err := json.Marshal(open)
		if err != nil {
			t.Fatal(err)
		}
		commit(catena.NewTxn(alice.Realm).Spend(alice.Gold(), open.Price).Put(trade.Pending+open.ID, record))
	}
	commit(catena.NewTxn(alice.Realm).Put(trade.Pending+"0", []byte("not JSON")))
	if _, err := trade.Cancel(ctx, client, deal(sound.ID, trade.Player{Name: "bob"})); err == nil {
		t.Error("a trade was cancelled with another seller than its own")
	}
	expect(60, 5)
	if finished, err := trade.Recover(ctx, client, alice.Realm); finished != 4 || err == nil || !strings.Contains(err.Error(), trade.Pending+"0") {
		t.Errorf("Recover finished %d, with %v", finished, err)
	}
	expect(90, 1)
}

func TestATradeThatMeetsOtherKeysChangesNothing(t *testing.T) {
	client, ctx := connect(t), t.Context()
	for _, txn := range []*catena.Txn{
		catena.NewTxn(alice.Realm).SetCounter(alice.Gold(), 100).Put(alice.Stock("sword"), []byte("steel")).SetCounter(trade.Pending+"gold", 500),
		catena.NewTxn(bob.Realm).SetCounter(bob.Stock("sword"), 1).SetCounter(bob.Stock("axe"), 1),
	} {
		if _, err := client.Commit(ctx, txn); err != nil {
			t.Fatal(err)
		}
	}
	for _, deal := range []trade.Trade{
		{ID: "the stock is no counter", Buyer: alice, Seller: bob, Item: "sword", Price: 10},
		{ID: "gold", Buyer: alice, Seller: bob, Item: "axe", Price: 10},
		{ID: "the buyer is among the records", Buyer: trade.Player{Realm: alice.Realm, Name: "escrow"}, Seller: bob, Item: "axe", Price: 10},
	} {
		sold, _ := trade.Run(ctx, client, &deal)
		has, err := client.Read(ctx, catena.NewQuery(alice.Realm).Get(alice.Gold(), trade.Pending+"gold").Scan(catena.Prefix(trade.Pending), 0))
		if err != nil || sold || has.Values[0].Counter != 100 || has.Values[1].Counter != 500 || len(has.Pages[0].Items) != 1 {
			t.Fatalf("the trade %q: sold is %t, and the buyer's realm has %+v, %v", deal.ID, sold, has, err)
		}
	}
}

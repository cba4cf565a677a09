// Command escrow has Alice buy a sword from Bob, who lives in another
// partition. Kill it at any moment and run it again: no gold is made or lost.
//
//	go run ./examples/escrow -cluster 127.0.0.1:7400 -trade order-1
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"os"

	"example.com/catena"
	"example.com/catena/examples/escrow/trade"
)

var (
	alice = trade.Player{Realm: "north", Name: "alice"}
	bob   = trade.Player{Realm: "south", Name: "bob"}
)

func main() {
	address := flag.String("cluster", "127.0.0.1:7400", "address of any node")
	id := flag.String("trade", "order-1", "the trade's ID; each is carried out once")
	flag.Parse()
	client, err := catena.NewClient(*address, nil)
	if err == nil {
		err = run(context.Background(), client, *id, os.Stdout)
		client.Close()
	}
	if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, client *catena.Client, id string, out io.Writer) error {
	// With named IDs, only the first run hands these out.
	for _, gift := range []*catena.Txn{
		catena.NewTxn(alice.Realm).Add(alice.Gold(), 250),
		catena.NewTxn(bob.Realm).Add(bob.Stock("sword"), 1),
	} {
		if _, err := client.Commit(ctx, gift.WithID(catena.NamedID("escrow example: start"))); err != nil {
			return err
		}
	}
	left, err := trade.Recover(ctx, client, alice.Realm)
	fmt.Fprintf(out, "finished %d trades of earlier runs\n", left)
	if err != nil {
		fmt.Fprintln(out, "left for a later run:", err)
	}

	sold, err := trade.Run(ctx, client, &trade.Trade{ID: id, Buyer: alice, Seller: bob, Item: "sword", Price: 100})
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "%s: sold: %t\n", id, sold)
	for _, p := range []trade.Player{alice, bob} {
		has, err := client.Read(ctx, catena.NewQuery(p.Realm).Get(p.Gold(), p.Stock("sword")))
		if err != nil {
			return err
		}
		fmt.Fprintf(out, "%s: gold %d, swords %d\n", p.Name, has.Values[0].Counter, has.Values[1].Counter)
	}
	return nil
}

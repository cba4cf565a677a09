package game

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/catena"
)

const (
	consumers   = "consumers"
	keptHistory = 30 * 24 * time.Hour
)

// KeepHistory follows the change feed until an error, and goes on from there when it is called again.
func (g Game) KeepHistory(ctx context.Context) error { return g.follow(ctx, "history", g.noteGold) }

// follow gives note each transaction that changes a player. It saves its place only afterwards, so note may get one again.
func (g Game) follow(ctx context.Context, name string, note func(context.Context, *catena.Transaction) error) error {
	saved, err := g.Get(ctx, consumers, name)
	if err != nil {
		return err
	}
	from := catena.FromOldest()
	if saved.Exists() {
		from = catena.FromCursor(string(saved.Bytes))
	}
	feed, err := g.Changes(ctx, from, &catena.FeedOptions{KeyPrefix: "player/"})
	if err != nil {
		return err
	}
	defer feed.Close()
	for {
		transactions, err := feed.Next(ctx)
		for i := 0; i < len(transactions) && err == nil; i++ {
			err = note(ctx, &transactions[i])
		}
		if err == nil {
			_, err = g.Commit(ctx, catena.NewTxn(consumers).Put(name, []byte(feed.Cursor())))
		}
		if err != nil {
			return err
		}
	}
}

// noteGold may see a transaction twice. It then writes the same keys again. A part of a restore can have more than one commit takes.
func (g Game) noteGold(ctx context.Context, t *catena.Transaction) error {
	balances := slices.DeleteFunc(slices.Clone(t.Changes), func(change catena.Change) bool {
		return change.Kind != catena.Counter || !strings.HasSuffix(change.Key, "/gold")
	})
	for some := range slices.Chunk(balances, catena.MaxOperations) {
		txn := catena.NewTxn("history/" + short(t.Partition))
		for _, change := range some {
			txn.PutFor(fmt.Sprintf("of/%s/%020d", short(change.Key), t.Version), fmt.Append(nil, change.Counter), keptHistory)
		}
		if _, err := g.Commit(ctx, txn); err != nil {
			return err
		}
	}
	return nil
}

// History returns a player's last balances, the newest first.
func (g Game) History(ctx context.Context, p Player, count int) (balances []string, _ error) {
	s, err := g.Read(ctx, catena.NewQuery("history/"+short(p.Realm)).ScanReverse(catena.Prefix("of/"+short(p.Key("gold"))+"/"), count))
	if err != nil {
		return nil, err
	}
	for _, item := range s.Pages[0].Items {
		balances = append(balances, string(item.Bytes))
	}
	return balances, nil
}

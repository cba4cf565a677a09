package game

import (
	"context"
	"fmt"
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

// noteGold may see a transaction twice. It then writes the same keys again.
func (g Game) noteGold(ctx context.Context, t *catena.Transaction) error {
	txn, changed := catena.NewTxn("history/"+t.Partition), false
	for _, change := range t.Changes {
		if change.Kind == catena.Counter && strings.HasSuffix(change.Key, "/gold") {
			key := fmt.Sprintf("of/%s/%020d", change.Key, t.Version)
			txn, changed = txn.PutFor(key, fmt.Append(nil, change.Counter), keptHistory), true
		}
	}
	if !changed {
		return nil
	}
	_, err := g.Commit(ctx, txn)
	return err
}

// History returns a player's last balances, the newest first.
func (g Game) History(ctx context.Context, p Player, count int) (balances []string, _ error) {
	s, err := g.Read(ctx, catena.NewQuery("history/"+p.Realm).ScanReverse(catena.Prefix("of/"+p.Key("gold/")), count))
	if err != nil {
		return nil, err
	}
	for _, item := range s.Pages[0].Items {
		balances = append(balances, string(item.Bytes))
	}
	return balances, nil
}

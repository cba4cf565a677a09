package game

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"example.com/catena"
)

// ErrNoOwner says that no player has the item, or that the feed has not yet shown who does.
var ErrNoOwner = errors.New("the item has no known owner")

// KeepOwners is like KeepHistory. Run one at a time.
func (g Game) KeepOwners(ctx context.Context) error { return g.follow(ctx, "owners", g.noteOwners) }

// noteOwners keeps one key for each player who has an item. Only that player's realm changes it, so the order of realms does not matter.
func (g Game) noteOwners(ctx context.Context, t *catena.Transaction) error {
	for _, change := range t.Changes {
		rest, isPlayers := strings.CutPrefix(change.Key, "player/")
		name, item, isItem := strings.Cut(rest, "/items/")
		if !isPlayers || !isItem || change.Prefix {
			continue
		}
		// The ID keeps a write that was under way in a crash from landing after later ones.
		holder := name + "/" + t.Partition
		txn := catena.NewTxn("owners/" + item).WithID(catena.NamedID(fmt.Sprint(short(holder), "@", t.Version)).KeptFor(time.Hour))
		if change.Exists() {
			txn.Put(short(holder), []byte(holder))
		} else {
			txn.Delete(short(holder))
		}
		if _, err := g.Commit(ctx, txn); err != nil {
			return err
		}
	}
	return nil
}

// Owner asks the realm of each candidate, since the feed may be behind.
func (g Game) Owner(ctx context.Context, item string) (Player, error) {
	holders, err := g.ScanAll(ctx, "owners/"+item, catena.Prefix(""))
	if err != nil {
		return Player{}, err
	}
	for _, holder := range holders {
		name, realm, _ := strings.Cut(cmp.Or(string(holder.Bytes), holder.Key), "/")
		p := Player{realm, name}
		if found, err := g.Get(ctx, realm, p.Key("items/"+item)); err != nil {
			return Player{}, err
		} else if found.Exists() {
			return p, nil
		}
	}
	return Player{}, ErrNoOwner
}

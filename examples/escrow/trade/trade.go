// Package trade buys an item from a player in another partition, by escrow.
//
// A transaction cannot span partitions, so a trade is three:
//
//  1. Open, with the buyer: take the price, and record the trade as pending.
//  2. Decide, with the seller: give up the item for the price, or refuse.
//  3. Settle, with the buyer: replace the record by the item, or by the price.
//
// The outcome of step 2's request ID is the decision. The cluster keeps it for
// good and replays it to whoever asks, so the coordinator needs no state. It
// may die at any point, and any number of others may finish its trades at once.
package trade

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math"
	"strings"
	"unicode/utf8"

	"example.com/catena"
)

// Store is the part of a *catena.Client that trades use.
type Store interface {
	Commit(context.Context, *catena.Txn) (catena.Result, error)
	Resolve(ctx context.Context, partition string, id catena.ID) (catena.Result, error)
	Scan(ctx context.Context, partition string, r catena.Range) iter.Seq2[catena.Item, error]
}

// Player is a name in a realm, which is a partition.
type Player struct {
	Realm string `json:"realm"`
	Name  string `json:"name"`
}

// Gold is the key of the player's gold.
func (p Player) Gold() string { return p.Name + "/gold" }

// Stock is the key that counts the player's items of one kind.
func (p Player) Stock(item string) string { return p.Name + "/items/" + item }

// Trade is the purchase of one item.
type Trade struct {
	// ID is unique in the buyer's realm.
	ID     string `json:"id"`
	Buyer  Player `json:"buyer"`
	Seller Player `json:"seller"`
	Item   string `json:"item"`
	Price  int64  `json:"price"`
}

// Pending is the prefix of the trades in a buyer's realm that are open and not settled.
const Pending = "escrow/"

// maxStock leaves room for the items of all trades that are open.
const maxStock = math.MaxInt64 / 2

// The seller's realm hears from buyers of many realms, so the ID names the buyer's.
func (t *Trade) step(name string) catena.ID {
	return catena.NamedID(fmt.Sprintf("trade %q %q %s", t.Buyer.Realm, t.ID, name))
}

// check refuses a trade that could be opened but not finished, since its price would stay in escrow.
func (t *Trade) check() error {
	if t.Price < 0 {
		return fmt.Errorf("the price %d is negative", t.Price)
	}
	for _, field := range []struct{ name, text string }{
		{"trade's ID", t.ID}, {"item", t.Item},
		{"buyer's realm", t.Buyer.Realm}, {"buyer's name", t.Buyer.Name},
		{"seller's realm", t.Seller.Realm}, {"seller's name", t.Seller.Name},
	} {
		// The record is JSON, which would change any other bytes.
		if field.text == "" || !utf8.ValidString(field.text) {
			return fmt.Errorf("the %s, %q, is empty or is not UTF-8", field.name, field.text)
		}
	}
	for _, p := range []Player{t.Buyer, t.Seller} {
		if strings.Contains(p.Name, "/") || strings.HasPrefix(p.Gold(), Pending) {
			return fmt.Errorf("the keys of the player %q would be among those of another, or of the pending trades", p.Name)
		}
	}
	// A key for stock is longer than the one for gold, and a partition has the limit of a key.
	for _, name := range []string{t.Seller.Realm, t.Seller.Stock(t.Item), t.Buyer.Stock(t.Item)} {
		if len(name) > catena.MaxKeySize {
			return fmt.Errorf("the name %.40q... is over the limit of %d bytes", name, catena.MaxKeySize)
		}
	}
	// Step 2's ID is the longest.
	if id := t.step("decide").String(); len(id) > catena.MaxIDSize {
		return fmt.Errorf("the request ID %s is over the limit of %d bytes", id, catena.MaxIDSize)
	}
	return nil
}

// Run carries a trade out, and reports whether the item was sold. After an
// error, run it again or leave it to Recover.
func Run(ctx context.Context, s Store, t *Trade) (sold bool, _ error) {
	if err := t.check(); err != nil {
		return false, err
	}
	record, err := json.Marshal(t)
	if err != nil {
		return false, err
	}
	// Step 3 must be able to add the item, and the record must replace nothing.
	open := catena.NewTxn(t.Buyer.Realm).WithID(t.step("open")).
		Require(catena.AtMost(t.Buyer.Stock(t.Item), maxStock), catena.Absent(Pending+t.ID)).
		Spend(t.Buyer.Gold(), t.Price).Put(Pending+t.ID, record)
	if opened, err := applied(s.Commit(ctx, open)); !opened {
		return false, err
	}
	return finish(ctx, s, t, record)
}

func finish(ctx context.Context, s Store, t *Trade, record []byte) (sold bool, _ error) {
	decide := catena.NewTxn(t.Seller.Realm).WithID(t.step("decide")).Spend(t.Seller.Stock(t.Item), 1).Add(t.Seller.Gold(), t.Price)
	sold, err := applied(s.Commit(ctx, decide))
	if errors.Is(err, catena.ErrInvalid) {
		// The seller cannot be asked, however often we try.
		return cancel(ctx, s, t, record)
	}
	if err != nil {
		return false, err
	}
	return sold, settle(ctx, s, t, record, sold)
}

// Cancel settles an open trade without asking the seller. If the seller has
// sold already, that stands. If not, Resolve sees to it that they never will.
func Cancel(ctx context.Context, s Store, t *Trade) (sold bool, _ error) {
	record, err := json.Marshal(t)
	if err != nil {
		return false, err
	}
	return cancel(ctx, s, t, record)
}

func cancel(ctx context.Context, s Store, t *Trade, record []byte) (sold bool, _ error) {
	sold, err := applied(s.Resolve(ctx, t.Seller.Realm, t.step("decide")))
	// No request can ever have run in a partition, or under an ID, that is not valid.
	impossible := errors.Is(err, catena.ErrInvalid) && !errors.Is(err, catena.ErrWrongCluster)
	if err != nil && !impossible {
		return false, err
	}
	return sold, settle(ctx, s, t, record, sold)
}

// settle needs no named ID: the record exists once, so only one attempt can find it.
// It is refused if the record is of another trade, whose price or seller may differ.
func settle(ctx context.Context, s Store, t *Trade, record []byte, sold bool) error {
	txn := catena.NewTxn(t.Buyer.Realm).Require(catena.ValueIs(Pending+t.ID, record)).Delete(Pending + t.ID)
	if sold {
		txn.Add(t.Buyer.Stock(t.Item), 1)
	} else {
		txn.Add(t.Buyer.Gold(), t.Price)
	}
	_, err := s.Commit(ctx, txn)
	if e, ok := errors.AsType[*catena.Error](err); ok && e.Reason == catena.ReasonMissing {
		return nil
	}
	return err
}

// Recover finishes the pending trades of a realm's buyers, and returns how many it finished.
// One that fails does not hold up the others, and the error names each.
func Recover(ctx context.Context, s Store, realm string) (finished int, _ error) {
	var failures []error
	for item, err := range s.Scan(ctx, realm, catena.Prefix(Pending)) {
		if err != nil {
			return finished, errors.Join(append(failures, err)...)
		}
		if err := recoverOne(ctx, s, realm, item); err != nil {
			failures = append(failures, fmt.Errorf("%q: %w", item.Key, err))
		} else {
			finished++
		}
	}
	return finished, errors.Join(failures...)
}

func recoverOne(ctx context.Context, s Store, realm string, pending catena.Item) error {
	var t Trade
	if err := json.Unmarshal(pending.Bytes, &t); err != nil {
		return err
	}
	if t.Buyer.Realm != realm || Pending+t.ID != pending.Key {
		return errors.New("the record belongs under another realm or key")
	}
	_, err := finish(ctx, s, &t, pending.Bytes)
	return err
}

// applied turns the two final outcomes into an answer. Any other decides nothing, and stays an error.
func applied(_ catena.Result, err error) (bool, error) {
	if errors.Is(err, catena.ErrRefused) {
		return false, nil
	}
	return err == nil, err
}

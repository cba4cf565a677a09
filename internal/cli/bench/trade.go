package bench

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"

	"example.com/catena"
)

// trade is all that it takes to send the same request again.
type trade struct {
	// realm is the buyer's. The seller's is realm+away.
	realm, away, buyer, seller int
	house                      House
	// item is the field that changes hands.
	item        int
	price       int64
	receiptSeed uint64
	// created and deleted, unless zero, are the seeds of item keys.
	created, deleted uint64
	id               catena.ID
}

// appliedTrade is a trade with the cluster's answer. A zero version is none.
type appliedTrade struct {
	trade
	version catena.Version
}

const (
	highestPrice = 100
	// unpayable is more than any player can get.
	unpayable = startGold*mostPlayersInRealm + 1
)

func (p *picker) trade(random *rand.Rand, realm int) trade {
	t := trade{realm: realm, item: firstItem + random.IntN(items), price: 1 + random.Int64N(highestPrice), receiptSeed: random.Uint64()}
	t.buyer, t.seller = p.parties(random)
	if t.house = p.House; p.Cross > 0 && random.Float64() < p.Cross {
		t.away = p.otherRealm(random, realm) - realm
	}
	if p.online != nil && t.away != 0 {
		t.buyer, t.seller = p.online.player(realm, t.buyer), p.online.player(t.sellersRealm(), t.seller)
	} else if p.online != nil {
		t.buyer, t.seller = p.online.pair(realm, t.buyer, t.seller)
	}
	if p.Refusals > 0 && random.Float64() < p.Refusals {
		t.price = unpayable
	}
	if p.NamedIDs {
		t.id = catena.NamedID("order-" + strconv.FormatUint(random.Uint64(), 36))
	}
	return t
}

type receipt [receiptSize]byte

// fill makes the random bytes that the seed stands for.
func (r *receipt) fill(seed uint64) []byte {
	var source rand.PCG
	source.Seed(seed, seed)
	for i := 0; i < len(r); i += 8 {
		binary.LittleEndian.PutUint64(r[i:], source.Uint64())
	}
	return r[:]
}

// caller holds the buffers of one goroutine that sends requests.
type caller struct {
	*Bench
	// number chooses among the clients and the nodes.
	number  int
	txn     catena.Txn
	query   catena.Query
	receipt receipt
	save    []byte
}

// build returns the reference trade, as one general commit.
func (c *caller) build(t *trade) *catena.Txn {
	buyer, seller := &c.world.keys[t.buyer], &c.world.keys[t.seller]
	c.txn.Reset(c.world.home(t))
	if !t.id.IsZero() {
		c.txn.WithID(t.id)
	}
	if t.spans() {
		return c.buildAcross(t)
	}
	if t.created != 0 {
		c.addItemKeys(t)
	}
	return c.txn.Spend(buyer[goldField], t.price).Add(seller[goldField], t.price).
		Spend(seller[t.item], 1).Add(buyer[t.item], 1).
		Put(buyer[receiptField], c.receipt.fill(t.receiptSeed))
}

// commit sends a trade the configured way, and waits for its outcome.
func (c *caller) commit(ctx context.Context, t *trade) (catena.Result, error) {
	if t.id.IsZero() {
		t.id = catena.NewExpiringID()
	}
	switch c.config.Via {
	case ViaUpdate:
		return c.client(c.number).UpdateWithID(ctx, c.world.home(t), t.id, func(run *catena.Run) error { return c.update(run, t) })
	case ViaGRPC, ViaJSON:
		return c.commitThroughGateway(ctx, t)
	default:
		return c.client(c.number).Commit(ctx, c.build(t))
	}
}

var errCannotTrade = errors.New("the buyer lacks the gold, or the seller the item")

// update is the trade as a read, a decision and a write, so that trades of one player conflict.
func (c *caller) update(run *catena.Run, t *trade) error {
	buyer, seller := &c.world.keys[t.buyer], &c.world.keys[t.seller]
	keys := []string{buyer[goldField], seller[goldField], seller[t.item], buyer[t.item]}
	buying, selling := run.In(c.Partition(t.realm)), run.In(c.Partition(t.sellersRealm()))
	// One read fetches all the keys of a realm.
	if t.away == 0 {
		_, _ = buying.GetMany(keys...)
	} else {
		_, _ = buying.GetMany(keys[0], keys[3])
		_, _ = selling.GetMany(keys[1], keys[2])
	}
	for i, change := range []int64{-t.price, t.price - t.house.fee(), -1, 1} {
		in := [...]*catena.Run{buying, selling, selling, buying}[i]
		value, err := in.Get(keys[i])
		if err != nil {
			return err
		}
		if value.Counter+change < 0 {
			return errCannotTrade
		}
		in.SetCounter(keys[i], value.Counter+change)
	}
	buying.Put(buyer[receiptField], c.receipt.fill(t.receiptSeed))
	if fee := t.house.fee(); fee > 0 {
		run.In(c.world.house).Credit(feesKey, fee)
	}
	return nil
}

// checkReplay returns an error if the answer to a trade that was sent again shows a fault.
func (a *appliedTrade) checkReplay(result catena.Result, err error) error {
	switch {
	case isIndefinite(err), errors.Is(err, catena.ErrTooOld), errors.Is(err, catena.ErrConflict):
		return nil
	case err != nil:
		return fmt.Errorf("the applied trade %v was sent again, and got: %w", a.id, err)
	case !result.Replay || result.Version != a.version:
		return fmt.Errorf("the trade %v was applied at version %d; sent again, it got version %d and replay=%t", a.id, a.version, result.Version, result.Replay)
	}
	return nil
}

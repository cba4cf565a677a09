package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"example.com/catena"
	"example.com/catena/internal/base/cpu/prefetch"
)

// ledger sums the trades that are known to be applied. Sums do not depend on
// the order of the answers, so any goroutine may enter a trade at any time.
type ledger struct {
	players int
	changes []holdings
	// fees is what the house has.
	fees atomic.Int64
	// itemKeys is nil unless keys come and go.
	itemKeys *itemKeys
}

// holdings are a player's changes since the load.
type holdings struct {
	gold  atomic.Int64
	stock [items]atomic.Int32
}

func newLedger(realms, players int) *ledger {
	return &ledger{players: players, changes: make([]holdings, realms*players)}
}

// expect prefetches what enter changes.
func (l *ledger) expect(t *trade) {
	prefetch.Write(&l.changes[t.realm*l.players+t.buyer])
	prefetch.Write(&l.changes[t.sellersRealm()*l.players+t.seller])
}

func (l *ledger) enter(t *trade) {
	buyer, seller := &l.changes[t.realm*l.players+t.buyer], &l.changes[t.sellersRealm()*l.players+t.seller]
	buyer.gold.Add(-t.price)
	seller.gold.Add(t.price - t.house.fee())
	if fee := t.house.fee(); fee > 0 {
		l.fees.Add(fee)
	}
	if t.created != 0 {
		l.itemKeys.enter(t.realm, t.buyer, t.created, t.deleted)
	}
	buyer.stock[t.item-firstItem].Add(1)
	seller.stock[t.item-firstItem].Add(-1)
}

// balance is what one of a player's counters should hold.
func (l *ledger) balance(realm, player, field int) int64 {
	h := &l.changes[realm*l.players+player]
	if field == goldField {
		return startGold + h.gold.Load()
	}
	return startStock + int64(h.stock[field-firstItem].Load())
}

// adopt makes one of a player's counters start from this balance.
func (l *ledger) adopt(realm, player, field int, balance int64) {
	h := &l.changes[realm*l.players+player]
	if field == goldField {
		h.gold.Store(balance - startGold)
	} else {
		h.stock[field-firstItem].Store(int32(balance - startStock))
	}
}

// doubts are the trades whose outcome is unknown. They are not in the ledger.
type doubts struct {
	mutex  sync.Mutex
	trades []trade
}

func (d *doubts) add(t trade) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.trades = append(d.trades, t)
}

func (d *doubts) take() []trade {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	taken := d.trades
	d.trades = nil
	return taken
}

// settleDoubts resolves the unknown trades. Those that it cannot settle stay in doubt.
func (b *Bench) settleDoubts(ctx context.Context) error {
	trades := b.doubts.take()
	settled := make([]bool, len(trades))
	err := b.inParallel(ctx, "", len(trades), func(ctx context.Context, i int) error {
		t := &trades[i]
		err := persist(ctx, func() error {
			_, err := b.client(i).Resolve(ctx, b.world.home(t), t.id)
			return err
		})
		if err == nil {
			b.ledger.enter(t)
		} else if !errors.Is(err, catena.ErrRefused) {
			return fmt.Errorf("the trade %v in %s could not be settled: %w", t.id, b.world.home(t), err)
		}
		settled[i] = true
		return nil
	})
	for i, t := range trades {
		if !settled[i] {
			b.doubts.add(t)
		}
	}
	return err
}

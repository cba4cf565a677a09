package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/catena"
)

// Audit settles the trades whose outcome is unknown, sends some applied ones
// again, and then reads every key. It returns nil only if no call got a wrong
// answer, gold and items are conserved over all realms, each balance equals the ledger's, and
// each save and inventory is the one that was last written.
func (b *Bench) Audit(ctx context.Context) error {
	began := time.Now()
	b.say("auditing")
	if err := b.settleDoubts(ctx); err != nil {
		return errors.Join(b.flaw, err)
	}
	err := errors.Join(b.flaw,
		b.inParallel(ctx, "", len(b.samples), b.resend),
		b.takeStock(ctx, "auditing", false))
	if err == nil {
		b.say("audited in %.1f s", time.Since(began).Seconds())
	}
	return err
}

func (b *Bench) resend(ctx context.Context, sample int) error {
	c, applied := caller{Bench: b, number: sample}, b.samples[sample]
	var result catena.Result
	err := persist(ctx, func() (err error) {
		result, err = c.commit(ctx, &applied.trade)
		return err
	})
	if isIndefinite(err) {
		return fmt.Errorf("send the trade %v again: %w", applied.id, err)
	}
	return applied.checkReplay(result, err)
}

// takeStock reads every key. With adopting, what it finds becomes the ledger.
func (b *Bench) takeStock(ctx context.Context, label string, adopting bool) error {
	// A realm that is wrong does not end the count, so that the error also says whether anything was made or lost.
	found, wrong := make([]stock, b.config.Realms+1), make([]error, b.config.Realms)
	err := b.inParallel(ctx, label, b.config.Realms, func(ctx context.Context, realm int) error {
		return persist(ctx, func() error {
			count, err := b.takeRealmStock(ctx, realm, adopting)
			found[realm], wrong[realm] = count.totals, count.verdict()
			return err
		})
	})
	if err != nil {
		return err
	}
	err = persist(ctx, func() error { return b.takeHouseStock(ctx, adopting, &found[b.config.Realms]) })
	if isIndefinite(err) {
		return err
	}
	if realm := slices.IndexFunc(wrong, func(err error) bool { return err != nil }); realm >= 0 {
		err = errors.Join(fmt.Errorf("in %s, %w", b.Partition(realm), wrong[realm]), err)
	}
	return errors.Join(err, conserved(found, b.config.Realms*b.config.Players))
}

// stock sums each counter of a partition's players.
type stock [counters]int64

// conserved checks that the partitions together have what so many players began with.
func conserved(found []stock, players int) error {
	var faults []error
	for field := range counters {
		var total int64
		for i := range found {
			total += found[i][field]
		}
		if want := startValue(field) * int64(players); total != want {
			faults = append(faults, fmt.Errorf("%s is not conserved: there is %d instead of %d", fieldNames[field], total, want))
		}
	}
	return errors.Join(faults...)
}

func (b *Bench) newStocktaking(realm int, adopting bool) *stocktaking {
	return &stocktaking{world: b.world, ledger: b.ledger, witness: b.witness, realm: realm, adopting: adopting, itemKeys: map[int]uint64{}}
}

func (b *Bench) takeRealmStock(ctx context.Context, realm int, adopting bool) (*stocktaking, error) {
	count := b.newStocktaking(realm, adopting)
	for item, err := range b.client(realm).Browse(ctx, b.Partition(realm), catena.Prefix(playerPrefix)) {
		if err != nil {
			return count, fmt.Errorf("read %s: %w", b.Partition(realm), err)
		}
		count.add(&item)
	}
	for _, key := range count.adopted {
		b.ledger.itemKeys.enter(realm, key.buyer, key.created, 0)
	}
	return count, nil
}

// stocktaking compares the keys of one realm, in order, with the ledger.
type stocktaking struct {
	world  *world
	ledger *ledger
	// witness is nil unless the players have Kestrel's shape.
	witness  *witness
	realm    int
	adopting bool

	keys    int
	lastKey string
	totals  stock
	// itemKeys has the digest of each player's. adopted stands for those that the ledger is to take once all are read.
	itemKeys map[int]uint64
	adopted  []trade
	// wrong counts the keys that are not as they should be, and firstWrong describes one.
	wrong      int
	firstWrong error
}

func (s *stocktaking) add(item *catena.Item) {
	if player, seed, ok := s.world.parseItemKey(item); ok && s.ledger.itemKeys != nil {
		if s.itemKeys[player] ^= seed; s.adopting {
			s.adopted = append(s.adopted, trade{buyer: player, created: seed})
		}
		return
	}
	if err := s.check(item); err != nil {
		if s.wrong++; s.wrong == 1 {
			s.firstWrong = err
		}
	}
	s.keys, s.lastKey = s.keys+1, item.Key
}

func (s *stocktaking) check(item *catena.Item) error {
	player, field, ok := s.world.parse(item.Key)
	switch {
	case !ok:
		return fmt.Errorf("the key %q was never written", item.Key)
	case item.Key <= s.lastKey:
		return fmt.Errorf("the scan gave %s after %s", item.Key, s.lastKey)
	case field == receiptField && len(item.Bytes) != receiptSize:
		return fmt.Errorf("%s is not a receipt", item.Key)
	case field < counters:
		if err := s.checkCounter(item, player, field); err != nil {
			return err
		}
	}
	if s.witness == nil {
		return nil
	}
	err := s.witness.audit(s.realm, player, field, &item.Value)
	if s.adopting && field == saveField {
		s.witness.adoptSave(s.realm, player)
	}
	return err
}

func (s *stocktaking) checkCounter(item *catena.Item, player, field int) error {
	if item.Kind != catena.Counter {
		return fmt.Errorf("%s is not a counter", item.Key)
	}
	if s.adopting {
		s.ledger.adopt(s.realm, player, field, item.Counter)
	}
	s.totals[field] += item.Counter
	if want := s.ledger.balance(s.realm, player, field); item.Counter != want {
		return fmt.Errorf("%s is %d, but the acknowledged trades leave %d", item.Key, item.Counter, want)
	}
	if item.Counter < 0 {
		return fmt.Errorf("%s is %d, below its floor", item.Key, item.Counter)
	}
	return nil
}

func (s *stocktaking) verdict() error {
	players := len(s.world.keys)
	var faults []error
	if want := players * len(s.world.names); s.keys != want {
		faults = append(faults, fmt.Errorf("there are %d keys instead of %d", s.keys, want))
	}
	if s.ledger.itemKeys != nil {
		faults = append(faults, s.ledger.itemKeys.check(s.realm, s.itemKeys))
	}
	if s.wrong > 0 {
		faults = append(faults, fmt.Errorf("%d of the keys are wrong; the first: %w", s.wrong, s.firstWrong))
	}
	return errors.Join(faults...)
}

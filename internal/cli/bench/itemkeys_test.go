package bench

import (
	"testing"
	"time"

	"example.com/catena"
)

func TestTheAuditKnowsWhichItemKeysShouldExist(t *testing.T) {
	workload := DefaultKestrel()
	workload.Realms, workload.Kestrel.ItemKeys = 2, true
	b := unanswered(t, Config{Workload: workload}, time.Second)
	var items []catena.Item
	for seed := range uint64(2) {
		var r receipt
		purchase := &trade{realm: 1, buyer: 7, seller: 8, item: firstItem, receiptSeed: 100 * seed}
		b.ledger.itemKeys.plan(purchase)
		b.ledger.enter(purchase)
		items = append(items, catena.Item{Key: b.world.itemKey(7, purchase.created), Value: bytesAt(2, r.fill(purchase.created))})
	}
	for name, found := range map[string][]catena.Item{
		"sound":         {items[1]},
		"lost":          {},
		"never deleted": items,
		"an older one":  {items[0]},
		"a wrong value": {{Key: items[1].Key, Value: items[0].Value}},
	} {
		count := b.newStocktaking(1, false)
		for i := range found {
			count.add(&found[i])
		}
		if sound := count.wrong == 0 && b.ledger.itemKeys.check(1, count.itemKeys) == nil; sound != (name == "sound") {
			t.Errorf("%s: the audit passes: %t", name, sound)
		}
	}
}

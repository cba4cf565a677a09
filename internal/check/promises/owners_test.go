package promises

import (
	"slices"
	"testing"
	"time"
)

func TestEveryValidPairOfPropertiesIsDrawn(t *testing.T) {
	l := &workload{history: &history{began: time.Now()}, options: &Options{Seed: 1, TypeScript: "built"}}
	l.pairs.missing = l.options.validPairs()
	w, o := l.newWorker(1), newOwner("", 0)
	for version := range uint64(50_000) {
		o.pages = nil
		for _, partition := range o.partitions {
			page := look{Partition: partition}
			for _, key := range ownedKeys {
				if it := o.state.get(flatKey(partition, key)); it.Kind != "" {
					it.Key = key
					page.Items = append(page.Items, it)
				}
			}
			o.pages = append(o.pages, page)
		}
		c, sent := w.combine(o), time.Now().UnixMilli()
		next, result := o.state.run(&body{Guards: flatOps(c.Bodies[0].Guards), Ops: flatOps(c.Bodies[0].Ops)}, version+1)
		if result.Outcome == applied && l.pairs.note(c, w.interfaceFor(c), o.state, sent) {
			return
		}
		o.state = slices.DeleteFunc(next, func(it item) bool { return it.Deadline != 0 })
	}
	t.Errorf("no applied write has %q", l.pairs.missing)
}

// dueInGuest is a write that moves a key into a guest, and gives another there a past deadline.
func dueInGuest(answer reply) *deed {
	ops := []op{
		{Kind: "ttl_ms", Partition: "home", Key: "a", Value: "new", N: 500},
		{Kind: "expire_at_ms", Partition: "guest", Key: "due", N: 900},
		{Kind: "add", Partition: "guest", Key: "n", N: 1, Ceiling: 9},
		{Kind: "move_to", Partition: "home", Key: "a", ToPartition: "guest", To: "b"},
	}
	d := &deed{call: &call{Partition: "home", Bodies: []*body{{Ops: ops}}, Reply: answer}, sent: 1000, before: state{
		{Key: "guest|due", Kind: bytesKind, Version: 1},
		{Key: "guest|n", Kind: counterKind, Counter: 4, Version: 2, Deadline: 1005},
		{Key: "guest|other", Kind: bytesKind, Version: 3},
	}}
	d.settle(1010)
	return d
}

func TestAnOwnerTakesOnlyWhatItsWriteExplains(t *testing.T) {
	moved := item{Key: "guest|b", Kind: bytesKind, Value: "new", Version: 8, Deadline: 1505}
	counter, other := item{Key: "guest|n", Kind: counterKind, Counter: 1, Version: 8}, item{Key: "guest|other", Kind: bytesKind, Version: 3}
	early, rewritten := moved, other
	early.Deadline, rewritten.Version = 1499, 8
	d := dueInGuest(reply{Outcome: applied, Op: -1, Version: 7, Counters: []int64{1}})
	if !d.leaves(state{moved, counter, other}, 1020) || !d.leaves(state{counter, other}, 1500) {
		t.Errorf("the right state is not among %+v", d.after)
	}
	for name, found := range map[string]state{
		"a key that no operation names is gone": {moved, counter},
		"it has a new version":                  {moved, counter, rewritten},
		"a key has gone early":                  {counter, other},
		"a lifetime is too short":               {early, counter, other},
		"a key has appeared":                    {moved, counter, other, {Key: "home|z", Kind: bytesKind, Version: 7}},
		"nothing was applied":                   d.before,
	} {
		if d.leaves(found, 1020) {
			t.Errorf("%s, and that passes", name)
		}
	}
	for sum, fits := range map[int64]bool{1: true, 5: true, 6: false} {
		if d := dueInGuest(reply{Outcome: applied, Op: -1, Version: 7, Counters: []int64{sum}}); len(d.after) > 0 != fits {
			t.Errorf("the sum %d leaves %+v", sum, d.after)
		}
	}
}

func TestTheFeedMayHaveOnlyTheChangesOfWritesAndDeadlines(t *testing.T) {
	const partition = ownedFamily + "0-0"
	kept, due := item{Key: "kept", Kind: bytesKind, Version: 1}, item{Key: "due", Kind: bytesKind, Version: 1, Deadline: 900}
	gone := func(key string) []fedChange { return []fedChange{{item: item{Key: key}}} }
	for name, test := range map[string]struct {
		fed
		violations int
	}{
		"a delete":                           {fed{id: "id", changes: gone("named")}, 0},
		"an expiry":                          {fed{expired: true, changes: gone("due")}, 0},
		"the expiry of a key without one":    {fed{expired: true, changes: gone("kept")}, 1},
		"the expiry of a key that never was": {fed{expired: true, changes: gone("\xdb\xdb")}, 1},
		"a key that the write does not name": {fed{id: "id", changes: gone("kept")}, 1},
		"another value":                      {fed{id: "id", changes: []fedChange{{item: item{Key: "named", Kind: bytesKind, Version: 2}}}}, 1},
		"an ID that was not applied":         {fed{id: "other", changes: gone("named")}, 1},
	} {
		l := &workload{owners: []*owner{newOwner("", 0)}}
		ops := []op{{Kind: "delete", Partition: partition, Key: "named"}}
		d := &deed{call: &call{Partition: partition, Bodies: []*body{{Ops: ops}}, Reply: reply{Outcome: applied, Op: -1, Version: 2}}}
		d.settle(1000)
		l.owners[0].deeds["id"] = d
		c := &consumer{prefixes: []string{""}, partitions: map[string]*mirror{}, wholeSince: 1}
		c.take(fed{partition: partition, version: 1, snapshot: true, changes: []fedChange{{item: kept}, {item: due}}})
		test.partition, test.version = partition, 2
		c.take(test.fed)
		if l.checkOwned(c); len(c.violations) != test.violations {
			t.Errorf("%s: %v", name, c.violations)
		}
	}
}

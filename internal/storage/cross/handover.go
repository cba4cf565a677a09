package cross

import "example.com/catena/internal/base/protocol/cluster"

// Within returns a table that is only for encoding. It has the holds and decisions of the partitions in a range.
func (t *Table) Within(r cluster.HashRange) *Table {
	part := new(Table)
	for h := range t.holds.all {
		if r.Has(cluster.HashOfBytes(h.Partition)) {
			part.holds.claims, part.size = append(part.holds.claims, &h.claim), part.size+len(h.encoded)
		}
	}
	for _, c := range t.decisions {
		if r.Has(cluster.HashOfBytes(c.Label.Home())) {
			part.decisions, part.size = append(part.decisions, c), part.size+len(c.encoded)
		}
	}
	return part
}

// Release removes the holds and decisions of a range that the shard no longer owns.
func (t *Table) Release(r cluster.HashRange) { t.release(r, t.EndHold) }

func (t *Table) release(r cluster.HashRange, endHold func(Name)) {
	part := t.Within(r)
	for _, held := range part.Holds() {
		endHold(held.Name)
	}
	for _, c := range part.decisions {
		t.EndDecision(c.Name())
	}
}

// Release also lets the calls go on that have waited for those holds. Owns ends the attempts.
func (h *Head) Release(r cluster.HashRange) { h.release(r, h.EndHold) }

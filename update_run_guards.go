package catena

import (
	"slices"

	"example.com/catena/internal/base/protocol/wire"
)

// guard gives b, which has none, the guards of all that has been read.
func (w *wholeRun) guard(b *body) {
	for _, part := range w.parts {
		if part.txn.partition == b.partition {
			b.guards = slices.Clip(part.seen.guards)
		}
	}
	var op wire.Op
	for _, part := range w.parts {
		for d := wire.NewDecoder(part.seen.guards); part.txn.partition != b.partition && d.More(); {
			op.Decode(&d)
			b.place(&op, part.txn.partition)
			b.guards = op.Append(b.guards)
		}
	}
}

// finish puts the run's changes under a guard for all that it has read. It may read, and so fail.
func (r *Run) finish() {
	operations := 0
	for d := wire.NewDecoder(r.txn.ops); d.More(); operations++ {
		new(wire.Op).Decode(&d)
	}
	r.makeRoom(operations)
	r.guard(&r.txn.body)
}

// makeRoom sees to it, if it can, that the guards fit into a request with so many operations. A scan that has passed
// over a deleted prefix has a guard on each side, so that prefix is read after all. This takes a request of one
// operation, for which every other read leaves room. ahead is where a scan is about to go on.
func (r *Run) makeRoom(operations int, ahead ...string) {
	for _, part := range r.parts {
		var scanned []string
		if part == r {
			scanned = ahead
		}
		for r.failure == nil && !r.fits(operations) {
			gap, found := part.deletedGap(scanned)
			if !found {
				break
			}
			_, _ = part.readPage(wire.OpScan, gap, leastPage) // r.failure has the error
		}
	}
}

// fits reports whether the guards fit into a request with so many operations. Those of adjoining pages
// are joined only when they would not, since a replica sums each guard that it has not seen before.
func (w *wholeRun) fits(operations int) bool {
	for _, part := range w.parts {
		operations += len(part.seen.got) + len(part.seen.spans)
	}
	for _, part := range w.parts {
		if before := len(part.seen.spans); operations > MaxOperations {
			part.seen.join()
			operations -= before - len(part.seen.spans)
		}
	}
	return operations <= MaxOperations
}

// deletedGap returns a range between two that the run reads, all of which it has deleted by prefixes.
func (r *Run) deletedGap(ahead []string) (_ Range, found bool) {
	changes := r.changes()
	for gap := range r.seen.gaps(ahead) {
		for deleted, found := deletedPrefixOf(changes, gap.Start); found; deleted, found = deletedPrefixOf(changes, deleted.End) {
			if deleted.End == "" || deleted.End >= gap.End {
				return gap, true
			}
		}
	}
	return Range{}, false
}

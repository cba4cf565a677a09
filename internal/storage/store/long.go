package store

import (
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/txn"
)

// A scan or a range condition can take a second, and the shard has one owner. So a call that
// has done a slice of work is long: it is parked, and goes on from the same key in its next run.
// Between its runs it latches its partition, which keeps the keys in its span as they were:
//
//   - For a write, the head executes no other write that would change them.
//   - For a read, Apply defers the first transaction that changes them, and all later ones of
//     the partition. The partition's other calls then wait, since the tables lack those changes.
//
// What is deferred soon holds up the whole shard. A read may have a thousand range guards, so it then gives its
// latch up between two of them, and starts again. The digests spare it those that still hold.
// If they are lost and that takes too long, it is turned away.
//
// A partition has one latch, and its other long calls wait. No other partition is affected.
//
// A call that waits for a latch keeps nothing that it has fetched or reserved, and the next latch could begin before
// it has that again. So one that is thwarted twice becomes long, and gathers what it needs in its own turn.

// Work is counted in units of about 10 ns.
const (
	// sliceWork is about 2,000 small rows, or half a MiB of values.
	sliceWork   = 32 << 10
	rowWork     = 16
	bytesInWork = 16
	// maxDeferred is the bytes of deferred changes at which Apply waits for the reads that defer them.
	maxDeferred = 1 << 20
	// maxHoldUp is the work after which a read that the shard waits for begins no further range guard.
	maxHoldUp = 256 * sliceWork
)

// restAfterHoldUp is for the entries that have waited. A read that began at once would stop them again after maxDeferred.
const restAfterHoldUp = 50 * time.Millisecond

func workOf(row *wire.Value) int { return rowWork + len(row.Bytes)/bytesInWork }

// longCall is what a long call keeps between its runs. It is zero unless the call has its partition's turn.
type longCall struct {
	partition string
	read      bool
	// idle says that the call waits for memory. It then latches no keys, and only keeps other long calls from taking its turn.
	idle     bool
	span     txn.Span
	progress txn.Progress
	// deferred has encoded changes, in order.
	deferred []byte
	// holdUp is the work that it has done while the shard waited for those.
	holdUp int
}

func (l *longCall) hasTurn() bool { return l != nil && l.partition != "" }

func (l *longCall) hasLatch() bool { return l.hasTurn() && !l.idle }

func (l *longCall) defers() bool { return len(l.deferred) > 0 }

// resume gives the view of a call with a latch its progress. Another call gets errLatched if it must not run now.
func (h *latches) resume(call *Call, r *request, v *view) error {
	switch latch := h.on(v.partition.Name); {
	case call.long.hasLatch():
		v.hasLatch, v.progress = true, call.long.progress
	case call.long != nil && (latch != nil && latch != call.long || h.closed()), latch != nil && latch.defers():
		return errLatched
	case call.long != nil:
		// Taking the latch before it fetches anything, a call that has waited never fetches in vain.
		h.begin(call.long, r)
		v.hasLatch = true
	}
	return nil
}

// mustGiveWay is asked before a range guard. A call keeps its latch until it has got further than the last time,
// and for good once most of its work is done twice, so it ends.
func (v *view) mustGiveWay() bool {
	return v.inTheWay() && v.progress.Done() > v.call.gaveWayAt && v.call.headway >= 0
}

// mustGiveUp is asked before a range guard that has to be summed. No read is worth a stalled chain.
func (v *view) mustGiveUp() bool { return v.inTheWay() && v.call.long.holdUp > maxHoldUp }

func (v *view) inTheWay() bool { return v.shard.latches.draining && v.hasLatch && v.call.long.defers() }

// isLong reports whether a call that has stopped is to keep its progress. Pages count although the
// call has not reached their rows, since only a call with progress can let go of those that it has passed.
func (v *view) isLong() bool {
	slice := v.shard.env.slice
	return v.work >= slice || v.lacking != nil && v.fetch != nil && v.fetch.size/bytesInWork >= slice
}

// dropPassedPages frees the pages that the run has used, and that the next will not begin in.
func (v *view) dropPassedPages(ops []wire.Op) {
	if f, rest := v.fetch, v.progress.Rest(ops); f != nil {
		f.dropPages(func(p *page) bool { return p.usedAfter == f.trips && !rest.Overlaps(p.start, p.end) })
	}
}

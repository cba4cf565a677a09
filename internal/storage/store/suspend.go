package store

import (
	"errors"

	"example.com/catena/internal/storage/txn"
)

var (
	errPaused   = errors.New("the call has done a slice of work")
	errLatched  = errors.New("a long call has latched the partition")
	errInTheWay = errors.New("the shard waits for the changes that the call defers")
)

// isPassing reports whether a later run of the call will get further.
func isPassing(err error) bool {
	return errors.Is(err, errCold) || errors.Is(err, errPaused) || errors.Is(err, errLatched) || errors.Is(err, errInTheWay) || errors.Is(err, errNoMemory) ||
		errors.Is(err, errWaits)
}

// suspend parks a call whose run has ended with a passing error.
func (q *parking) suspend(w *scratch, call *Call, r *request, why error) error {
	// Its guests' keys are held meanwhile, and nothing bounds how often a call is parked. A long one has progress to show.
	if t := call.turn; t != nil && t.Expired && (!w.view.hasLatch || w.view.progress.Spoiled) {
		return errHeld
	}
	if errors.Is(why, errNoMemory) {
		q.awaitMemory(call, r)
		return nil
	}
	if errors.Is(why, errWaits) {
		q.shard.sleep(call)
		return nil
	}
	v, cold := &w.view, errors.Is(why, errCold)
	if errors.Is(why, errInTheWay) {
		call.gaveWayAt, why = v.progress.Done(), errLatched
	}
	if !v.hasLatch && v.isLong() && !errors.Is(why, errLatched) {
		call.long = new(longCall)
		if q.shard.latches.on(r.Partition) == nil && !q.shard.latches.closed() {
			q.shard.latches.begin(call.long, r)
			v.hasLatch = true
		} else {
			why = errLatched
		}
	}
	if errors.Is(why, errLatched) {
		q.shard.latches.await(call, r, v.fetch)
		return nil
	}
	if v.inTheWay() {
		call.long.holdUp += v.work
	}
	if v.hasLatch && v.progress.Spoiled && !call.long.progress.Spoiled {
		// It may have millions of keys to clear, and no write need wait for that.
		call.long.span = txn.Span{}
		q.shard.latches.wakeWaiters()
	}
	if v.hasLatch {
		// The progress has the reply so far.
		call.long.progress, v.replied, w.reply = v.progress, v.progress.ReplySize(), nil
		v.dropPassedPages(r.ops)
		// What it has read keeps all later memtables in memory. It has progress to show for that, so it can read anew.
		if v.advanced && v.fetch != nil && v.fetch.base < q.shard.flushed {
			v.fetch, cold = nil, false
		}
	}
	if cold {
		return q.park(call, r, v)
	}
	if v.fetch == nil {
		v.fetch = newFetch(q.shard.Database(), q.shard.flushed)
	}
	q.handBack([]Call{q.keep(call, r, v.fetch)}, true)
	return nil
}

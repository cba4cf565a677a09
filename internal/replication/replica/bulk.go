package replica

import (
	"time"

	"example.com/catena/internal/storage/store"
)

// The entries behind a bulk write, such as a saved game, wait while it travels, and
// in a draft it costs a sync of its own. So bulk writes have a queue of their own.
// While the node has small writes too, a head takes them in spaced batches (journal/write-once.md).
const (
	// bulkPause is the time between two such batches, and mostBulk the size of one.
	bulkPause = 20 * time.Millisecond
	mostBulk  = 1 << 20
	// smallWritesLinger is how long after a small write the node counts as having them.
	smallWritesLinger = 2 * bulkPause
)

// bulkWrites is a head's queue of them.
type bulkWrites struct {
	queue queue
	// next is the earliest time for another batch, and alarmSet the last for which a wake was arranged.
	next     time.Duration
	alarmSet time.Duration
}

// takeBulk appends a batch of bulk writes to calls, if one is due.
func (r *replica) takeBulk(calls []store.Call) []store.Call {
	b, now := &r.writes.bulk, r.now
	if b.queue.await(1) == 0 || r.storeIsCrowded() {
		return calls
	}
	if now < b.next && now < time.Duration(r.set.smallWriteAt.Load())+smallWritesLinger {
		r.wakeForBulk(now)
		return calls
	}
	b.next = now + bulkPause
	calls = r.takeCalls(calls, &r.writes.ready.buffers, &b.queue, 1, min(r.set.share(), mostBulk))
	if b.queue.await(1) > 0 {
		r.more = true
	}
	return calls
}

func (r *replica) wakeForBulk(now time.Duration) {
	if b := &r.writes.bulk; b.alarmSet != b.next {
		b.alarmSet = b.next
		r.set.Scheduler.After(b.next-now, r.inbox.wake)
	}
}

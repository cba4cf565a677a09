package replica

import (
	"slices"
	"time"

	"example.com/catena/internal/base/fair"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/replication/front"
	"example.com/catena/internal/storage/store"
)

// The entries behind a bulk write, such as a saved game, wait while it travels, and
// in a draft it costs a sync of its own. So bulk writes have a queue of their own.
// While the node has small writes too, a head takes them in batches, at the pace of the background's scheduler (journal/waves.md).
const (
	// A batch has about bulkBatch bytes, or what has gathered in bulkPause.
	bulkBatch = 256 << 10
	bulkPause = 20 * time.Millisecond
	// bulkPatience is the wait at which their pressure is full. It is short of front.MaxQueueDelay, so the pace refuses none.
	bulkPatience = 300 * time.Millisecond
	// smallWritesLinger is how long after a small write the node counts as having them.
	smallWritesLinger = 2 * bulkPause
)

// bulkWrites is a head's queue of them.
type bulkWrites struct {
	queue front.Queue
	// taken is the time of the last batch, and paid when the scheduler allows the next.
	taken, paid time.Duration
	// alarmSet is the last time for which a wake was arranged.
	alarmSet  time.Duration
	allowance bulkAllowance
}

// take lines up a batch of bulk writes if one is due.
func (b *bulkWrites) take(r *replica) {
	l := &r.writes.ready
	batch := b.allowance.limit(min(r.set.share(), bulkBatch))
	queued := b.queue.Await(1)
	if queued == 0 || batch <= 0 || !r.set.Stores.MaySave(r.wall, 0) {
		return
	}
	paced, due := r.now < time.Duration(r.set.smallWriteAt.Load())+smallWritesLinger, b.paid
	if queued < batch {
		due = max(due, b.taken+bulkPause)
	}
	if paced && r.now < due {
		b.wakeAt(r, due)
		return
	}
	calls := r.takeCalls(nil, &l.buffers, &b.queue, 1, batch)
	if b.taken = r.now; r.storeIsCrowded() {
		calls = slices.DeleteFunc(calls, r.refuseIfBehindParked)
	}
	bytes := requestBytes(calls)
	r.set.Stores.MaySave(r.wall, bytes)
	if b.allowance.spend(bytes); paced && bytes > 0 {
		b.pay(r, bytes, calls[0].Arrived)
	}
	l.arrived = append(l.arrived, calls...)
	r.more = r.more || b.queue.Await(1) > 0
}

// refuseIfBehindParked refuses a bulk write whose partition has calls in a crowded store.
// In the backlog it would keep the memory that other partitions' writes need to come in.
func (r *replica) refuseIfBehindParked(call store.Call) bool {
	behind := r.store.HasParked(fair.KeyOf(wire.PartitionOf(call.Request)))
	if behind {
		r.dismiss(&call, front.Overloaded)
	}
	return behind
}

func (b *bulkWrites) pay(r *replica, bytes int, oldest time.Duration) {
	wait := r.set.Scheduler.AdmitBulk(r.wall, bytes, int(r.set.smallWrites.Swap(0)), float64(r.now-oldest)/float64(bulkPatience))
	b.paid = r.now + min(wait, bulkPatience/2)
}

func (b *bulkWrites) wakeAt(r *replica, at time.Duration) {
	if b.alarmSet != at {
		b.alarmSet = at
		r.set.Scheduler.After(at-r.now, r.inbox.wake)
	}
}

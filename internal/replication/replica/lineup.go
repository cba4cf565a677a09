package replica

import (
	"bytes"
	"slices"
	"time"

	"example.com/catena/internal/base/fair"
	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/replication/front"
	"example.com/catena/internal/storage/store"
)

const (
	// A backlog of one share refuses further calls of the partitions that have the most in
	// it. One of backlogShares takes no more calls of any, and they stay in their queue.
	backlogShares = 2
	// backloggedCall is about what a call takes there beside its request.
	backloggedCall = 96
	// sortedBatches is how many batches a step moves from a queue to the backlog. That is
	// far less work than running one, so the queue stays short however long the backlog is.
	sortedBatches = 8
	// No more calls start while maxParked wait in the store, or a share of bytes. But if they are of
	// fewer than fewPartitions, a partition that has none there need not wait for them.
	maxParked     = 4096
	fewPartitions = 8
)

// lineup has the writes, or the confirmed reads, that are ready for the store. While the replica
// keeps up, they run as they came. What a step leaves goes to a backlog in which partitions
// alternate, and so do all later calls until that is empty (journal/fair-shares.md).
type lineup struct {
	// arrived are in the order in which they came, and buffers are those that they point into.
	arrived []store.Call
	buffers buffer.Retained

	// The backlog has two parts, since calls that have been parked go on even when no other may start.
	fresh, resumed fair.Queue[backlogged]
	// batch is what next has taken from the backlog, and taken has the same calls as items.
	batch []store.Call
	taken []fair.Item[backlogged]
	// resumedFirst says that the last batch ended before any of its resumed calls.
	resumedFirst bool
}

type backlogged struct {
	call  store.Call
	since time.Duration
	// buffer is that of a large request. Small ones are copied.
	buffer *buffer.Buffer
}

func (l *lineup) backlog() (calls int) { return l.fresh.Len() + l.resumed.Len() }

// intake returns how many bytes of frames the replica may take for l in this step.
func (l *lineup) intake(r *replica) int {
	switch {
	case l.backlog() == 0:
		return r.set.batch()
	case l.fresh.Size() < backlogShares*r.set.share():
		return sortedBatches * r.set.batch()
	}
	return 0
}

// size is about the bytes of l's calls.
func (l *lineup) size() int { return requestBytes(l.arrived) + l.fresh.Size() + l.resumed.Size() }

func requestBytes(calls []store.Call) (bytes int) {
	for i := range calls {
		bytes += len(calls[i].Request)
	}
	return bytes
}

func (r *replica) storeIsCrowded() bool {
	calls, bytes := r.store.Parked()
	return calls >= maxParked || bytes >= r.set.share()
}

// next returns calls to run, from each part of the backlog at most so many. The caller then tells ran how many it used.
func (l *lineup) next(r *replica, most int) []store.Call {
	crowded := r.storeIsCrowded()
	if l.backlog() == 0 && !crowded {
		return l.arrived
	}
	l.postpone(r)
	var allowed func(fair.Key) bool
	if crowded {
		allowed = func(flow fair.Key) bool { return !r.store.HasParked(flow) && !r.store.HasParked(^flow) }
	}
	takeFresh := func() {
		if !crowded || r.store.ParkedPartitions() < fewPartitions {
			l.fill(r, &l.fresh, allowed, most)
		}
	}
	// A long call's slice ends the batch, so only those before it run. It goes last, unless that has cost it its turn.
	if !l.resumedFirst {
		takeFresh()
	}
	if l.fill(r, &l.resumed, nil, most); l.resumedFirst {
		takeFresh()
	}
	return l.batch
}

// fill adds at most so many calls of one part of the backlog to the batch.
func (l *lineup) fill(r *replica, part *fair.Queue[backlogged], allowed func(fair.Key) bool, most int) {
	// A call waits for a few steps on its way, so these must be short.
	for room, had := min(fullBatch, r.set.batch()), len(l.batch); room > 0 && len(l.batch)-had < most; {
		item, ok := part.Pop(allowed)
		switch {
		case !ok:
			return
		case item.Value.call.Deadline < r.now:
			// A pointer into item would put each one on the heap.
			r.dismiss(new(item.Value.call), front.TooLate)
		default:
			l.batch, l.taken, room = append(l.batch, item.Value.call), append(l.taken, item), room-workOf(item.Size)
		}
	}
}

// ran is told how many of the calls from next were used.
func (l *lineup) ran(r *replica, used int) {
	if len(l.taken) == 0 {
		l.arrived = slices.Delete(l.arrived, 0, used)
		return
	}
	firstResumed := slices.IndexFunc(l.taken, func(item fair.Item[backlogged]) bool { return item.Value.call.Resumed() })
	l.resumedFirst = firstResumed >= used
	for _, item := range slices.Backward(l.taken[used:]) {
		l.partFor(&item.Value.call).Return(item)
	}
	for i := range l.taken[:used] {
		l.taken[i].Value.buffer.Release()
	}
	clear(l.batch)
	clear(l.taken)
	l.batch, l.taken = l.batch[:0], l.taken[:0]
	r.more = r.more || l.backlog() > 0
}

func (l *lineup) partFor(call *store.Call) *fair.Queue[backlogged] {
	if call.Resumed() {
		return &l.resumed
	}
	return &l.fresh
}

// flowOf returns the key of a call's partition, or for a large call its complement. Those have waited in a queue of their
// own, so they do not wait behind the small ones too.
func flowOf(call *store.Call) fair.Key {
	key := fair.KeyOf(wire.PartitionOf(call.Request))
	if len(call.Request) >= wire.Large {
		return ^key
	}
	return key
}

// postpone moves the calls that have arrived to the backlog. One with any room takes them all, so none is too large.
func (l *lineup) postpone(r *replica) {
	full := l.fresh.Size() >= r.set.share()
	for i := range l.arrived {
		call := &l.arrived[i]
		key := flowOf(call)
		var held *buffer.Buffer
		switch oldest := l.fresh.Oldest(key); {
		case call.Resumed():
		case oldest != nil && (full && l.fresh.HasItsShare(key) || r.now-oldest.Value.since > front.MaxQueueDelay):
			r.dismiss(call, front.Overloaded)
			continue
		case len(call.Request) < wire.Large:
			call.Request = bytes.Clone(call.Request)
		default:
			held = l.buffers.Of(call.Request).Retain()
		}
		item := fair.Item[backlogged]{Key: key, Size: backloggedCall + len(call.Request), Value: backlogged{*call, r.now, held}}
		if call.Refetched() {
			// It gets back the turn that it could not use, so its partition gains none.
			l.resumed.Return(item)
		} else {
			l.partFor(call).Push(item)
		}
	}
	clear(l.arrived)
	l.arrived = l.arrived[:0]
	l.buffers.Release()
}

// dismiss ends a call that has had no effect.
func (r *replica) dismiss(call *store.Call, reply []byte) {
	r.noteAnswer(call, reply)
	r.immediate.Add(call, reply)
	r.set.Front.TurnedAway.Count(reply, 1)
	// Without a store, the holds of its calls have ended with it.
	if r.store != nil {
		r.store.Forget(call)
	}
}

// dismissOlder refuses the calls that have been in the backlog since before t, and have not begun.
func (l *lineup) dismissOlder(r *replica, t time.Duration) {
	l.fresh.PopWhile(func(item *fair.Item[backlogged]) bool {
		if item.Value.since >= t {
			return false
		}
		r.dismiss(&item.Value.call, front.Overloaded)
		return true
	})
}

// dismissAll empties l.
func (l *lineup) dismissAll(r *replica, reply []byte) {
	for _, q := range [...]*fair.Queue[backlogged]{&l.fresh, &l.resumed} {
		for q.Len() > 0 {
			item, _ := q.Pop(nil)
			r.dismiss(&item.Value.call, reply)
		}
	}
	for i := range l.arrived {
		r.dismiss(&l.arrived[i], reply)
	}
	clear(l.arrived)
	l.arrived = l.arrived[:0]
	l.buffers.Release()
}

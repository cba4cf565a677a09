package store

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/txn"
)

// latches is a shard's long calls.
type latches struct {
	shard       *Shard
	byPartition map[string]*longCall
	// waiting are parked until a latch ends, in the order in which they arrived.
	waiting []waiter
	// deferred is the bytes that they all defer.
	deferred int
	// draining says that a flush or an entry waits until that is zero. No latch begins meanwhile.
	draining bool
	// heldUp says that an entry does. Then none begins before restEnds either, which is zero once that has passed.
	heldUp   bool
	restEnds time.Time
}

func (h *latches) closed() bool { return h.draining || !h.restEnds.IsZero() }

type waiter struct {
	Call
	partition string
}

func (h *latches) wait(w waiter) {
	at := sort.Search(len(h.waiting), func(i int) bool { return h.waiting[i].Arrived > w.Arrived })
	h.waiting = slices.Insert(h.waiting, at, w)
}

// wakeWaiters hands back the short calls, and then the first long one of each partition that is free.
// That one takes the latch or ends, and either way the next is woken after it.
func (h *latches) wakeWaiters() {
	var short, long []Call
	woken := map[string]bool{}
	h.waiting = slices.DeleteFunc(h.waiting, func(w waiter) bool {
		switch {
		case w.long == nil:
			short = append(short, w.Call)
		case h.byPartition[w.partition] == nil && !woken[w.partition]:
			long, woken[w.partition] = append(long, w.Call), true
		default:
			return false
		}
		return true
	})
	if len(short)+len(long) > 0 {
		h.shard.parking.handBack(append(short, long...), true)
	}
}

func (h *latches) on(partition []byte) *longCall {
	if len(h.byPartition) == 0 {
		return nil
	}
	return h.byPartition[string(partition)]
}

// covers reports whether a long call of the head relies on a key staying as it is.
func (h *latches) covers(partition, key []byte) bool {
	latch := h.on(partition)
	return latch != nil && !latch.read && latch.span.Has(key)
}

// wouldChange reports whether a commit's effects would change what a long write has seen.
func (h *latches) wouldChange(v *view, result *txn.Result) bool {
	latch := h.on(v.partition.Name)
	return latch != nil && !v.hasLatch && !latch.read && latch.span.ChangedBy(result)
}

// await parks a call until a latch ends. It keeps no memory and nothing that it has read, and so no memtable.
func (h *latches) await(call *Call, r *request, fetched *fetch) {
	if call.Lease().Held() > 0 || fetched != nil {
		if call.thwarted && call.long == nil {
			call.long = new(longCall)
		}
		call.thwarted = true
	}
	call.Lease().Release()
	h.wait(waiter{h.shard.parking.keep(call, r, newFetch(nil, 0)), string(r.Partition)})
	if call.long.hasTurn() {
		// The end of its own latch wakes it.
		h.end(call.long)
	}
}

func (h *latches) begin(l *longCall, r *request) {
	read := r.Kind == wire.KindRead
	*l = longCall{partition: string(r.Partition), read: read && !r.Queued, span: txn.SpanOf(r.ops, read).Clone()}
	h.enter(l)
}

// keepTurn follows the end of a latch that its call will need again.
func (h *latches) keepTurn(l *longCall, r *request) {
	if h.on(r.Partition) == nil {
		*l = longCall{partition: string(r.Partition), idle: true}
		h.enter(l)
	}
}

func (h *latches) enter(l *longCall) {
	if h.byPartition == nil {
		h.byPartition = map[string]*longCall{}
	}
	h.byPartition[l.partition] = l
}

// end applies what the call has deferred. If the call runs again, it starts afresh.
func (h *latches) end(l *longCall) {
	defer h.wakeWaiters()
	if !l.hasTurn() {
		return
	}
	partition, deferred := l.partition, l.deferred
	delete(h.byPartition, partition)
	*l, h.deferred = longCall{}, h.deferred-len(deferred)
	if len(deferred) > 0 && h.shard.usable() {
		h.applyDeferred(partition, deferred)
	}
	if h.draining && h.deferred == 0 {
		h.draining = false
		h.shard.Wake()
	}
	if h.heldUp && h.deferred == 0 {
		h.heldUp, h.restEnds = false, time.Now().Add(restAfterHoldUp)
		time.AfterFunc(restAfterHoldUp, h.shard.Wake)
	}
}

// endRest lets latches begin again, if the time has come.
func (h *latches) endRest() {
	if !h.restEnds.IsZero() && !time.Now().Before(h.restEnds) {
		h.restEnds = time.Time{}
		h.wakeWaiters()
	}
}

// breakIf ends the latches that stand in the way of something that cannot wait.
func (h *latches) breakIf(inTheWay func(*longCall) bool) {
	for _, l := range h.inOrder() {
		if inTheWay(l) {
			h.end(l)
		}
	}
}

// drop ends all latches of a shard whose tables are of no further use.
func (h *latches) drop() {
	for _, l := range h.inOrder() {
		h.deferred, l.deferred = h.deferred-len(l.deferred), nil
		h.end(l)
	}
	for _, w := range h.waiting {
		h.shard.parking.handBack([]Call{w.Call}, true)
	}
	h.waiting = nil
}

// Latched shows visit the calls that wait for another's latch to end. visit must not call the shard.
func (s *Shard) Latched(visit func(*Call)) {
	for i := range s.latches.waiting {
		if call := &s.latches.waiting[i].Call; !call.isInternal() {
			visit(call)
		}
	}
}

// inOrder lists the calls that have a latch. The order in which they end decides that of the calls that waited, which a seed must replay.
func (h *latches) inOrder() []*longCall {
	return slices.SortedFunc(maps.Values(h.byPartition), func(a, b *longCall) int { return cmp.Compare(a.partition, b.partition) })
}

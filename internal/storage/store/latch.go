package store

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/txn"
)

// latches is a shard's long calls.
type latches struct {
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
func (s *Shard) wakeWaiters() {
	var short, long []Call
	h, woken := &s.latches, map[string]bool{}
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
		s.handBack(append(short, long...), true)
	}
}

func (s *Shard) latchOn(partition []byte) *longCall {
	if len(s.latches.byPartition) == 0 {
		return nil
	}
	return s.latches.byPartition[string(partition)]
}

// isLatched reports whether a long call of the head relies on a key staying as it is.
func (s *Shard) isLatched(partition, key []byte) bool {
	latch := s.latchOn(partition)
	return latch != nil && !latch.read && latch.span.Has(key)
}

// latchedByAnother reports whether a commit's effects would change what a long write has seen.
func (s *Shard) latchedByAnother(v *view, result *txn.Result) bool {
	latch := s.latchOn(v.partition.Name)
	return latch != nil && !v.hasLatch && !latch.read && latch.span.ChangedBy(result)
}

// awaitLatch parks a call until a latch ends. It keeps no memory and nothing that it has read, and so no generation.
func (s *Shard) awaitLatch(call *Call, r *request, fetched *fetch) {
	if call.Lease().Held() > 0 || fetched != nil {
		if call.thwarted && call.long == nil {
			call.long = new(longCall)
		}
		call.thwarted = true
	}
	call.Lease().Release()
	s.latches.wait(waiter{s.keep(call, r, newFetch(nil, 0)), string(r.Partition)})
	if call.long.hasTurn() {
		// The end of its own latch wakes it.
		s.endLatch(call.long)
	}
}

func (s *Shard) beginLatch(l *longCall, r *request) {
	read := r.Kind == wire.KindRead
	*l = longCall{partition: string(r.Partition), read: read && !r.Queued, span: txn.SpanOf(r.ops, read).Clone()}
	s.enterLatch(l)
}

// keepTurn follows the end of a latch that its call will need again.
func (s *Shard) keepTurn(l *longCall, r *request) {
	if s.latchOn(r.Partition) == nil {
		*l = longCall{partition: string(r.Partition), idle: true}
		s.enterLatch(l)
	}
}

func (s *Shard) enterLatch(l *longCall) {
	if s.latches.byPartition == nil {
		s.latches.byPartition = map[string]*longCall{}
	}
	s.latches.byPartition[l.partition] = l
}

// endLatch applies what the call has deferred. If the call runs again, it starts afresh.
func (s *Shard) endLatch(l *longCall) {
	defer s.wakeWaiters()
	if !l.hasTurn() {
		return
	}
	h, partition, deferred := &s.latches, l.partition, l.deferred
	delete(h.byPartition, partition)
	*l, h.deferred = longCall{}, h.deferred-len(deferred)
	if len(deferred) > 0 && s.usable() {
		s.applyDeferred(partition, deferred)
	}
	if h.draining && h.deferred == 0 {
		h.draining = false
		s.Wake()
	}
	if h.heldUp && h.deferred == 0 {
		h.heldUp, h.restEnds = false, time.Now().Add(restAfterHoldUp)
		time.AfterFunc(restAfterHoldUp, s.Wake)
	}
}

// endRest lets latches begin again, if the time has come.
func (s *Shard) endRest() {
	if h := &s.latches; !h.restEnds.IsZero() && !time.Now().Before(h.restEnds) {
		h.restEnds = time.Time{}
		s.wakeWaiters()
	}
}

// breakLatches ends the latches that stand in the way of something that cannot wait.
func (s *Shard) breakLatches(inTheWay func(*longCall) bool) {
	for _, l := range s.latches.inOrder() {
		if inTheWay(l) {
			s.endLatch(l)
		}
	}
}

// dropLatches ends all latches of a shard whose tables are of no further use.
func (s *Shard) dropLatches() {
	for _, l := range s.latches.inOrder() {
		s.latches.deferred, l.deferred = s.latches.deferred-len(l.deferred), nil
		s.endLatch(l)
	}
	for _, w := range s.latches.waiting {
		s.handBack([]Call{w.Call}, true)
	}
	s.latches.waiting = nil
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

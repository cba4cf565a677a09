package store

import (
	"errors"
	"slices"
	"sort"
	"time"

	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/txn"
)

// A scan or a range condition can take a second, and the shard has one owner. So a call that
// has done a slice of work is long: it is parked, and goes on from the same key in its next run.
// Between its runs it holds its partition, which keeps the keys in its span as they were:
//
//   - For a write, the head executes no other write that would change them.
//   - For a read, Apply defers the first transaction that changes them, and all later ones of
//     the partition. The partition's other calls then wait, since the tables lack those changes.
//
// What is deferred soon holds up the whole shard. A read may have a thousand range guards, so it then gives its
// hold up between two of them, and starts again. The digests spare it those that still hold.
// If they are lost and that takes too long, it is turned away.
//
// A partition has one holder, and its other long calls wait. No other partition is affected.
//
// A call that waits for a hold keeps nothing that it has fetched or reserved, and the next hold could begin before
// it has that again. So one that is thwarted twice becomes long, and gathers what it needs in its own turn.

// Work is counted in units of about 10 ns.
const (
	// sliceWork is about 2,000 small rows, or half a MiB of values.
	sliceWork   = 32 << 10
	rowWork     = 16
	bytesInWork = 16
	// maxDeferred is the bytes of deferred transactions at which Apply waits for the reads that defer them.
	maxDeferred = 1 << 20
	// maxHoldUp is the work after which a read that the shard waits for begins no further range guard.
	maxHoldUp = 256 * sliceWork
)

// restAfterHoldUp is for the entries that have waited. A read that began at once would stop them again after maxDeferred.
const restAfterHoldUp = 50 * time.Millisecond

func workOf(row *wire.Value) int { return rowWork + len(row.Bytes)/bytesInWork }

var (
	errPaused   = errors.New("the call has done a slice of work")
	errHeld     = errors.New("a long call holds the partition")
	errInTheWay = errors.New("the shard waits for the changes that the call defers")
)

// isPassing reports whether a later run of the call will get further.
func isPassing(err error) bool {
	return errors.Is(err, errCold) || errors.Is(err, errPaused) || errors.Is(err, errHeld) || errors.Is(err, errInTheWay) || errors.Is(err, errNoMemory)
}

// longCall is what a long call keeps between its runs. It is zero unless the call has its partition's turn.
type longCall struct {
	partition string
	read      bool
	// idle says that the call waits for memory. It then holds no keys, and only keeps other long calls from taking its turn.
	idle     bool
	span     txn.Span
	progress txn.Progress
	// deferred has encoded transactions, in order.
	deferred []byte
	// holdUp is the work that it has done while the shard waited for those.
	holdUp int
}

func (l *longCall) hasTurn() bool { return l != nil && l.partition != "" }

func (l *longCall) holding() bool { return l.hasTurn() && !l.idle }

func (l *longCall) defers() bool { return len(l.deferred) > 0 }

// holds is a shard's long calls.
type holds struct {
	byPartition map[string]*longCall
	// waiting are parked until a hold ends, in the order in which they arrived.
	waiting []waiter
	// deferred is the bytes that all holders defer.
	deferred int
	// draining says that a flush or an entry waits until that is zero. No hold begins meanwhile.
	draining bool
	// heldUp says that an entry does. Then none begins before restEnds either, which is zero once that has passed.
	heldUp   bool
	restEnds time.Time
}

func (h *holds) closed() bool { return h.draining || !h.restEnds.IsZero() }

type waiter struct {
	Call
	partition string
}

func (h *holds) wait(w waiter) {
	at := sort.Search(len(h.waiting), func(i int) bool { return h.waiting[i].Arrived > w.Arrived })
	h.waiting = slices.Insert(h.waiting, at, w)
}

// wakeWaiters hands back the short calls, and then the first long one of each partition that is free.
// That one takes the hold or ends, and either way the next is woken after it.
func (s *Shard) wakeWaiters() {
	var short, long []Call
	h, woken := &s.holds, map[string]bool{}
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

func (s *Shard) holder(partition []byte) *longCall {
	if len(s.holds.byPartition) == 0 {
		return nil
	}
	return s.holds.byPartition[string(partition)]
}

// resume gives a holder's view its progress. Another call gets errHeld if it must not run now.
func (s *Shard) resume(call *Call, r *request, v *view) error {
	switch holder := s.holder(v.partition.Name); {
	case call.long.holding():
		v.holding, v.progress = true, call.long.progress
	case call.long != nil && (holder != nil && holder != call.long || s.holds.closed()), holder != nil && holder.defers():
		return errHeld
	case call.long != nil:
		// Taking the hold before it fetches anything, a call that has waited never fetches in vain.
		s.beginHold(call.long, r)
		v.holding = true
	}
	return nil
}

// mustGiveWay is asked before a range guard. A call keeps its hold until it has got further than the last time,
// and for good once most of its work is done twice, so it ends.
func (v *view) mustGiveWay() bool {
	return v.inTheWay() && v.progress.Done() > v.call.gaveWayAt && v.call.headway >= 0
}

// mustGiveUp is asked before a range guard that has to be summed. No read is worth a stalled chain.
func (v *view) mustGiveUp() bool { return v.inTheWay() && v.call.long.holdUp > maxHoldUp }

func (v *view) inTheWay() bool { return v.shard.holds.draining && v.holding && v.call.long.defers() }

// heldForAnother reports whether a commit's effects would change what a long write has seen.
func (s *Shard) heldForAnother(v *view, result *txn.Result) bool {
	holder := s.holder(v.partition.Name)
	return holder != nil && !v.holding && !holder.read && holder.span.ChangedBy(result)
}

// setAside parks a call whose run has ended with a passing error.
func (s *Shard) setAside(w *scratch, call *Call, r *request, why error) error {
	if errors.Is(why, errNoMemory) {
		s.awaitMemory(call, r)
		return nil
	}
	v, cold := &w.view, errors.Is(why, errCold)
	if errors.Is(why, errInTheWay) {
		call.gaveWayAt, why = v.progress.Done(), errHeld
	}
	if !v.holding && v.isLong() && !errors.Is(why, errHeld) {
		call.long = new(longCall)
		if s.holder(r.Partition) == nil && !s.holds.closed() {
			s.beginHold(call.long, r)
			v.holding = true
		} else {
			why = errHeld
		}
	}
	if errors.Is(why, errHeld) {
		s.awaitHold(call, r, v.fetch)
		return nil
	}
	if v.inTheWay() {
		call.long.holdUp += v.work
	}
	if v.holding {
		// The progress has the reply so far.
		call.long.progress, v.replied, w.reply = v.progress, v.progress.ReplySize(), nil
		v.dropPassedPages(r.ops)
		// What it has read keeps all later generations in memory. It has progress to show for that, so it can read anew.
		if v.advanced && v.fetch != nil && v.fetch.base < s.flushed {
			v.fetch, cold = nil, false
		}
	}
	if cold {
		return s.park(call, r, v)
	}
	if v.fetch == nil {
		v.fetch = newFetch(s.db.Load(), s.flushed)
	}
	s.handBack([]Call{s.keep(call, r, v.fetch)}, true)
	return nil
}

// awaitHold parks a call until a hold ends. It keeps no memory and nothing that it has read, and so no generation.
func (s *Shard) awaitHold(call *Call, r *request, fetched *fetch) {
	if call.Lease().Held() > 0 || fetched != nil {
		if call.thwarted && call.long == nil {
			call.long = new(longCall)
		}
		call.thwarted = true
	}
	call.Lease().Release()
	s.holds.wait(waiter{s.keep(call, r, newFetch(nil, 0)), string(r.Partition)})
	if call.long.hasTurn() {
		// The end of its own hold wakes it.
		s.endHold(call.long)
	}
}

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

func (s *Shard) beginHold(l *longCall, r *request) {
	read := r.Kind == wire.KindRead
	*l = longCall{partition: string(r.Partition), read: read, span: txn.SpanOf(r.ops, read).Clone()}
	s.enterHold(l)
}

// keepTurn follows the end of a hold that its call will need again.
func (s *Shard) keepTurn(l *longCall, r *request) {
	if s.holder(r.Partition) == nil {
		*l = longCall{partition: string(r.Partition), idle: true}
		s.enterHold(l)
	}
}

func (s *Shard) enterHold(l *longCall) {
	if s.holds.byPartition == nil {
		s.holds.byPartition = map[string]*longCall{}
	}
	s.holds.byPartition[l.partition] = l
}

// endHold applies what the call has deferred. If the call runs again, it starts afresh.
func (s *Shard) endHold(l *longCall) {
	defer s.wakeWaiters()
	if !l.hasTurn() {
		return
	}
	h, deferred := &s.holds, l.deferred
	delete(h.byPartition, l.partition)
	*l, h.deferred = longCall{}, h.deferred-len(deferred)
	if len(deferred) > 0 && s.usable() {
		s.applyDeferred(deferred)
	}
	if h.draining && h.deferred == 0 {
		h.draining = false
		s.wake()
	}
	if h.heldUp && h.deferred == 0 {
		h.heldUp, h.restEnds = false, time.Now().Add(restAfterHoldUp)
		time.AfterFunc(restAfterHoldUp, s.wake)
	}
}

// endRest lets holds begin again, if the time has come.
func (s *Shard) endRest() {
	if h := &s.holds; !h.restEnds.IsZero() && !time.Now().Before(h.restEnds) {
		h.restEnds = time.Time{}
		s.wakeWaiters()
	}
}

// breakHolds ends the holds that stand in the way of something that cannot wait.
func (s *Shard) breakHolds(inTheWay func(*longCall) bool) {
	for _, l := range s.holds.byPartition {
		if inTheWay(l) {
			s.endHold(l)
		}
	}
}

// dropHolds ends all holds of a shard whose tables are of no further use.
func (s *Shard) dropHolds() {
	for _, l := range s.holds.byPartition {
		s.holds.deferred, l.deferred = s.holds.deferred-len(l.deferred), nil
		s.endHold(l)
	}
	for _, w := range s.holds.waiting {
		s.handBack([]Call{w.Call}, true)
	}
	s.holds.waiting = nil
}

// mayFreeze reports whether the tables have all that is applied. If not, they soon will, and wake comes then.
func (s *Shard) mayFreeze() bool {
	s.holds.draining = s.holds.deferred > 0
	return !s.holds.draining
}

// readThatDefers returns the long read for which a transaction must be deferred, or nil. Its first change is its ID.
func (s *Shard) readThatDefers(transaction []change) *longCall {
	l := s.holder(transaction[0].key.Partition)
	if l == nil || !l.read {
		return nil
	}
	inSpan := func(c change) bool {
		return l.span.Has(c.key.Name) || c.value.Kind == deletedPrefix && l.span.HasUnder(c.key.Name)
	}
	if l.defers() || slices.ContainsFunc(transaction[1:], inSpan) {
		return l
	}
	return nil
}

func (s *Shard) deferFor(l *longCall, transaction []byte) {
	l.deferred = append(l.deferred, transaction...)
	s.holds.deferred += len(transaction)
}

func (s *Shard) applyDeferred(transactions []byte) {
	w := takeScratch()
	defer w.release()
	for d := wire.NewDecoder(transactions); d.More(); {
		w.changes, w.hashes = w.changes[:0], w.hashes[:0]
		for d.More() && len(w.changes) < touchAhead {
			w.changes, _ = decodeTransaction(&d, w.changes)
		}
		s.applyChanges(w)
	}
	// Evicting is left to Poll, since a reply may still point into the tables.
	s.wake()
}

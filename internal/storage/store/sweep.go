package store

import (
	"bytes"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

// The head sweeps two lists in the order of deadlines: the index on disk, and the timers of the memtables in memory.
// It makes calls of what it finds, which look at each row again and are parked like any other.
//
// Invariant: each key with a deadline is in the overlay, has a timer, lies in the index from the cursor on, or is in one of the sweep's batches.

const (
	// sweepPage is how many items of each list are dealt with at a time, while the sweep has no debt. Then it may be mostSwept,
	// which is about as many calls as a replica lets wait in the store. Pages are smaller if memory is short.
	sweepPage, mostSwept = 512, 4096
	// retryKeptAfter is the pause before another look at keys that had to stay.
	retryKeptAfter = 100 * time.Millisecond
	// sweptEvery bounds how often the index is trimmed.
	sweptEvery = time.Second
)

// expiries is what every replica knows of its index.
type expiries struct {
	shard *Shard
	// first is no later than any item, and zero if there has been none.
	first wire.Deadline
	// swept is the highest Swept since the last freeze.
	swept wire.Deadline
	// present is from SeeTime.
	present wire.Deadline
	// sweep is set on a head, once anything has been due.
	sweep *sweep
}

type sweep struct {
	// cursor is the first item of the index that is not dealt with, or zero.
	cursor engine.IndexItem
	// rewind is the earliest deadline that has gone from memory to the index since the last page began.
	rewind wire.Deadline
	page   *engine.IndexPage
	room   engine.SweepRoom

	// running counts the batches that have begun. ready has the calls of those that are not parked.
	running int
	ready   []Call
	kept    []*sweepBatch
	keptAt  time.Duration
	// gathered is the earliest deadline in the batches that have begun for the first time.
	gathered wire.Deadline
	// logged is the last entry that has expiries of the sweep.
	logged cluster.Seq
	// paid is as many of the timers made as the sweep has made up for.
	paid uint64

	// foreign is the earliest deadline of a key that the shard did not own under ranges. It may come to own it.
	foreign wire.Deadline
	ranges  cluster.RangeTable

	// untrimmed says that something has been dealt with since the last Swept, which was at trimmedAt.
	untrimmed bool
	trimmedAt time.Duration
}

// sweepBatch is the Origin of a call that names keys of one partition.
type sweepBatch struct {
	sweep   *sweep
	request []byte
	// ofID says that it is for the request's ID, and has no keys.
	ofID bool
	// first and last are the earliest and the latest of their deadlines.
	first, last wire.Deadline
	// queuedUntil is for how long it has a place among the calls that wait for holds.
	queuedUntil time.Duration
}

func (c *Call) batch() *sweepBatch {
	b, _ := c.Origin.(*sweepBatch)
	return b
}

// findDeadlines learns where the index of a database that has just been opened begins.
func (e *expiries) findDeadlines(r engine.Reader) error {
	_, first, err := engine.ReadDeadlines(r, engine.IndexItem{}, nothingDue, 0)
	e.first = first.At
	return err
}

// releaseDeadlines comes before the release of the oldest memtable, whose rows are then found only by the index.
func (e *expiries) releaseDeadlines() {
	first, untaken := e.shard.rows.OldestDeadlines()
	if e.first = e.first.Earlier(first); e.sweep != nil {
		e.sweep.rewind = e.sweep.rewind.Earlier(untaken)
	}
}

// endSweep forgets all progress, since the expiries that it has led to may be lost.
func (e *expiries) endSweep() {
	w := e.sweep
	if w == nil {
		return
	}
	e.sweep = nil
	w.room.Release()
	for i := range w.ready {
		e.shard.Forget(&w.ready[i])
	}
	if e.shard.usable() {
		e.shard.rows.Requeue()
	}
}

// takeSweeps removes the sweep's own from calls that were parked.
func (e *expiries) takeSweeps(calls []Call) []Call {
	return slices.DeleteFunc(calls, func(call Call) bool {
		b := call.batch()
		switch {
		case b == nil:
		case b.sweep == e.sweep:
			b.sweep.ready = append(b.sweep.ready, call)
		default:
			e.shard.Forget(&call)
		}
		return b != nil
	})
}

// Sweeping reports whether Execute has keys to expire at once. A head must also call it a few times a second.
func (s *Shard) Sweeping() bool {
	w := s.expiries.sweep
	if w == nil || !s.usable() {
		return false
	}
	due := s.timing.due
	return len(w.ready) > 0 || s.expiries.mayGather(w) && (w.page != nil && w.page.Done.Load() || s.rows.NextDeadline().Before(due))
}

// mayGather sets the sweep's pace. With one page under way at a time, a trade never waits in the chain behind more.
// But each deadline that is written is a debt, for which the sweep goes faster. So no load makes keys faster than they go.
func (e *expiries) mayGather(w *sweep) bool {
	return w.running == 0 && (w.logged <= e.shard.applied.Position.Seq || e.debt(w) >= sweepPage) && e.shard.timing.due != nothingDue
}

func (e *expiries) debt(w *sweep) uint64 { return e.shard.rows.TimersMade() - w.paid }

// sweep takes one step.
func (x *callExecution) sweep() {
	e, due := &x.expiries, x.timing.due
	if w := e.sweep; w != nil && w.foreign != 0 && !slices.Equal(w.ranges, x.overlay.Meta.Ranges) {
		x.expiries.endSweep()
	}
	if e.sweep == nil {
		if !e.first.Earlier(x.rows.NextDeadline()).Before(due) {
			return
		}
		e.sweep = &sweep{cursor: engine.IndexItem{At: e.first}, room: x.env.NewSweepRoom(), trimmedAt: x.now.Mono, paid: x.rows.TimersMade()}
	}
	w := e.sweep
	if x.expiries.mayGather(w) {
		x.trimIndex(w)
		x.gatherDue(w)
	}
	if len(w.ready) > 0 {
		used, _ := x.serve(x.scratch, w.ready, false, x.runBatch, func() bool { return len(x.payload)+x.names > record.FullEntry }, x.endBatch)
		if w.ready = slices.Delete(w.ready, 0, used); x.payload != nil {
			w.logged = x.now.At.Seq
		}
	}
}

// gatherDue begins the next batches, and reads ahead.
func (x *callExecution) gatherDue(w *sweep) {
	var items []engine.IndexItem
	most := int(min(sweepPage+x.expiries.debt(w), mostSwept))
	if p := w.page; p != nil && p.Done.Load() {
		items, w.cursor, w.page = p.Items, p.Next, nil
	}
	if w.page == nil {
		if w.rewind != 0 && !w.cursor.At.Before(w.rewind) {
			w.cursor = engine.IndexItem{At: w.rewind}
		}
		if w.rewind = 0; w.cursor.At.Before(x.timing.due) {
			w.page = w.room.ReadPage(x.Database(), w.cursor, x.timing.due, most)
		}
	}
	w.untrimmed = w.untrimmed || len(items) > 0 || x.rows.NextDeadline().Before(x.timing.due)
	items, w.gathered = w.room.Gather(items, w.page, x.rows, x.timing.due, most)
	// A sweep that has caught up saves nothing for later.
	if w.paid += min(x.expiries.debt(w), uint64(max(len(items)-sweepPage, 0))); w.page == nil && !x.rows.NextDeadline().Before(x.timing.due) {
		w.paid = x.rows.TimersMade()
	}
	w.begin(w.batchesOf(items))
	if len(w.kept) > 0 && x.now.Mono-w.keptAt >= retryKeptAfter {
		again := w.kept[:min(len(w.kept), sweepPage)]
		w.begin(again)
		w.kept, w.keptAt = slices.Delete(w.kept, 0, len(again)), x.now.Mono
	}
}

// batchesOf makes a commit of guards for the items of each partition. Those only say which rows to fetch.
func (w *sweep) batchesOf(items []engine.IndexItem) (batches []*sweepBatch) {
	slices.SortFunc(items, func(a, b engine.IndexItem) int { return bytes.Compare(a.Row, b.Row) })
	var guards []byte
	for len(items) > 0 {
		b, count := &sweepBatch{sweep: w}, 0
		partition, id, _ := items[0].Names()
		if items[0].IsID() {
			b.ofID, b.first, b.last = true, items[0].At, items[0].At
			b.request = (&wire.Request{Kind: wire.KindCommit, Partition: partition, Name: id}).Append(nil)
			batches, items = append(batches, b), items[1:]
			continue
		}
		for guards = guards[:0]; count < min(len(items), sweepPage); count++ {
			own, key, _ := items[count].Names()
			if !bytes.Equal(own, partition) || items[count].IsID() {
				break
			}
			guards = (&wire.Op{Code: wire.OpExists, Key: key}).Append(guards)
			b.first, b.last = b.first.Earlier(items[count].At), max(b.last, items[count].At)
		}
		const overhead = 16
		request := wire.Request{Kind: wire.KindCommit, Partition: partition, Name: []byte{0}, Guards: guards}
		b.request = request.Append(make([]byte, 0, len(partition)+len(guards)+overhead))
		batches, items = append(batches, b), items[count:]
	}
	return batches
}

func (w *sweep) begin(batches []*sweepBatch) {
	for _, b := range batches {
		w.ready = append(w.ready, Call{Origin: b, Request: b.request})
	}
	w.running += len(batches)
}

// runBatch leaves an empty reply if no key of the batch is still due.
func (x *callExecution) runBatch(r *request) error {
	// The clock may have gone back, or the shard been frozen, since the keys were found.
	if !x.view.call.batch().last.Before(x.view.due) {
		return errDue
	}
	if x.reply = x.reply[:0]; x.view.call.batch().ofID {
		return x.expireID(r)
	}
	switch cold, kept := x.expireNamed(r); {
	case cold:
		return errCold
	case kept:
		x.queueExpiry(x.view.call.batch(), r.Partition)
		return errDue
	}
	return nil
}

func (x *callExecution) endBatch(call *Call, reply []byte) {
	b := call.batch()
	w := b.sweep
	w.running--
	switch _, reason := wire.Peek(reply); {
	case len(reply) == 0:
		w.untrimmed = true
	case reason == wire.ReasonMoved && x.isLitter(wire.PartitionOf(b.request)):
		w.untrimmed = true
	case reason == wire.ReasonMoved:
		w.foreign, w.ranges = w.foreign.Earlier(b.first), x.overlay.Meta.Ranges
	default:
		w.kept = append(w.kept, b)
	}
}

// trimIndex logs how far the sweep has come. No batch may be running.
func (x *callExecution) trimIndex(w *sweep) {
	// Deferred changes have left the overlay, and have no timers yet. Nor have the rows of an incoming piece.
	if !w.untrimmed || x.overlay.Meta.Moves.In != nil || x.now.Mono-w.trimmedAt < sweptEvery || x.latches.deferred > 0 {
		return
	}
	before := x.timing.due.Earlier(w.cursor.At).Earlier(w.rewind).Earlier(w.foreign).Earlier(x.rows.NextDeadline()).Earlier(x.overlay.FirstDeadline())
	for _, b := range w.kept {
		before = before.Earlier(b.first)
	}
	w.untrimmed, w.trimmedAt = false, x.now.Mono
	x.logAs(&record.Swept{Before: before}, 0)
}

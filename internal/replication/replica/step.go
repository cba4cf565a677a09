package replica

import (
	"time"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/replication/front"
	"example.com/catena/internal/storage/store"
)

// These are bytes of entries, calls or answers. A KiB is up to 10 µs of work.
const (
	// stepBudget is about how much one step applies and reads, before other replicas run.
	stepBudget = 32 << 10
	// A member whose state no call waits for applies once it is this far
	// behind, or at the next tick. That is too little to slow its chain.
	maxLag = minShare * 3 / 4
)

// stepping is what a step knows of itself.
type stepping struct {
	// wall and now are when it began, or began its last entry.
	wall time.Time
	now  time.Duration
	// budget is what it may still spend. Work of any size passes while some is left.
	budget int
	// more says that it has left work for which no event will come, and leftEntries that some of that is to apply.
	more, leftEntries bool
	// applying says that an earlier step has left entries to it, or that no entry is to wait any longer.
	applying bool
	// source is the buffer of the message or proposal that the chain is being given.
	source *buffer.Buffer
	// counted is the replica's part in the calls that set the pace of the rounds.
	counted int
	// awaited is the share of its recent calls for which a caller waits.
	awaited float64
}

// run is the replica's task. What a step leaves comes after the round's writes to streams.
func (r *replica) run(now time.Time) {
	if r.step(now, r.set.Sizes.Step) {
		r.inbox.task.WakeLast()
	}
	weight := int(float64(r.callsInProgress()) * (rounds.CallWeight - r.awaited*(rounds.CallWeight-rounds.AwaitedCallWeight)))
	r.set.Scheduler.AddCalls(weight - r.counted)
	r.counted = weight
}

// noteAwaited takes a new call.
func (r *replica) noteAwaited(call *store.Call) {
	const part = 1.0 / 16
	// A share that only decayed would become a subnormal number, with which processors are slow.
	r.awaited = max(r.awaited*(1-part), 1e-6)
	if wire.IsAwaited(call.Deadline - call.Arrived) {
		r.awaited += part
	}
}

// callsInProgress leaves out calls that are stuck. They gain nothing from the
// clock, which would keep an idle node busy for as long as the chain cannot be repaired.
func (r *replica) callsInProgress() (calls int) {
	if w := &r.writes; len(w.proposed) > 0 && r.now-w.proposed[0].began < front.MaxQueueDelay {
		calls += w.calls
	}
	if rs := &r.reads; r.now-rs.began < front.MaxQueueDelay {
		calls += len(rs.confirming)
	}
	return calls
}

// step takes all events that have come, and moves everything on as far as the budget allows.
// It executes at most one batch of writes. It reports whether it has left work.
func (r *replica) step(now time.Time, budget int) (more bool) {
	r.advanceClock(now)
	r.budget, r.more, r.leftEntries = budget, false, false
	r.inbox.take(&r.batch)
	for _, task := range r.batch.tasks {
		task()
	}
	r.applying = r.applying || r.batch.unusual()
	if r.chain != nil && !r.erase {
		r.catchUp.earn(r.batch.bytes)
		r.receive()
		if r.batch.tick {
			r.tick()
		}
		if r.advance(); r.batch.tick && !r.erase {
			r.reportAccess()
		}
	}
	if r.batch.tick {
		r.noteProgress()
	}
	r.applying = r.leftEntries && (r.applying || !r.mayLag())
	if more = r.more || r.applying; !more {
		r.catchUp.finish()
	}
	r.noteReplay(r.serving() && r.chain.Replaying() && r.progress.idleTicks.Load() < stuckAfter)
	r.endStep()
	return more
}

// advanceClock never goes back, although a step's time may have been read before the last step ended.
func (r *replica) advanceClock(now time.Time) {
	if !now.Before(r.wall) {
		r.wall, r.now = now, now.Sub(r.set.started)
	}
}

func (r *replica) advance() {
	r.takeLosses()
	if r.store != nil && (r.inbox.storeNews.Swap(false) || r.batch.unusual() || r.flushDue()) {
		r.pollStore()
	}
	if r.forward(); !r.serving() {
		return
	}
	r.redoSwitches()
	r.redoFeed()
	if r.reads.serve(r); r.propose() {
		r.forward()
	}
	if ended, logNear := r.log.DraftEnded(); ended {
		r.store.FlushIfNear(logNear)
	}
}

// forward has the chain act on what it has heard, and answers what has committed.
func (r *replica) forward() {
	if synced := r.log.Synced(); synced > r.synced && r.synced < chain.Ticket(r.lastTicket.Load()) {
		r.synced = synced
		r.chain.Synced(synced)
	}
	r.chain.Flush()
	r.noteUnapplied()
	r.answerCommitted()
	r.releasePayloads()
}

// mayApply charges an entry to the budget, or notes that it was left. Unless a read
// waits for it, that is for a later step, so that this one's messages and answers go first.
func (r *replica) mayApply(size int) bool {
	if r.budget <= 0 || !r.applying && len(r.reads.confirming) == 0 {
		r.leftEntries = true
		return false
	}
	r.budget -= size
	return true
}

func (r *replica) mayLag() bool {
	_, unapplied := r.chain.Uncommitted()
	return r.chain.Serving() && !r.chain.IsHead() && !r.chain.Replaying() && len(r.reads.confirming) == 0 && unapplied < r.set.Sizes.Lag
}

// keptPayload holds the buffer of an entry. The log needs
// it until its ticket is synced, and the chain until it has let go of the entry.
type keptPayload struct {
	buffer *buffer.Buffer
	seq    cluster.Seq
	ticket chain.Ticket
}

func (r *replica) keepPayload(seq cluster.Seq, t chain.Ticket) {
	if r.source != nil {
		r.kept.PushBack(keptPayload{r.source.Retain(), seq, t})
	}
}

func (r *replica) releasePayloads() {
	for r.kept.Len() > 0 && r.kept.At(0).ticket <= r.synced && !r.chain.Keeps(r.kept.At(0).seq) {
		r.kept.PopFront().buffer.Release()
	}
}

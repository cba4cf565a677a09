package replica

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/replication/front"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store"
)

const (
	// An entry costs the same messages and syncs whatever its size. So only
	// eagerEntries may be in flight however small they are; a further one must
	// be worth fullBatch bytes of requests, or those of front.LongestGather.
	eagerEntries = 16
	fullBatch    = 32 << 10
	// maxBatch bounds the time for which one entry keeps a replica busy.
	maxBatch = 128 << 10
	// Calls take several times their size once they are parked or executed, so a batch is a part of a share.
	batchesInShare = minShare / fullBatch
	// Only heads have an overlay, so it may take more than one share.
	overlayShares = 2
)

// writes is the head's pipeline: queued, ready to run, and proposed.
type writes struct {
	queue    front.Queue
	bulk     bulkWrites
	ready    lineup
	proposed []proposal
	spare    []front.Answers
	// executed gathers the answers of the entry being made, through addAnswer, which is bound once.
	executed  front.Answers
	addAnswer func(*store.Call, []byte)
	// answerBytes is the size of the answers in proposed. Replays and conflicts add to
	// it, but not to their entry.
	answerBytes int
	// calls counts those answers.
	calls int
	// executing says that the store may hold uncommitted changes.
	executing bool
	// pauses counts those who keep calls in the queue.
	pauses int
	// filled counts the entries with a payload that this replica has proposed.
	filled uint64
	// openAt is the last step in which the head could run calls.
	openAt time.Duration
	// timelessAt is the first in which it lacked the cluster's time.
	timelessAt time.Duration
	// ticked asks the store to expire request IDs and keys, even if no call is waiting.
	ticked bool
	// heard has the messages of other heads that the store has yet to get, and heardBytes their size.
	heard      [][]byte
	heardBytes int
	posting    transport.Encoder[envelope]
	moves      moves
	// audited is the last line of the audit.
	audited adminCalls
}

// proposal is an entry's answers. Even a replay or a conflict waits here,
// since it may rest on an entry that has not committed.
type proposal struct {
	at      cluster.Position
	began   time.Duration
	answers front.Answers
	letters cross.Outbox
	moves   []move.Letter
	// relayed says that the tail has sent the answers in the entry's parcel.
	relayed bool
	// then is set by proposeRecord.
	then func(error)
}

// propose makes one entry of waiting calls, and reports whether it has.
func (r *replica) propose() bool {
	w := &r.writes
	if !r.chain.Leading() || w.pauses > 0 || !r.store.MayExecute() || r.awaitsTime() {
		return false
	}
	r.set.beginAppend(largestAppend)
	defer r.set.endAppend(largestAppend)
	_, bytes := r.chain.Uncommitted()
	shortage, window := r.headLimits()
	if bytes-r.chain.Oversize(window) >= window || max(w.answerBytes, r.store.OverlaySize()/overlayShares) >= r.set.share() || r.leases.stuckWithoutRoom(r) {
		return false
	}
	w.openAt = r.now
	anySize := bytes < window
	if anySize && r.proposeMove(shortage) {
		return true
	}
	r.takeWrites(anySize)
	calls := w.ready.next(r, math.MaxInt)
	if len(calls) == 0 && !w.ticked && !r.store.Sweeping() && !r.crossing() {
		r.earnForBulk(0)
		w.ready.buffers.Release()
		return false
	}
	w.ticked = false

	if n := len(w.spare); n > 0 {
		w.executed, w.spare = w.spare[n-1], w.spare[:n-1]
	}
	now := r.beginEntry(shortage)
	now.Heard, now.WaitingRoom = w.heard, waitingShares*r.set.share()
	entry, used := r.store.Execute(calls, now, w.addAnswer)
	r.dropHeard()
	r.post(entry.Mail.Now)
	p := proposal{answers: w.executed, letters: entry.Mail.Committed, moves: entry.Letters}
	w.executed = front.Answers{}
	r.earnForBulk(used)
	w.ready.ran(r, used)
	w.ready.postpone(r)
	if entry.Made() {
		r.logProposal(entry, p)
		r.leases.endEntry(entry.Seq)
	} else {
		w.spare = append(w.spare, p.answers)
	}
	if w.ready.backlog() > 0 && used > 0 || w.queue.Await(leastBatch(len(w.proposed))) > 0 || r.store.Sweeping() || r.crossing() {
		r.more = true
	}
	return entry.Made()
}

// beginEntry returns what the store needs to make a leading head's next entry.
func (r *replica) beginEntry(shortage store.Shortage) store.Now {
	r.writes.executing = true
	// The step may have begun before its calls were sent, and lifetimes and commits' times must not count from then.
	r.advanceClock(r.set.Scheduler.Now())
	now := store.Now{
		At: r.chain.Next(), Issuer: r.chain.Issuer(), LostIn: r.chain.LostIn(), Level: r.level, Shortage: shortage,
		Wall: fault.Wall(r.wall), Mono: r.now, Window: r.set.settings.Load().IDWindow,
	}
	if doubt := r.set.ClockDoubt; doubt != nil {
		now.Doubt = doubt(r.wall)
	}
	if lag := r.set.ClockLag; lag != nil {
		now.Lag = lag(r.wall)
	}
	if lead := r.set.ClockLead; lead != nil {
		now.Lead = lead(r.wall)
	}
	if clusterTime := r.set.ClusterTime; clusterTime != nil {
		now.Stamp = r.set.stamp(clusterTime(r.wall))
	}
	return now
}

// awaitsTime reports whether an entry would enter the feed with a time that may be long past, or its calls see keys that are due.
func (r *replica) awaitsTime() bool {
	if r.set.ClusterTime == nil || !r.set.ClusterTime(r.wall).IsZero() {
		return false
	}
	// Keys may be late while the service is lost, and a healthy chain must carry on.
	const patienceForKeys = 2 * time.Second
	r.writes.timelessAt = cmp.Or(r.writes.timelessAt, r.now)
	return r.store.HasFeed() || r.now-r.writes.timelessAt < patienceForKeys && r.seeTime()
}

// seeTime is store.Shard.SeeTime with the best clock that the node has.
func (r *replica) seeTime() (due bool) {
	return r.set.ClusterTime != nil && r.store.SeeTime(cmp.Or(r.set.ClusterTime(r.wall), fault.Wall(r.wall)))
}

// logProposal is the only way into the log. p has what waits for the entry.
func (r *replica) logProposal(entry store.Proposal, p proposal) {
	if next := r.chain.Next(); next != entry.Position {
		panic(fmt.Sprintf("replica: entry %v of shard %d would be logged as %v", entry.Position, r.shard, next))
	}
	r.source = entry.Buffer
	p.at, p.began = r.chain.Propose(entry.Payload), r.now
	r.source.Release()
	r.source = nil
	w := &r.writes
	if len(entry.Payload) > 0 {
		w.filled++
	}
	w.proposed = append(w.proposed, p)
	r.sendParcel(&w.proposed[len(w.proposed)-1])
	w.answerBytes += p.answers.Bytes()
	w.calls += p.answers.Calls()
}

// answerWrite keeps a write's answer for its entry, and the memory that it has reserved until that is applied.
func (r *replica) answerWrite(call *store.Call, reply []byte) {
	if lease := call.Lease(); lease != nil {
		r.leases.executed += lease.Held()
		r.leases.moved.Take(lease)
	}
	r.audit(call, reply)
	if oldest := &r.writes.executed.Oldest; oldest.Client == nil || call.Arrived < oldest.Arrived {
		oldest.Take(call, reply)
	}
	r.writes.executed.Add(call, reply)
}

// leastBatch is the bytes of calls that are worth an entry beside those in flight.
func leastBatch(inFlight int) int {
	if inFlight < eagerEntries {
		return 1
	}
	return fullBatch
}

// takeWrites moves writes from the queues to the lineup.
func (r *replica) takeWrites(bulkToo bool) {
	w, l := &r.writes, &r.writes.ready
	most, had := l.intake(r), len(l.arrived)
	if most == 0 {
		return
	}
	least := 1
	if l.backlog() == 0 {
		least = leastBatch(len(w.proposed))
	}
	if queued := w.queue.Await(least); queued > 0 {
		// More than a batch is a backlog already, and another partition's call may be at its end.
		if queued > most {
			most = sortedBatches * r.set.batch()
		}
		l.arrived = r.takeCalls(l.arrived, &l.buffers, &w.queue, least, most)
		r.set.smallWriteAt.Store(int64(r.now))
		r.set.smallWrites.Add(int64(len(l.arrived) - had))
	}
	if bulkToo {
		w.bulk.take(r)
	}
	if r.meter.count(&r.meter.writes, l.arrived[had:]); most > r.set.batch() {
		l.postpone(r)
	}
}

// answerCommitted does not wait until the entries are applied, since a read does.
// Within one epoch, a sequence number can only mean the entry that was proposed here.
func (r *replica) answerCommitted() {
	w := &r.writes
	if len(w.proposed) == 0 || !r.chain.IsHead() {
		return
	}
	for now := r.chain.Progress(); len(w.proposed) > 0; {
		p := &w.proposed[0]
		if p.then != nil || p.at.Epoch != now.Epoch || p.at.Seq > now.Commit {
			return
		}
		r.committed(p.at)
	}
}

// committed answers the calls of the entry at, if this replica proposed it.
func (r *replica) committed(at cluster.Position) {
	w := &r.writes
	if len(w.proposed) == 0 || w.proposed[0].at != at {
		return
	}
	if then := w.proposed[0].then; then != nil {
		then(nil)
	} else {
		w.answerBytes -= w.proposed[0].answers.Bytes()
		w.calls -= w.proposed[0].answers.Calls()
		r.noteEntry(&w.proposed[0])
		if !w.proposed[0].relayed {
			w.proposed[0].answers.Reclaim()
		}
		w.proposed[0].answers.Send(r.shard)
		r.post(w.proposed[0].letters.Open())
		r.postMoves(w.proposed[0].moves)
		r.set.commitTimes.Observe((r.now - w.proposed[0].began).Seconds())
		w.spare = append(w.spare, w.proposed[0].answers)
	}
	w.proposed = slices.Delete(w.proposed, 0, 1)
}

// stepDown answers every write of a replica that is not the head. What it
// proposed may still commit under another head, so that outcome is unknown.
func (r *replica) stepDown() {
	w := &r.writes
	if w.executing {
		w.executing = false
		w.ready.arrived = append(w.ready.arrived, r.store.DropUncommitted()...)
	}
	r.dropHeard()
	w.moves = moves{}
	for i := range w.proposed {
		if then := w.proposed[i].then; then != nil {
			then(errDeposed)
		}
		w.proposed[i].answers.Oldest.Status = wire.Unknown
		r.noteEntry(&w.proposed[i])
		w.proposed[i].answers.SendInstead(r.shard, front.Unknown)
	}
	w.proposed, w.answerBytes, w.calls = nil, 0, 0
	l := &w.ready
	l.arrived = r.takeCalls(l.arrived, &l.buffers, &w.queue, 1, math.MaxInt)
	l.arrived = r.takeCalls(l.arrived, &l.buffers, &w.bulk.queue, 1, math.MaxInt)
	l.dismissAll(r, front.WrongNode)
}

package replica

import (
	"math"
	"slices"
	"time"

	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/replication/front"
	"example.com/catena/internal/storage/store"
)

const (
	// readGroup is how many reads are answered between two looks at the budget. The store fetches their rows together.
	readGroup = 64
	// readCost is what a read is charged beside its answer.
	readCost = 64
	// mostRounds of confirmations may be under way. One takes two or three of the nodes' rounds, and each of those may bring reads.
	mostRounds = 4
)

// reads holds the calls that wait for confirmations. Those for which no round can start stay queued, and share the next.
type reads struct {
	queue      front.Queue
	confirming []store.Call
	// rounds are under way, the oldest first.
	rounds []readRound
	// began is when the wait for the oldest did.
	began time.Duration
	// buffers are those of confirming.
	buffers buffer.Retained
	// ready have been confirmed, and may since have waited for the disk or for a
	// step. Any later committed state is as good an answer, so they need no second round.
	ready lineup
	// answer is answerRead, bound once.
	answer func(*store.Call, []byte)
	// earliest is the first arrival among the reads that this step has answered.
	earliest time.Duration
	// consumers wait for confirmations too.
	consumers []confirmation
}

// readRound is one round's part of confirming and of buffers.
type readRound struct {
	number                chain.ReadRound
	calls, buffers, bytes int
	began                 time.Duration
}

// serve answers confirmed reads, at least one group of them, and starts the next round.
func (rs *reads) serve(r *replica) {
	l := &rs.ready
	if r.answerConsumers(); r.lacksCessions() {
		// A long read that has begun can keep the store from flushing, and so from applying what is lacking.
		l.dismissAll(r, front.Overloaded)
		return
	}
	for rs.due(r) {
		due := rs.rounds[0]
		for i := range due.calls {
			rs.confirming[i].Confirming = r.now - due.began
		}
		l.arrived, l.buffers = append(l.arrived, rs.confirming[:due.calls]...), append(l.buffers, rs.buffers[:due.buffers]...)
		rs.confirming, rs.buffers = slices.Delete(rs.confirming, 0, due.calls), slices.Delete(rs.buffers, 0, due.buffers)
		rs.rounds, rs.began = slices.Delete(rs.rounds, 0, 1), r.now
	}
	if l.backlog() > 0 {
		r.budget = min(r.budget, readsTurn)
	}
	rs.earliest = math.MaxInt64
	for first := true; len(l.arrived)+l.backlog() > 0 && (first || r.budget > 0); first = false {
		calls := l.next(r, readGroup)
		if len(calls) == 0 {
			break
		}
		l.ran(r, r.answerReads(calls))
	}
	if rs.earliest != math.MaxInt64 {
		r.set.readTimes.Observe(max(r.now-rs.earliest, 0).Seconds())
	}
	r.more = r.more || len(l.arrived) > 0
	if l.postpone(r); len(rs.rounds) < mostRounds {
		rs.confirm(r)
	}
	// A chain of one member confirms with no message that would wake us.
	r.more = r.more || rs.due(r)
}

// answerReads runs groups of the calls while the budget lasts, and returns how many it used.
func (r *replica) answerReads(calls []store.Call) (used int) {
	r.seeTime()
	for used < len(calls) && (used == 0 || r.budget > 0) {
		group := calls[used:min(used+readGroup, len(calls))]
		switch i := slices.IndexFunc(group, wouldGoUnread); {
		case i == 0:
			r.dismiss(&group[0], front.Overloaded)
			used++
			continue
		case i > 0:
			group = group[:i]
		}
		n, work := r.store.Read(group, r.reads.answer)
		used, r.budget = used+n, r.budget-work
	}
	return used
}

// wouldGoUnread spares a call that has come far. A sound client is behind for moments, and in one of them each long call would lose all its work.
func wouldGoUnread(call store.Call) bool {
	c := front.ClientOf(&call)
	return c.Behind() && !call.Slow() || c.Gone()
}

// confirm starts a round for the queued reads. All rounds together take in no more than one may.
func (rs *reads) confirm(r *replica) {
	most := rs.ready.intake(r)
	for _, earlier := range rs.rounds {
		most -= earlier.bytes
	}
	if most <= 0 || rs.queue.Await(1) == 0 {
		return
	}
	calls, buffers := len(rs.confirming), len(rs.buffers)
	if rs.confirming = r.takeCalls(rs.confirming, &rs.buffers, &rs.queue, 1, most); len(rs.confirming) == calls {
		unused := rs.buffers[buffers:]
		unused.Release()
		rs.buffers = rs.buffers[:buffers]
		return
	}
	round := readRound{number: r.chain.Confirm(), calls: len(rs.confirming) - calls, buffers: len(rs.buffers) - buffers, began: r.now}
	round.bytes = requestBytes(rs.confirming[calls:])
	if rs.rounds = append(rs.rounds, round); len(rs.rounds) == 1 {
		rs.began = r.now
	}
	r.meter.count(&r.meter.reads, rs.confirming[calls:])
	r.chain.Flush()
}

// due reports whether a round of confirmations has ended.
func (rs *reads) due(r *replica) bool {
	return len(rs.rounds) > 0 && r.chain.Confirmed() >= rs.rounds[0].number
}

var longAnswer = (&wire.Outcome{Status: wire.Retryable, Reason: wire.ReasonLongAnswer}).Append(nil)

func (r *replica) answerRead(call *store.Call, reply []byte) {
	r.budget -= readCost + len(reply)
	c := front.ClientOf(call)
	if wouldGoUnread(*call) {
		reply = front.Overloaded
		r.set.Front.TurnedAway.Count(reply, 1)
	} else if c.WantsElsewhere(len(reply)) {
		reply = longAnswer
	}
	r.reads.earliest = min(r.reads.earliest, call.Arrived)
	r.noteAnswer(call, reply)
	if len(reply) >= wire.Large {
		c.AnswerLarge(r.shard, call, reply)
		return
	}
	if r.immediate.Add(call, reply); r.immediate.Bytes() > wire.Large {
		r.immediate.Send(r.shard)
	}
}

// refuse is for a replica that is not a full member.
func (rs *reads) refuse(r *replica) {
	r.answerConsumers()
	rs.ready.dismissAll(r, front.WrongNode)
	rs.confirming = r.refuse(r.takeCalls(rs.confirming, &rs.buffers, &rs.queue, 1, math.MaxInt), front.WrongNode)
	rs.rounds = rs.rounds[:0]
	rs.buffers.Release()
}

package replica

import (
	"math"
	"slices"
	"time"

	"example.com/catena/internal/base/buffer"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/storage/store"
)

const (
	// readGroup is how many reads are answered between two looks at the budget. The store fetches their rows together.
	readGroup = 64
	// readCost is what a read is charged beside its answer.
	readCost = 64
)

// reads holds the calls that wait for one round of confirmations. Those that
// arrive meanwhile stay queued, and share the next round.
type reads struct {
	queue      queue
	confirming []store.Call
	round      chain.ReadRound
	began      time.Duration // of the round
	// ready have been confirmed, and may since have waited for the disk or for a
	// step. Any later committed state is as good an answer, so they need no second round.
	ready []store.Call
	// buffers are those of both lists.
	buffers buffer.Holds
}

// serveReads answers confirmed reads, at least one group of them. Once all are answered, it starts a round for the queued ones.
func (r *replica) serveReads() {
	rs := &r.reads
	if r.readsDue() {
		rs.ready = append(rs.ready, rs.confirming...)
		clear(rs.confirming)
		rs.confirming = rs.confirming[:0]
	}
	done := 0
	for done < len(rs.ready) && (done == 0 || r.budget > 0) {
		group := rs.ready[done:min(done+readGroup, len(rs.ready))]
		r.store.Read(group, r.answerRead)
		done += len(group)
	}
	if rs.ready = slices.Delete(rs.ready, 0, done); len(rs.ready) == 0 && len(rs.confirming) == 0 {
		rs.buffers.Release()
		r.confirmReads()
	}
	// A chain of one member confirms with no message that would wake us.
	r.more = r.more || len(rs.ready) > 0 || r.readsDue()
}

// confirmReads starts a round for the queued reads.
func (r *replica) confirmReads() {
	rs := &r.reads
	if rs.queue.await(1) == 0 || r.waitingForDisk() {
		return
	}
	if rs.confirming = r.takeCalls(rs.confirming, &rs.buffers, &rs.queue, 1, r.set.batch()); len(rs.confirming) > 0 {
		rs.round, rs.began = r.chain.Confirm(), r.now
		r.meter.reads.Add(uint64(len(rs.confirming)))
		r.chain.Flush()
	}
}

// readsDue reports whether a round of confirmations has ended.
func (r *replica) readsDue() bool {
	return len(r.reads.confirming) > 0 && r.chain.Confirmed() >= r.reads.round
}

func (r *replica) answerRead(call *store.Call, reply []byte) {
	r.budget -= readCost + len(reply)
	if call.Origin.(*client).sender.Backlog() > clientBacklog {
		reply = overloaded
		r.set.turnedAway.count(reply, 1)
	}
	if r.immediate.add(call, reply); len(r.immediate.encoded) > answerFrame {
		r.immediate.send(r.shard)
	}
}

// refuseReads turns away every read of a replica that is not a full member.
func (r *replica) refuseReads() {
	rs := &r.reads
	rs.ready = r.refuse(rs.ready, wrongNode)
	rs.confirming = r.refuse(r.takeCalls(rs.confirming, &rs.buffers, &rs.queue, 1, math.MaxInt), wrongNode)
	rs.buffers.Release()
}

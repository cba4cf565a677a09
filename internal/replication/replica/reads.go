package replica

import (
	"math"

	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/storage/store"
)

// reads holds the calls that wait for one round of confirmations. Those that
// arrive meanwhile stay queued, and share the next round.
type reads struct {
	queue      queue
	confirming []store.Call
	round      chain.ReadRound
	// warmed were confirmed and then waited for the disk. Any later committed
	// state is as good an answer, so they need no second round.
	warmed []store.Call
}

// serveReads answers the confirmed reads, and starts a round for the queued ones.
func (r *replica) serveReads() {
	rs := &r.reads
	rs.warmed = r.read(rs.warmed)
	if r.readsDue() {
		rs.confirming = r.read(rs.confirming)
	}
	// A chain of one member confirms with no message that would wake us.
	if r.confirmReads(); r.readsDue() {
		r.inbox.wake()
	}
}

// confirmReads starts a round for the queued reads, unless one is under way.
func (r *replica) confirmReads() {
	rs := &r.reads
	if len(rs.confirming) > 0 || rs.queue.await(1) == 0 || r.waitingForDisk() {
		return
	}
	if rs.confirming = r.takeCalls(rs.confirming, &rs.queue, 1, r.set.batch()); len(rs.confirming) > 0 {
		rs.round = r.chain.Confirm()
		r.meter.reads.Add(uint64(len(rs.confirming)))
		r.chain.Flush()
	}
}

// readsDue reports whether a round of confirmations has ended.
func (r *replica) readsDue() bool {
	return len(r.reads.confirming) > 0 && r.chain.Confirmed() >= r.reads.round
}

// read answers calls from the applied state, and returns the emptied slice.
func (r *replica) read(calls []store.Call) []store.Call {
	if len(calls) == 0 {
		return calls
	}
	r.store.Read(calls, func(call *store.Call, reply []byte) {
		if call.Origin.(*client).sender.Backlog() > clientBacklog {
			reply = overloaded
			r.set.turnedAway.count(reply, 1)
		}
		if r.immediate.add(call, reply); len(r.immediate.encoded) > answerFrame {
			r.immediate.send(nil, r.shard)
		}
	})
	clear(calls)
	return calls[:0]
}

// refuseReads turns away every read of a replica that is not a full member.
func (r *replica) refuseReads() {
	rs := &r.reads
	rs.warmed = r.refuse(rs.warmed, wrongNode)
	rs.confirming = r.refuse(r.takeCalls(rs.confirming, &rs.queue, 1, math.MaxInt), wrongNode)
}

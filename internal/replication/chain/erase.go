package chain

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// An order to erase a copy rests on the full copies that the service knew of, and may arrive long after
// they are gone. So the replica asks them itself, and goes on only with an answer to a question that followed the order.

// erasure is the progress of the order that stands.
type erasure struct {
	// round names the question. It is zero without an order, and new if one is taken back and given again.
	round ReadRound
	// pause counts the ticks until the question is repeated.
	pause    int
	answered bool
}

// orderedToErase reports whether the service wants this run to erase its copy.
// Configure has already refused an order from before an epoch seen here.
func (r *Replica) orderedToErase() bool {
	if r.isMember() || r.config == nil {
		return false
	}
	mustKeep := r.alarm != "" || r.config.Asks(r.self.Node)
	return slices.Contains(r.config.Drop, r.self) && !mustKeep || slices.Contains(r.config.Discard, r.self)
}

// followErasure takes the next step for such an order.
func (r *Replica) followErasure() {
	switch e := &r.erasure; {
	case !r.orderedToErase() || r.snapshot.state == installing:
		*e = erasure{}
	case e.answered:
		r.discardSnapshot()
		r.erased = true
		r.host.Erase()
	case e.pause == 0:
		if e.pause = retryTicks; e.round == 0 {
			r.reads.started++
			e.round = r.reads.started
		}
		for _, holder := range r.fullCopies() {
			m := r.message(KindQuery)
			m.Round = e.round
			r.host.Send(holder, m)
		}
	}
}

// fullCopies returns the runs that should have all of the shard's history.
func (r *Replica) fullCopies() (holders []cluster.Peer) {
	if recovery := r.config.Recovery; recovery != nil && recovery.Assembly != nil {
		holders = append(holders, recovery.Assembly.Assembler)
	}
	for _, m := range r.config.FullMembers() {
		holders = append(holders, m.Peer)
	}
	return holders
}

// receiveAboutErasure reports whether m, which is of this epoch, is such a question or its answer.
func (r *Replica) receiveAboutErasure(from cluster.Peer, m *Message) bool {
	switch {
	case m.Kind == KindQuery && (slices.Contains(r.config.Drop, from) || slices.Contains(r.config.Discard, from)):
		if r.Serving() || r.assembled() {
			answer := r.message(KindAck)
			answer.Round = m.Round
			r.host.Send(from, answer)
		}
	case m.Kind == KindAck && m.Round != 0 && m.Round == r.erasure.round && slices.Contains(r.fullCopies(), from):
		r.erasure.answered = true
	default:
		return false
	}
	return true
}

package chain

import "example.com/catena/internal/base/protocol/cluster"

// mark is what a member says of itself and all the members before it.
type mark struct {
	// durable is the lowest of their synced positions.
	durable cluster.Seq
	// floor is the lowest of their absorbed positions.
	floor cluster.Seq
}

func (k *mark) raise(m *Message) { *k = mark{max(k.durable, m.Mark), max(k.floor, m.Floor)} }

// raiseCommit learns that seq, in the history of the current table, is committed.
func (r *Replica) raiseCommit(seq cluster.Seq) {
	if seq <= r.commit {
		return
	}
	if seq > r.last && r.role == cluster.Full {
		// Only failures beyond the contract leave a full member with a gap.
		r.Damaged()
	}
	r.commit = seq
	r.extend()
}

// advanceMark works out this member's mark, and at the tail the commit point.
// It reports whether that has moved.
func (r *Replica) advanceMark() bool {
	if !r.hasTable() {
		return false
	}
	durable := min(r.up.mark.durable, r.log.durable.runEnd(r.commit))
	switch {
	case r.role != cluster.Full:
	case r.damaged && !r.isOpen():
		// The service has not heard of the damage, and may be counting on this
		// copy alone. While the epoch is not open, it can still go back on that.
		durable = 0
	case !r.damaged && r.behind():
		// This slows the head to the database's pace, but never delays an opening.
		durable = min(durable, r.opening)
	}
	r.own.durable = max(r.own.durable, durable)
	if !r.damaged {
		r.own.floor = min(r.up.mark.floor, r.log.absorbed.Seq)
	}
	end := r.endMark()
	if !r.isTail() || !r.mayCommit || end.durable < r.opening || end.durable <= r.commit {
		return false
	}
	r.floor = end.floor
	r.raiseCommit(end.durable)
	r.host.Committed(cluster.Position{Epoch: r.config.Epoch, Seq: r.commit})
	return true
}

// endMark is the mark of the chain's last member, as far as the tail knows.
func (e *epochState) endMark() mark {
	if e.isLast() {
		return e.own
	}
	return e.returned
}

func (e *epochState) wantsOpen() bool {
	return e.isMember() && e.isTail() && e.hasTable() && e.endMark().durable >= e.opening
}

// sendReturn hands the last joiner's mark back to the tail.
func (r *Replica) sendReturn() {
	if !r.isLast() || r.isTail() || !r.hasTable() || r.own.durable < r.opening {
		return
	}
	if r.returnDue || r.own.durable > r.returnSent {
		r.returnDue, r.returnSent = false, r.own.durable
		m := r.message(KindReturn)
		m.Mark, m.Floor = r.own.durable, r.own.floor
		r.send(r.tail, m)
	}
}

func (r *Replica) sendAcksAndQueries() {
	committed := r.isTail() && r.isOpen() && r.commit > r.ackSent
	if committed {
		r.ackSent = r.commit
	}
	for i := range r.members {
		other := &r.members[i]
		if i == r.index {
			continue
		}
		if other.ackDue || committed {
			m := r.message(KindAck)
			m.Round, m.Commit, m.Floor = other.round, r.commit, r.floor
			m.Unhurried = !other.ackDue && i > 0 && i < r.tail
			r.send(i, m)
		}
		if other.queryDue {
			m := r.message(KindQuery)
			if m.Round = r.confirmations.asked; i == r.index+1 {
				m.Round = max(m.Round, r.down.resentBy)
			}
			r.send(i, m)
		}
		other.ackDue, other.queryDue = false, false
	}
}

func (r *Replica) receiveAck(sender int, m *Message) {
	if sender == r.tail {
		r.raiseCommit(m.Commit)
		r.floor = max(r.floor, m.Floor)
	}
	r.countConfirmation(sender, m.Round)
}

// repeatWrites makes up for any lost table, entry, mark or commit point.
func (e *epochState) repeatWrites() {
	if !e.hasTable() {
		e.up.lacking = true
		return
	}
	e.down.due, e.returnDue = true, true
	e.members[e.tail].queryDue = true
}

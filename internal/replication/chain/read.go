package chain

import "example.com/catena/internal/base/protocol/cluster"

// ReadRound numbers a replica's rounds of confirmation. One round serves all
// the reads that arrived before it started.
type ReadRound uint64

// reads outlives epochs, so that a waiting read is simply confirmed again.
type reads struct{ wanted, started, confirmed ReadRound }

// confirmations are this epoch's rounds. Several may be under way. A member that confirms
// one does so after all earlier ones began, so its word counts for those too.
type confirmations struct {
	// asked is the newest round, or zero before the first.
	asked ReadRound
	// agreed is the newest that every member has confirmed. applying is the one whose
	// commit point the replica waits to apply: if that were always the newest, it might never get there.
	agreed, applying round
}

// round has the commit point at the time when every member had confirmed it.
type round struct {
	number ReadRound
	commit cluster.Seq
}

// Serving reports whether this replica takes reads: it is a full member of the
// current configuration, with a sound database.
func (r *Replica) Serving() bool { return r.role == cluster.Full && !r.damaged }

// Confirm returns the round that a read arriving now must wait for.
func (r *Replica) Confirm() ReadRound {
	r.reads.wanted = r.reads.started + 1
	return r.reads.wanted
}

// Confirmed returns the highest round whose reads may be answered from the
// applied state, provided that the replica is still Serving.
func (r *Replica) Confirmed() ReadRound { return r.reads.confirmed }

func (r *Replica) advanceReads() {
	if r.reads.confirmed >= r.reads.wanted || !r.Serving() || !r.isOpen() {
		return
	}
	c := &r.confirmations
	if c.asked < r.reads.wanted {
		r.startRound()
		r.countConfirmation(r.index, c.asked)
	}
	for r.applied.Seq >= c.applying.commit {
		if r.reads.confirmed = max(r.reads.confirmed, c.applying.number); c.applying == c.agreed {
			return
		}
		c.applying = c.agreed
	}
}

func (r *Replica) startRound() {
	r.reads.started++
	r.confirmations.asked = r.reads.started
	r.repeatQueries()
}

func (e *epochState) repeatQueries() {
	for i := range e.members {
		if e.members[i].confirmed < e.confirmations.asked {
			e.members[i].queryDue = true
		}
	}
}

func (e *epochState) receiveQuery(sender int, m *Message) {
	other := &e.members[sender]
	other.round, other.ackDue = max(other.round, m.Round), true
}

func (r *Replica) countConfirmation(sender int, number ReadRound) {
	r.members[sender].confirmed = max(r.members[sender].confirmed, number)
	for i := range r.members {
		number = min(number, r.members[i].confirmed)
	}
	if c := &r.confirmations; number > c.agreed.number {
		c.agreed = round{number, r.commit}
	}
}

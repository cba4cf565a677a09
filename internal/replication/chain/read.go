package chain

import "example.com/catena/internal/base/cluster"

// ReadRound numbers a replica's rounds of confirmation. One round serves all
// the reads that arrived before it started.
type ReadRound uint64

// reads outlives epochs, so that a waiting read is simply confirmed again.
type reads struct{ wanted, started, confirmed ReadRound }

// round is the newest round of this epoch.
type round struct {
	// number is zero before the first.
	number ReadRound
	// awaited counts the members that have yet to confirm.
	awaited int
	// commit is the commit point once they all had.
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
	r.finishRound()
	if r.round.number <= r.reads.confirmed && r.reads.confirmed < r.reads.wanted {
		r.startRound()
		r.finishRound()
	}
}

func (r *Replica) startRound() {
	r.reads.started++
	r.round = round{number: r.reads.started, awaited: len(r.members) - 1, commit: r.commit}
	for i := range r.members {
		r.members[i].awaited = i != r.index
	}
	r.repeatQueries()
}

func (r *Replica) finishRound() {
	if r.round.awaited == 0 && r.applied.Seq >= r.round.commit {
		r.reads.confirmed = max(r.reads.confirmed, r.round.number)
	}
}

func (r *Replica) repeatQueries() {
	for i := range r.members {
		if r.members[i].awaited {
			r.members[i].queryDue = true
		}
	}
}

func (r *Replica) receiveQuery(sender int, m *Message) {
	other := &r.members[sender]
	other.round, other.ackDue = max(other.round, m.Round), true
}

func (r *Replica) countConfirmation(sender int, number ReadRound) {
	if other := &r.members[sender]; other.awaited && number == r.round.number {
		other.awaited = false
		r.round.awaited--
		r.round.commit = r.commit
	}
}

package chain

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// A damaged database may give its space up once its copy is known to be on the chain's history. A joiner has the table for
// that, but a node without space cannot join. So it asks from outside, which writes nothing and holds no chain up.

// comparison is the progress of that question.
type comparison struct {
	// pause counts the ticks until it is repeated.
	pause int
	// An answer holds for its epoch.
	answeredIn cluster.Epoch
	onHistory  bool
}

// MayMakeWay reports whether a damaged copy outside the chain has no committed entry that the chain lacks. Until
// it knows, it asks the full members. It is to be called at each tick for as long as the space is wanted.
func (r *Replica) MayMakeWay() bool {
	if !r.damaged || r.isMember() || r.config == nil || !r.config.Open || r.alarm != "" || r.config.Asks(r.self.Node) {
		return false
	}
	c := &r.comparison
	if c.answeredIn == r.config.Epoch {
		return c.onHistory
	}
	if c.pause--; c.pause < 0 {
		c.pause = retryTicks
		for _, holder := range r.fullCopies() {
			r.host.Send(holder, r.message(KindQuery))
		}
	}
	return false
}

// receiveAboutComparison reports whether m, which is of this epoch, is such a question or its answer.
func (r *Replica) receiveAboutComparison(from cluster.Peer, m *Message) bool {
	switch {
	case m.Kind == KindQuery && m.Round == 0 && r.config.Index(from) < 0:
		if r.Serving() && r.isOpen() {
			answer := r.message(KindEntries)
			answer.Table, answer.Commit = r.log.history.Table, r.commit
			r.host.Send(from, answer)
		}
	case m.Kind == KindEntries && !r.isMember() && r.config.Index(r.self) < 0 && slices.Contains(r.fullCopies(), from):
		has := func(p cluster.Position) bool { return p.Seq <= m.Commit && m.Table.Has(p) }
		own := r.holdings()
		known := r.position(max(own.Committed.Seq, r.had))
		if known.Seq == 0 {
			known = own.Last
		}
		r.comparison = comparison{answeredIn: m.Epoch, onHistory: has(known)}
	default:
		return false
	}
	return true
}

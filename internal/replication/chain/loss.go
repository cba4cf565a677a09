package chain

import "example.com/catena/internal/base/protocol/cluster"

// Lost says that the log can no longer give back the entries in span. Unless the
// database has taken them all, the replica is damaged. It reports whether it is.
func (r *Replica) Lost(span cluster.Span) (damaged bool) {
	if span.First = max(span.First, r.applied.Seq+1); span.First > span.Last {
		return r.damaged
	}
	r.Damaged()
	r.lost = max(r.lost, min(span.Last, r.pledged()))
	r.log.forget(span)
	if n := r.log.unsynced.Len(); n > 0 {
		r.log.rewrite(r.log.unsynced.At(n - 1).ticket)
	}
	// Entries that are not committed must come down the chain again.
	if last := r.log.held.runEnd(r.commit); last < r.last {
		r.last, r.up.lacking = last, r.isMember() && r.index > 0
		r.recent.Reset()
	}
	return true
}

// pledged is the last entry that may have committed on this replica's word,
// even if it has lost some before it. As a head it must open after that entry.
func (r *Replica) pledged() cluster.Seq { return r.log.held.runEnd(max(r.last, r.lost)) }

// mendedBy reports whether a snapshot and the log have all that was lost between them.
func (r *Replica) mendedBy(snapshot cluster.Position) bool {
	return r.log.durable.runEnd(snapshot.Seq) >= r.lost
}

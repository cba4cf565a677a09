package chain

import (
	"os"

	"example.com/catena/internal/cluster"
)

// forwardAfterSync is the variant in which a member passes on only what it has synced.
var forwardAfterSync = os.Getenv("TRIAL_FORWARD_AFTER_SYNC") != ""

// sendable is the last entry that may go to the successor.
func (r *Replica) sendable() cluster.Seq {
	if forwardAfterSync {
		return min(r.last, r.log.durable.runEnd(r.commit))
	}
	return r.last
}

// CurrentTail reports whether this is the tail of an open epoch, and has applied all that is committed.
func (r *Replica) CurrentTail() bool {
	return r.Serving() && r.isTail() && r.isOpen() && r.applied.Seq == r.commit
}

package chain

import (
	"sort"

	"example.com/catena/internal/base/protocol/cluster"
)

// replay reads committed entries back from the log, ahead of the database.
type replay struct {
	// entries is empty or starts just after the last applied entry.
	entries window
	read    logRead
}

// apply gives the database as many committed entries as it has room for.
func (r *Replica) apply() {
	if r.applied.Seq == r.commit || r.damaged || r.snapshot.state == installing || !r.log.historySynced() {
		return
	}
	r.readAhead()
	for r.applied.Seq < r.commit {
		e := r.replay.entries.get(r.applied.Seq + 1)
		if e == nil {
			e = r.recent.get(r.applied.Seq + 1)
		}
		if e == nil || !r.host.Apply(*e) {
			break
		}
		r.applied = e.Position
		r.replay.entries.dropThrough(r.applied.Seq)
	}
	r.readAhead()
}

func (r *Replica) readAhead() {
	next := r.applied.Seq + 1 + cluster.Seq(r.replay.entries.Len())
	if next < r.recentFirst() && r.replay.entries.bytes() < r.limits.ReadAhead {
		r.startOwnRead(&r.replay.read, next, r.commit)
	}
}

func (r *Replica) replayFetched(entries []cluster.Entry, err error) {
	for _, e := range r.finishOwnRead(&r.replay.read, entries, err) {
		r.replay.entries.add(e)
	}
}

// ReadBack is the bytes that have come back from the log and wait for the database.
func (r *Replica) ReadBack() int { return r.replay.entries.bytes() }

// ForgetReadBack frees those bytes. The next Flush asks for them again.
func (r *Replica) ForgetReadBack() { r.replay = replay{} }

// Replaying reports whether the next committed entry has to come back from the log.
func (r *Replica) Replaying() bool {
	return r.applied.Seq < r.commit && r.applied.Seq+1 < r.recentFirst()
}

// Oversize is the size of the entry with which the unapplied ones reach a bound, if that is committed. Any entry may pass
// a bound. Left out of the count, it holds up no small one while it waits for room in the database.
func (r *Replica) Oversize(bound int) int {
	bound += r.recent.bytesThrough(r.applied.Seq)
	if r.recent.bytesThrough(r.commit) < max(bound, 1) {
		return 0
	}
	i := sort.Search(r.recent.Len(), func(i int) bool { return r.recent.bytesThrough(r.recent.At(i).Seq) >= bound })
	return len(r.recent.At(i).Payload)
}

// behind reports whether the database lags the commit point by more than the backlog limit and one entry.
func (r *Replica) behind() bool {
	if r.applied.Seq == r.commit {
		return false
	}
	waiting := r.recent.bytesThrough(r.commit) - r.recent.bytesThrough(r.applied.Seq)
	return r.Replaying() || waiting-r.Oversize(r.limits.Backlog) > r.limits.Backlog
}

// releasePayloads forgets the payloads that are done with, or will not be
// needed soon. The head's window bounds the uncommitted entries of this epoch,
// and a full member's mark bounds its committed ones. The rest is bounded here.
func (r *Replica) releasePayloads() {
	r.recent.dropThrough(r.applied.Seq)
	if r.recent.Len() == 0 {
		return
	}
	if !r.isMember() {
		r.recent.Reset()
		return
	}
	if r.damaged || r.log.held.runEnd(r.applied.Seq) < r.commit {
		r.recent.dropThrough(r.commit)
	}
	for r.recent.bytes() > r.limits.Backlog {
		oldest := r.recent.At(0).Seq
		if oldest >= r.opening && (oldest > r.commit || r.role == cluster.Full) {
			return
		}
		r.recent.PopFront()
	}
}

package plan

import (
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// An epoch opens only once every member has taken it, which a replica shows by
// reporting under it. One that does not holds its chain up, however well its node
// looks. So does one that its node finds stuck later. It is replaced in that chain alone, and its node keeps its other places.

// foundingPatience is how many times longer a shard that has never been open
// waits. Its members make their databases first, all of a node's at once.
const foundingPatience = 10

// missedEpoch is one that a run was stuck in.
type missedEpoch struct {
	peer  cluster.Peer
	epoch cluster.Epoch
	at    time.Duration
}

// took reports whether the member at index i has taken the current epoch.
func (s *shard) took(i int) bool {
	config := &s.record.Config
	return s.claim(s.members[i], config.Members[i].Peer).Epoch == config.Epoch
}

// stuck reports whether n, which is in contact, says so, or has had its time to take the epoch of s.
// While no member has taken it, the cause is not one member's.
func (j *repairer) stuck(s *shard, n *node) bool {
	if n.health.Stuck(s.id) {
		return true
	}
	if s.record.Config.Open || !n.listedCopies || s.took(slices.Index(s.members, n)) {
		return false
	}
	taken := false
	for i := range s.members {
		taken = taken || s.took(i)
	}
	limit := s.stretch(j.patience()) + j.detector.Leeway()
	if s.record.LastOpenMembers() == nil {
		limit *= foundingPatience
	}
	if !taken || j.until(s, s.epochAt+limit) {
		return false
	}
	// Reports come before heartbeats, so only a later heartbeat shows that there was none.
	due := max(s.epochAt, n.health.SteadyAt(), j.lastOpening(n, s.epochAt)) + limit
	if n.health.HeardAt() < due && !j.until(s, due) {
		j.await(s, n)
	}
	return n.health.HeardAt() >= due
}

// lastOpening returns when a chain of n last opened an epoch that was published by then.
// A node that is merely busy keeps working those off.
func (j *repairer) lastOpening(n *node, publishedBy time.Duration) (at time.Duration) {
	for _, id := range n.shards {
		if s := j.shards[id]; s.record.Config.Open && s.epochAt <= publishedBy && slices.Contains(s.members, n) {
			at = max(at, s.stepAt)
		}
	}
	return at
}

// noteStuck remembers the stuck members, and forgets the runs that have moved since.
// One without a copy has nothing to report under, so it is tried again after a while.
func (j *repairer) noteStuck(s *shard, t *triage) {
	s.missed = slices.DeleteFunc(s.missed, func(m missedEpoch) bool {
		n := j.node(m.peer.Node)
		r, reported := s.report(n)
		if n.Peer != m.peer || r.Epoch >= m.epoch {
			return true
		}
		return (!reported || r.Erased) && !j.until(s, m.at+j.options.MaxBackoff)
	})
	for i, n := range s.members {
		if t.of[i] == stuck && !s.took(i) && !s.wasStuck(n) {
			s.missed = append(s.missed, missedEpoch{n.Peer, s.record.Config.Epoch, j.now})
		}
	}
}

// wasStuck reports whether n would probably hold up another epoch of s.
func (s *shard) wasStuck(n *node) bool {
	return n.health.Stuck(s.id) || slices.ContainsFunc(s.missed, func(m missedEpoch) bool { return m.peer == n.Peer })
}

package plan

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// outgrown reports whether a home node that lacks a full copy has no room for one, while another node has.
// One that has refused the copy gives way to any node that would take it.
func (j *placer) outgrown(s *shard, n *node) bool {
	if !n.inContact() || j.fit(s, n) != cluster.NoFit {
		return false
	}
	j.retry(s, j.options.Patience)
	other := j.chooser.pickHome(s, without(s.home, n))
	if other == nil {
		return false
	}
	fit := j.fit(s, other)
	return fit < cluster.Filling || fit == cluster.Filling && slices.Contains(n.disk.Refused, s.id)
}

// callOffMove gives a place in the home back to the full member that was leaving it, if its successor turns out to lack room.
func (j *placer) callOffMove(s *shard) {
	leaver := slices.IndexFunc(s.fullNodes(), func(n *node) bool { return !slices.Contains(s.home, n) })
	if leaver < 0 {
		return
	}
	for i, n := range s.home {
		if slices.Contains(s.fullNodes(), n) || !n.inContact() || j.keepsMoving(s, n) {
			continue
		}
		home := slices.Clone(s.home)
		if home[i] = s.members[leaver]; !j.narrow(home) {
			j.setHome(s, home)
			return
		}
	}
}

// keepsMoving reports whether n is to go on with its copy of s. One that has begun is given up only on the node's own word.
func (j *placer) keepsMoving(s *shard, n *node) bool {
	if slices.Contains(s.members, n) {
		return !n.outOfRoom() && !slices.Contains(n.disk.Refused, s.id)
	}
	return j.fit(s, n) < cluster.Filling
}

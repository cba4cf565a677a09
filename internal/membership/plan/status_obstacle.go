package plan

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// obstacle says why n's drain does not end, or why it is not given its share.
// What needs an operator comes first, then a wait for a turn, then a change that is under way.
func (j *Status) obstacle(n *node) string {
	if !n.record.Draining {
		if n.passedOver && !n.lowOnRoom() && n.welcome() {
			return "it has too little room for another shard and its merge, so it holds less than its share"
		}
		return ""
	}
	var queued, unsettled string
	for _, s := range j.needing(n) {
		switch id := s.id; {
		case !slices.Contains(s.members, n) || !j.balancer.homeMayChange(s):
			if problem := j.whyUnsettled(s); unsettled == "" && problem != "" {
				unsettled = fmt.Sprintf("its drain waits for shard %d: %s", id, problem)
			}
		case j.detector.Overloaded():
			return "its drain waits until the cluster is no longer overloaded"
		default:
			to := j.chooser.pickHome(s, without(s.home, n))
			if to == nil {
				return fmt.Sprintf("its drain waits, since no other node can take shard %d now: add a node, or bring one back", id)
			}
			if j.fit(s, to) >= cluster.Filling {
				return fmt.Sprintf("its drain waits, since no other node has room for shard %d (%s) and its merge: add space or a node", id, sizeText(s.sizeOn(n)))
			}
			if ahead := j.copyAhead(s, to); queued == "" && ahead != "" {
				queued = fmt.Sprintf("its drain waits to move shard %d to %s, behind %s", id, to.Node, ahead)
			}
		}
	}
	return cmp.Or(queued, unsettled)
}

// whyUnsettled says why s is not at home and healthy. A chain has no problem while it waits for a successor to join.
func (j *Status) whyUnsettled(s *shard) string {
	if problem := j.Explain(s.id).Problem; problem != "" {
		return problem
	}
	for _, n := range s.home {
		if slices.Contains(s.members, n) {
			continue
		}
		if why := j.why(n); why != "" {
			return fmt.Sprintf("%s has yet to join, and %s", n.Node, why)
		}
		if ahead := j.copyAhead(s, n); ahead != "" {
			return fmt.Sprintf("%s has yet to join, behind %s", n.Node, ahead)
		}
		return fmt.Sprintf("%s has yet to join", n.Node)
	}
	return ""
}

// copyAhead names a copy that keeps n from starting one of s, if the throttle does.
func (j *Status) copyAhead(s *shard, n *node) string {
	busy := j.bottleneck(s, n)
	if busy == nil {
		return ""
	}
	for _, id := range busy.shards {
		other := j.shards[id]
		feeds := busy != n && slices.Contains(other.fullNodes(), busy)
		for i, joiner := range other.members {
			if other.copies(i) && (feeds || joiner == n) {
				return fmt.Sprintf("the copy of shard %d to %s", id, joiner.Node)
			}
		}
	}
	return ""
}

package plan

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// forfeits returns the ranges that a survey has taken from the shard, apart from those that an operator has dismissed.
func (s *shard) forfeits() (unseen []cluster.Ownership) {
	if !s.record.Config.Open {
		return nil
	}
	head := s.claim(s.members[0], s.record.Config.Members[0].Peer)
	for _, o := range head.Forfeits() {
		if o.Since > s.record.ForfeitsSeen {
			unseen = append(unseen, o)
		}
	}
	return unseen
}

func (s *shard) explainForfeits(e *Explanation) {
	forfeits := s.forfeits()
	for _, o := range forfeits {
		e.note("it went on from copies that still had the hashes %v, which had moved to shard %d", o.HashRange, o.Shard)
	}
	if len(forfeits) > 0 {
		// For a node with an alarm, the command would act on that.
		calm := max(slices.IndexFunc(s.members, func(n *node) bool {
			return !s.record.Alarmed(n.Node) && !slices.Contains(s.record.Aside, n.Node)
		}), 0)
		e.note("any writes to them that it has acknowledged since are lost (`catena discard %s --shard %d` ends this warning)", s.members[calm].Node, s.id)
	}
}

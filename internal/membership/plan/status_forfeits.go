package plan

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// forfeitsAfter returns the ranges that a survey has taken from the shard, apart from those up to a word that an operator has seen.
func (s *shard) forfeitsAfter(seen uint64) (unseen []cluster.Ownership) {
	if !s.record.Config.Open {
		return nil
	}
	head := s.claim(s.members[0], s.record.Config.Members[0].Peer)
	for _, o := range head.Forfeits() {
		if o.Since > seen {
			unseen = append(unseen, o)
		}
	}
	return unseen
}

// keptForfeits returns those whose rows the shard keeps. The end of a mere warning does not touch them.
func (s *shard) keptForfeits() []cluster.Ownership {
	forfeits := s.forfeitsAfter(s.record.Config.ForfeitsSeen)
	if len(forfeits) == 0 || !s.claim(s.members[0], s.record.Config.Members[0].Peer).KeepsForfeited {
		return nil
	}
	return forfeits
}

// standsForForfeits returns the member that the status names for them. For one with an alarm, a plain discard would act on that.
func (s *shard) standsForForfeits() *node {
	return s.members[max(slices.IndexFunc(s.fullNodes(), func(n *node) bool {
		return !s.record.Alarmed(n.Node) && !slices.Contains(s.record.Aside, n.Node)
	}), 0)]
}

func (s *shard) explainForfeits(e *Explanation) {
	forfeits := s.keptForfeits()
	kept := len(forfeits) > 0
	if !kept {
		forfeits = s.forfeitsAfter(s.record.ForfeitsSeen)
	}
	for _, o := range forfeits {
		e.note("it went on from copies that still had the hashes %v, which had moved to shard %d", o.HashRange, o.Shard)
	}
	if len(forfeits) == 0 {
		return
	}
	calm := s.standsForForfeits().Node
	if !kept {
		e.note("any writes to them that it has acknowledged since are lost (`catena discard %s --shard %d` ends this warning)", calm, s.id)
		return
	}
	e.RowsKeptBy = calm
	e.note("its replicas keep the rows, with any writes to them that it has acknowledged since (`catena discard %s --shard %d --rows` erases them from all)", calm, s.id)
}

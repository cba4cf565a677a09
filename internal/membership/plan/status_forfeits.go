package plan

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/state"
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

// keepsForfeits reports whether the shard still has their rows.
func (s *shard) keepsForfeits() bool {
	return len(s.forfeits()) > 0 && s.claim(s.members[0], s.record.Config.Members[0].Peer).KeepsForfeited
}

// releaseForfeits tells the head which of them an operator has dismissed.
func (j *keeper) releaseForfeits(s *shard) {
	if s.record.Config.ForfeitsSeen != s.record.ForfeitsSeen && j.state.Level() >= release.Level4 {
		j.edit(s, func(r *state.ShardRecord) { r.Config.ForfeitsSeen = r.ForfeitsSeen })
	}
}

// standsForForfeits returns the member that the status names for them. For one with an alarm, a discard would act on that.
func (s *shard) standsForForfeits() *node {
	return s.members[max(slices.IndexFunc(s.fullNodes(), func(n *node) bool {
		return !s.record.Alarmed(n.Node) && !slices.Contains(s.record.Aside, n.Node)
	}), 0)]
}

func (s *shard) explainForfeits(e *Explanation) {
	forfeits := s.forfeits()
	for _, o := range forfeits {
		e.note("it went on from copies that still had the hashes %v, which had moved to shard %d", o.HashRange, o.Shard)
	}
	if len(forfeits) == 0 {
		return
	}
	calm := s.standsForForfeits().Node
	if !s.keepsForfeits() {
		e.note("any writes to them that it has acknowledged since are lost (`catena discard %s --shard %d` ends this warning)", calm, s.id)
		return
	}
	if !slices.Contains(e.KeptBy, calm) {
		e.KeptBy = append(e.KeptBy, calm)
	}
	e.note("its replicas keep the rows, with any writes to them that it has acknowledged since (`catena discard %s --shard %d` erases them from all)", calm, s.id)
}

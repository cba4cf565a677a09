package plan

import (
	"cmp"
	"slices"

	"example.com/catena/internal/base/cluster"
)

// dropCopies orders the nodes outside a whole and healthy chain to erase their
// copies. A node reports every copy that it has, so one in contact is judged by
// its report, and only one out of contact by the record.
func (p *Planner) dropCopies(s *shard) {
	r := s.record
	keeps := func(n *node) bool { return slices.Contains(s.members, n) || r.isHome(n.Node) || r.alarmed(n.Node) }
	former := slices.DeleteFunc(slices.Clone(r.Former), func(m cluster.Member) bool {
		n := p.node(m.Node)
		return n.gone() || slices.Contains(s.members, n) || n.status.contact && !keeps(n)
	})
	drop := slices.DeleteFunc(slices.Clone(r.Config.Drop), func(peer cluster.Peer) bool {
		n := p.node(peer.Node)
		return n.gone() || n.status.contact || keeps(n)
	})
	s.reports = slices.DeleteFunc(s.reports, func(r report) bool { return r.Erased || r.stale() })
	for _, report := range s.reports {
		// Contact does not matter here. If the record did not name the node, its
		// return would not have the shard decided again.
		n := report.from
		if !n.gone() && !keeps(n) && !slices.Contains(drop, n.Peer) {
			drop = append(drop, n.Peer)
		}
	}
	slices.SortFunc(drop, func(a, b cluster.Peer) int { return cmp.Compare(a.Node, b.Node) })
	if !slices.Equal(drop, r.Config.Drop) || !slices.Equal(former, r.Former) {
		p.edit(s, func(r *ShardRecord) { r.Config.Drop, r.Former = drop, former })
	}
}

// noteAlarms records alarms, so that they outlast a restart of the node or of
// the leader, and forgets those whose disk is gone.
func (p *Planner) noteAlarms(s *shard) {
	alarms := slices.DeleteFunc(slices.Clone(s.record.Alarms), func(a Alarm) bool {
		n := p.node(a.Node)
		return n.gone() || n.session > 0 && !n.hasDisk(a.Run)
	})
	for _, r := range s.reports {
		known := slices.ContainsFunc(alarms, func(a Alarm) bool { return a.Node == r.from.Node })
		if r.Alarm != "" && !r.stale() && !r.from.gone() && !known {
			alarms = append(alarms, Alarm{Peer: r.from.Peer, Reason: r.Alarm})
		}
	}
	if !slices.Equal(alarms, s.record.Alarms) {
		p.edit(s, func(r *ShardRecord) { r.Alarms = alarms })
	}
}

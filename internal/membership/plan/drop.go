package plan

import (
	"slices"

	"example.com/catena/internal/cluster"
)

// dropCopies orders the nodes outside a whole and healthy chain to erase their
// copies, and forgets those that have.
func (p *Planner) dropCopies(s *shard) {
	r := s.record
	keeps := func(n *node) bool { return slices.Contains(s.members, n) || r.isHome(n.Node) || r.alarmed(n.Node) }
	var former []cluster.Member
	var drop []cluster.Peer
	order := func(n *node) {
		if report, _ := s.report(n); !report.Erased && !slices.Contains(drop, n.Peer) {
			drop = append(drop, n.Peer)
		}
	}
	for _, peer := range r.Config.Drop {
		// A node that has no copy has nothing to report, not even that it erased it.
		n := p.node(peer.Node)
		_, hasCopy := s.report(n)
		if !keeps(n) && !n.gone() && (hasCopy || !n.status.contact || p.until(s, max(s.dropAt, n.sessionAt)+5*p.options.Patience)) {
			order(n)
		}
	}
	for _, m := range r.Former {
		switch n := p.node(m.Node); {
		case n.gone() || slices.Contains(s.members, n):
		case keeps(n) || !n.status.contact:
			former = append(former, m)
		default:
			order(n)
		}
	}
	for _, report := range s.reports {
		if n := report.from; !report.stale() && n.status.contact && !keeps(n) {
			order(n)
		}
	}
	if slices.Equal(drop, r.Config.Drop) && slices.Equal(former, r.Former) {
		s.forgetErased()
		return
	}
	s.dropAt = p.now
	p.edit(s, func(r *ShardRecord) { r.Config.Drop, r.Former = drop, former })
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

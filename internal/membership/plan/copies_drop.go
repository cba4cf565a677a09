package plan

import (
	"cmp"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// dropCopies orders the nodes outside a whole and healthy chain to erase their
// copies. A node reports every copy that it has, so one in contact is judged by
// its report, and only one out of contact by the record.
func (j *keeper) dropCopies(s *shard) {
	r := s.record
	keeps := func(n *node) bool { return slices.Contains(s.members, n) || r.IsHome(n.Node) || r.Barred(n.Node) }
	former := slices.DeleteFunc(slices.Clone(r.Former), func(m cluster.Member) bool {
		n := j.node(m.Node)
		return n.gone() || slices.Contains(s.members, n) || n.inContact() && !keeps(n)
	})
	drop := slices.DeleteFunc(slices.Clone(r.Config.Drop), func(peer cluster.Peer) bool {
		n := j.node(peer.Node)
		return n.gone() || n.inContact() || keeps(n)
	})
	s.forgetErased()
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
		j.edit(s, func(r *state.ShardRecord) { r.Config.Drop, r.Former = drop, former })
	}
}

// keepCopies takes back the orders to erase copies, and remembers who may still have one.
func (j *keeper) keepCopies(s *shard) {
	if len(s.record.Config.Drop) == 0 {
		return
	}
	j.edit(s, func(r *state.ShardRecord) {
		for _, peer := range r.Config.Drop {
			rememberCopy(r, peer)
		}
		r.Config.Drop = nil
	})
}

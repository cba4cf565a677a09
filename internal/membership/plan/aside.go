package plan

import (
	"slices"

	"example.com/catena/internal/base/cluster"
)

// Within f failures the writes behind a log's hole have never committed, but beyond f the same files may be their
// only record. So they are kept. No recovery can go on from them, and a chain that has too few nodes without
// their node has that move them to a file. The copy is then like any other, and the alarm is about the file.

// setAside takes the next step towards that, for a shard that has a full copy and too few nodes.
func (p *Planner) setAside(s *shard) {
	var orders []cluster.Aside
	var done []cluster.Peer
	for _, a := range s.record.Alarms {
		n := p.node(a.Node)
		claim := s.claim(n, n.Peer)
		end, stranded := s.record.Rifts.strands(claim.Holdings)
		if !stranded || a.Unwanted || s.record.forced() || !n.usable() || n.outOfRoom() {
			continue
		}
		if orders = append(orders, cluster.Aside{Peer: n.Peer, After: end}); claim.SetAside {
			done = append(done, n.Peer)
		}
	}
	if !slices.Equal(orders, s.record.Config.SetAside) {
		s.asideAt = p.now
		p.edit(s, func(r *ShardRecord) { r.Config.SetAside = orders })
	}
	// The first node to be let in may end the epoch, and with it the others' orders.
	if len(done) < len(orders) && p.until(s, s.asideAt+p.patience()) {
		return
	}
	for _, peer := range done {
		p.edit(s, func(r *ShardRecord) {
			r.Alarms = slices.DeleteFunc(slices.Clone(r.Alarms), func(a Alarm) bool { return a.Node == peer.Node })
			r.forgetAside(peer.Node)
			r.Aside = append(r.Aside, peer.Node)
			r.pass(peer)
		})
	}
}

// forgetAside ends the alarm for a node's files.
func (r *ShardRecord) forgetAside(name cluster.NodeName) {
	r.Aside = slices.DeleteFunc(slices.Clone(r.Aside), func(other cluster.NodeName) bool { return other == name })
}

// strands reports whether all the writes of a copy that were left out are in its log, behind
// a hole that begins where the history ended. It returns that end.
func (rifts Rifts) strands(h *cluster.Holdings) (cluster.Seq, bool) {
	if h == nil {
		return 0, false
	}
	_, rift := rifts.leftOut(h)
	if rift == nil || rift.Vague || !h.Table.Has(rift.End) {
		return 0, false
	}
	end, rest := rift.End.Seq, *h
	rest.Last = rift.End
	_, earlier := rifts.leftOut(&rest)
	follows := slices.ContainsFunc(h.Log, func(span cluster.Span) bool { return span.First <= end+1 && end < span.Last })
	return end, earlier == nil && !follows && max(h.Database.Seq, h.Committed.Seq) <= end
}

package plan

import (
	"slices"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/membership/state"
)

// A write that only one rack holds is lost with that rack. So where min-copies asks
// for two copies, a chain needs members in two racks, and waits until it has them.
// A cluster of two racks is exempt, since it would stop with either.
const racksForRule = 3

// racks is what the leader knows of the cluster's racks. A node that names none
// may stand in any, so it counts for none.
type racks struct {
	// needTwo is set while the rule applies. A rack counts until its last node
	// is removed, so no failure lifts the rule.
	needTwo bool
	// lackSecond is set while it applies, and no two racks have a usable node.
	lackSecond bool
	// wanted is how many racks a chain spans when all is well.
	wanted int
	// unknown counts the nodes that may each be a further rack. See NodeRecord.MayBeRack.
	unknown int
}

// surveyRacks has every shard decided again if the racks have changed, since
// a chain may be waiting for a node that it does not name.
func (p *Planner) surveyRacks() {
	unknown := 0
	for _, n := range p.ring {
		if n.Run == 0 && n.record.MayBeRack {
			unknown++
		}
	}
	named := countRacks(p.ring, racksForRule, func(n *node) bool { return n.hasRack() && (n.session > 0 || p.listed(n.Node) != nil) })
	needTwo := p.settings.MinCopies >= 2 && named+unknown >= racksForRule
	next := racks{
		needTwo:    needTwo,
		lackSecond: needTwo && countRacks(p.ring, 2, func(n *node) bool { return n.hasRack() && n.usable() }) < 2,
		unknown:    unknown,
		wanted:     countRacks(p.ring, p.settings.Replicas, (*node).stays),
	}
	if next.needTwo != p.racks.needTwo || next.lackSecond != p.racks.lackSecond {
		for _, s := range p.shards {
			p.touch(s)
		}
	}
	p.racks = next
}

// countRacks counts, up to limit, the racks of the nodes that count.
func countRacks(nodes []*node, limit int, counts func(*node) bool) int {
	seen := make([]string, 0, state.MaxReplicas)
	for _, n := range nodes {
		if len(seen) == limit {
			break
		}
		if !slices.Contains(seen, n.Rack) && counts(n) {
			seen = append(seen, n.Rack)
		}
	}
	return len(seen)
}

// stays reports whether the node is meant to hold shards, now or when it is back.
func (n *node) stays() bool { return n.Run != 0 && !n.record.Draining && !n.gone() }

func rackOf(n *node) string { return n.Rack }

func (n *node) hasRack() bool { return n.Rack != "" }

// narrow reports whether the nodes may all be in one rack, although a chain needs two.
func (p *Planner) narrow(nodes []*node) bool {
	return p.racks.needTwo && len(nodes) > 0 && countRacks(nodes, 2, (*node).hasRack) < 2
}

// narrowWith reports whether others lack a rack, and n would not give them one.
func (p *Planner) narrowWith(n *node, others []*node) bool {
	if !p.racks.needTwo || len(others) > 0 && !p.narrow(others) {
		return false
	}
	return !n.hasRack() || slices.ContainsFunc(others, func(o *node) bool { return o.Rack == n.Rack })
}

// yieldsPlace reports whether the node at index i of a full home must make way for another rack.
// One without a rack goes first, and otherwise the last.
func (p *Planner) yieldsPlace(home []*node, i int) bool {
	if len(home) != p.settings.Replicas || !p.narrow(home) {
		return false
	}
	return !home[i].hasRack() || i == len(home)-1 && !slices.ContainsFunc(home, func(n *node) bool { return !n.hasRack() })
}

// suspend ends the open epoch of a chain that must not or cannot go on. The next has the same
// members, so that they stay full, and is never opened. A member that hears of it stops the chain.
func (p *Planner) suspend(s *shard) {
	if s.record.Config.Open {
		p.set(s, nextEpoch(s.record, s.record.Config.Members))
	}
}

// whole reports whether s can do without any copy outside its chain.
func (p *Planner) whole(s *shard) bool {
	return s.record.Config.Whole(p.settings.Replicas) && !p.narrow(s.members)
}

func (d *proposal) narrow() bool { return d.p.narrow(d.p.nodesOf(d.members)) }

// spans reports whether m gives the chain its second rack, for new writes or for the full copies.
func (d *proposal) spans(m cluster.Member) bool {
	members := slices.DeleteFunc(slices.Clone(d.members), func(o cluster.Member) bool {
		return m.Role == cluster.Full && o.Role != cluster.Full
	})
	nodes := d.p.nodesOf(members)
	return !d.p.narrow(nodes) && d.p.narrow(without(nodes, d.p.node(m.Node)))
}

// explainRacks says where the copies of a chain are, if that is in too few racks.
func (p *Planner) explainRacks(s *shard, t *triage, e *Explanation) {
	e.Crowded = distinct(s.members, rackOf) < min(len(s.members), p.racks.wanted)
	if full := s.fullNodes(); len(full) > 1 && p.narrow(full) {
		e.OneRack = true
		e.note("all its full copies are in %s", rackPhrase(full))
	}
	if len(t.cuts) > 0 {
		return
	}
	left := slices.Clone(s.members)
	for i, c := range t.of {
		if c.fault() {
			left = without(left, s.members[i])
		}
	}
	p.explainWaitForRack(s, left, e)
}

// explainWaitForRack says so if these nodes cannot form a chain for want of a second
// rack. Too few nodes are the plainer reason, so it leaves that case to others.
func (p *Planner) explainWaitForRack(s *shard, nodes []*node, e *Explanation) {
	if !p.narrow(nodes) || p.usableNodes() < p.settings.MinCopies {
		return
	}
	d := proposal{p: p, s: s}
	widens := func(n *node) bool { return !p.narrowWith(n, nodes) && d.eligible(n, nodes) }
	if p.racks.lackSecond || !slices.ContainsFunc(p.ring, widens) {
		e.NeedsRack = true
		e.note("a chain needs two racks, and no node outside %s can join: start one in another rack", rackPhrase(nodes))
		if p.racks.unknown > 0 {
			e.note("each of the %d nodes that are absent since the rebuild counts as a rack, until it returns or is removed", p.racks.unknown)
		}
	}
}

// rackPhrase says where narrow nodes are.
func rackPhrase(nodes []*node) string {
	const rackless = "the nodes without --rack"
	i := slices.IndexFunc(nodes, (*node).hasRack)
	switch {
	case i < 0:
		return rackless
	case distinct(nodes, rackOf) > 1:
		return "rack " + nodes[i].Rack + " and " + rackless
	}
	return "rack " + nodes[i].Rack
}

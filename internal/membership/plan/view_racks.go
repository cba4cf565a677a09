package plan

import (
	"slices"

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
func (v *view) surveyRacks() {
	unknown := 0
	for _, n := range v.ring {
		if n.Run == 0 && n.record.MayBeRack {
			unknown++
		}
	}
	named := countRacks(v.ring, racksForRule, func(n *node) bool { return n.hasRack() && (n.session > 0 || v.listed(n.Node) != nil) })
	needTwo := v.settings.MinCopies >= 2 && named+unknown >= racksForRule
	next := racks{
		needTwo:    needTwo,
		lackSecond: needTwo && countRacks(v.ring, 2, func(n *node) bool { return n.hasRack() && n.usable() }) < 2,
		unknown:    unknown,
		wanted:     countRacks(v.ring, v.settings.Replicas, (*node).stays),
	}
	if next.needTwo != v.racks.needTwo || next.lackSecond != v.racks.lackSecond {
		for _, s := range v.shards {
			v.touch(s)
		}
	}
	v.racks = next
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
func (v *view) narrow(nodes []*node) bool {
	return v.racks.needTwo && len(nodes) > 0 && countRacks(nodes, 2, (*node).hasRack) < 2
}

// narrowWith reports whether others lack a rack, and n would not give them one.
func (v *view) narrowWith(n *node, others []*node) bool {
	if !v.racks.needTwo || len(others) > 0 && !v.narrow(others) {
		return false
	}
	return !n.hasRack() || slices.ContainsFunc(others, func(o *node) bool { return o.Rack == n.Rack })
}

// whole reports whether s can do without any copy outside its chain.
func (v *view) whole(s *shard) bool {
	return s.record.Config.Whole(v.settings.Replicas) && !v.narrow(s.members)
}

package sim

import (
	"maps"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
)

// checkRacks sees that no chain within one rack is formed, opened or taken for whole in a
// cluster of three racks. One that is open already may only be suspended. The racks are the true ones of the nodes
// in the service's map, unless no node that asked for the last rebuild knew of three.
func (au *auditor) checkRacks(s *shard, c *cluster.Config) {
	if au.cluster.MinCopies < 2 || len(c.Members) == 0 {
		return
	}
	rack := au.byName[c.Members[0].Node].rack
	if slices.ContainsFunc(c.Members, func(m cluster.Member) bool { return au.byName[m.Node].rack != rack }) {
		return
	}
	racks := map[string]bool{}
	for _, n := range au.service.state.Delta(0).Nodes {
		if n.Run != 0 || au.disaster.rebuildKnewRacks {
			racks[au.byName[n.Name].rack] = true
		}
	}
	switch {
	case len(racks) < 3:
	case c.Open || c.Epoch != s.config.Epoch && !(s.config.Open && slices.Equal(c.Members, s.config.Members)):
		au.failf("the service lets rack %s commit alone, in a cluster of %d racks: %s", rack, len(racks), describeConfig(c))
	case len(c.Drop) > 0:
		au.failf("the service has copies dropped for a chain in rack %s alone: %s", rack, describeConfig(c))
	}
}

// rememberMap is left out of drills, whose service never loses its state.
func (d *disk) rememberMap(m *cluster.Map, run cluster.Peer) {
	d.racks, d.count = cluster.CountRacks(maps.Values(m.Nodes), d.racks), m.Count()
	if layout, trusted := m.LayoutFor(run); trusted {
		d.layout = layout
	}
	d.removals, _ = d.removals.After(m)
}

// wholeMap makes it once for all nodes.
func (s *service) wholeMap() *cluster.Map {
	if s.mapped != s.state || s.lastMap.Version != s.state.Version() {
		s.mapped, s.lastMap = s.state, (*cluster.Map)(nil).With(s.state.Delta(0))
	}
	return s.lastMap
}

// retireRacks has the operator remove the destroyed machines if only one rack is
// left, since a cluster that still lists three would wait for a second for good.
// Any other cluster must settle without that.
func (op *operator) retireRacks() {
	if op.cluster.MinCopies < 2 || op.racks < 3 {
		return
	}
	living := slices.DeleteFunc(slices.Clone(op.nodes), func(n *node) bool { return n.destroyed })
	if slices.ContainsFunc(living, func(n *node) bool { return n.rack != living[0].rack }) {
		return
	}
	for _, n := range op.nodes {
		// A rebuilt service does not know the racks of absent nodes.
		if n.destroyed && (n.rack != living[0].rack || op.disaster.rebuildKnewRacks) {
			op.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.Remove(n.name) })
		}
	}
}

package plan

import (
	"slices"
	"strings"
)

// explainRacks says where the copies of a chain are, if that is in too few racks.
func (j *Status) explainRacks(s *shard, t *triage, e *Explanation) {
	e.Crowded = distinct(s.members, rackOf) < min(len(s.members), j.racks.wanted)
	if full := s.fullNodes(); len(full) > 1 && j.narrow(full) {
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
	j.explainWaitForRack(s, left, e)
}

// explainWaitForRack says so if these nodes cannot form a chain for want of a second
// rack. Too few nodes are the plainer reason, so it leaves that case to others.
func (j *Status) explainWaitForRack(s *shard, nodes []*node, e *Explanation) {
	if !j.narrow(nodes) || j.usableNodes() < j.settings.MinCopies {
		return
	}
	d := proposal{job: j.repairer, s: s}
	widens := func(n *node) bool { return !j.narrowWith(n, nodes) && d.eligible(n, nodes) }
	if j.racks.lackSecond || !slices.ContainsFunc(j.ring, widens) {
		e.NeedsRack = true
		e.note("a chain needs two racks, and no node outside %s can join: start one in another rack", rackPhrase(nodes))
		if j.racks.unknown > 0 {
			e.note("each of the %d nodes that are absent since the rebuild counts as a rack, until it returns or is removed", j.racks.unknown)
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

// explainCutOff names the nodes that cannot join these for a cut, and reports whether there are any.
func (j *Status) explainCutOff(s *shard, nodes []*node, e *Explanation) (found bool) {
	for _, n := range nodes {
		var far []string
		for _, o := range slices.Concat(s.home, s.scouts) {
			if !slices.Contains(nodes, o) && o.usable() && n.health.Unreachable(o.health) && !slices.Contains(far, string(o.Node)) {
				far = append(far, string(o.Node))
			}
		}
		if len(far) > 0 {
			found = true
			e.note("the network does not connect %s with %s", n.Node, strings.Join(far, ", "))
		}
	}
	return found
}

// explainCuts names the cuts that keep a chain short, or its home nodes out.
func (j *Status) explainCuts(s *shard, t *triage, e *Explanation) {
	if len(t.cuts) > 0 || !j.whole(s) {
		j.explainCutOff(s, s.members, e)
	}
}

package plan

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// relieve replaces a member that is out of room at once, if that lets the chain take all writes again.
// Otherwise the chain keeps all its copies, and the shard leaves the node by a planned move.
func (d *proposal) relieve() {
	i := slices.IndexFunc(d.job.nodesOf(d.members), (*node).outOfRoom)
	if i < 0 {
		return
	}
	// Another node may gain room at any time, which would not have the shard decided again.
	d.job.retry(d.s, d.job.options.Patience)
	d.job.unbalanced = true
	if members := d.relievedOf(i); members != nil {
		d.members = members
	}
}

// relievedOf returns the members that would take all writes without the one at i, or nil.
func (d *proposal) relievedOf(i int) []cluster.Member {
	j := d.job
	rest := proposal{job: j, s: d.s, members: slices.Delete(slices.Clone(d.members), i, i+1)}
	if rest.urgent() || slices.ContainsFunc(j.nodesOf(rest.members), (*node).lowOnRoom) {
		return nil
	}
	if rest.short() {
		n := rest.spare()
		if n == nil || !n.welcome() || j.doubts(d.s, n) || j.fit(d.s, n) != cluster.Roomy {
			return nil
		}
		rest.add(n.Peer, cluster.StandIn)
	}
	return rest.members
}

// shuns reports whether n would only stop the writes of a chain that has all its members without it.
func (d *proposal) shuns(n *node) bool {
	return n.outOfRoom() && !d.urgent() && len(d.members) >= d.job.settings.Replicas &&
		!slices.ContainsFunc(d.job.nodesOf(d.members), (*node).outOfRoom)
}

// blockedBy reports whether n, as a joiner that cannot become full, would stop writes that the chain takes without it.
// Its own pieces of the shard may be what fills its disk, and no delete could reach those.
func (d *proposal) blockedBy(n *node) bool {
	// Other joiners do not count, or two without room would take turns.
	alone := func(is func(*node) bool) bool {
		return is(n) && !slices.ContainsFunc(d.members, func(m cluster.Member) bool { return m.Role == cluster.Full && is(d.job.node(m.Node)) })
	}
	return d.s.stranded(n) && d.length() > 0 && (alone((*node).exhausted) || alone((*node).outOfRoom))
}

// dropStranded lets the joiners go that block the chain.
func (d *proposal) dropStranded() {
	rest := *d
	rest.members = slices.DeleteFunc(slices.Clone(d.members), func(m cluster.Member) bool { return m.Role != cluster.Full && d.s.stranded(d.job.node(m.Node)) })
	if slices.ContainsFunc(d.job.nodesOf(d.members), rest.blockedBy) {
		d.members = rest.members
	}
}

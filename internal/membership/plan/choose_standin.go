package plan

import (
	"math/bits"
	"slices"

	"example.com/catena/internal/membership/detect"
)

const (
	// linksWorth is what a stand-in's links to the members save, in halves of a replica's load. A new one costs two
	// TLS handshakes while the chain waits, and a rack's loss would have every machine make hundreds at once.
	linksWorth = 8
	// quickSample is how many strangers are weighed once there is a flawless stand-in. They
	// can only spread the load better, and all chains of a failed rack wait while they are weighed.
	quickSample = 32
)

// cheapestSpare picks a stand-in that is no scout yet, from another rack if the chain needs one, and rather
// not from those of avoid. A doubtful node is taken only to avoid a short chain.
func (d *proposal) cheapestSpare(others, avoid []*node) *node {
	j, s := d.job, d.s
	// The choice was made before these were asked for a heartbeat, and stands if they have given one.
	for _, n := range s.courting {
		if c, ok := d.standInCost(n, others, d.leastCost(n, others)); ok && c.doubt == 0 && c.unheard == 0 && !slices.Contains(s.scouts, n) {
			return n
		}
	}
	var best choice
	weigh := func(n *node) {
		least := d.leastCost(n, others)
		if least.conflict += conflict(n, avoid); (best.node == nil || least.less(best.cost)) && !slices.Contains(s.scouts, n) {
			c, ok := d.standInCost(n, others, least)
			best.weigh(n, c, ok)
		}
	}
	for _, n := range slices.Concat(s.named, j.chooser.markNeighbours(others)) {
		weigh(n)
	}
	for i, n := range j.chooser.sample() {
		// Right after a fault nobody has answered, so that is no flaw yet.
		flawless := best.cost.doubt == 0 && best.cost.conflict == 0 && best.cost.fit == 0 && best.cost.standing == prompt &&
			(best.cost.unheard == 0 || len(s.courting) == 0)
		if best.node != nil && (i >= sampleSize || i >= quickSample && flawless) {
			break
		}
		weigh(n)
	}
	return best.node
}

// leastCost has the parts of a stand-in's cost that are quick to work out.
func (d *proposal) leastCost(n *node, others []*node) cost {
	c := cost{conflict: conflict(n, others), load: 2 * d.job.chooser.places(n)}
	if !d.job.answered(d.s, n) {
		c.unheard = 1
	}
	// An earlier stand-in has pieces of the gap, and a neighbour has the links.
	if !slices.Contains(d.s.named, n) {
		c.stranger = 1
	}
	if d.job.chooser.marked(n) {
		c.load -= d.worthOfLinks(n, others)
	}
	return c
}

// places is n's load in replicas.
func (j *chooser) places(n *node) int { return n.load.members + n.courted + j.weigher.scale.surplus(n) }

// worthOfLinks is at most a third of n's usual load. Only the link to the last member carries writes, so it counts most.
func (d *proposal) worthOfLinks(n *node, others []*node) int {
	if len(others) == 0 {
		return 0
	}
	links := bits.OnesCount64(n.linked)
	if n.linked&(1<<(len(others)-1)) != 0 {
		links += len(others)
	}
	return min(linksWorth, 2*n.load.homes/3) * links / (2 * len(others))
}

// lineUp returns the members' nodes in the order that they will probably have.
func (d *proposal) lineUp() []*node {
	nodes := d.job.nodesOf(d.members)
	if len(nodes) > 1 && countFull(d.members) == len(nodes) {
		head := nodes[d.actingHead(d.members)]
		nodes = slices.Insert(without(nodes, head), 0, head)
	}
	return nodes
}

// onSideOf reports whether n is held back for a standing cut that one of others in its rack has too. The fault is then not n's own.
func (n *node) onSideOf(others []*node) bool {
	return n.is(detect.Up) && !n.record.Draining && !n.health.Unproven() && n.cutOff() &&
		slices.ContainsFunc(others, func(o *node) bool { return o.Rack == n.Rack && o.health.Guilt() > 0 })
}

// standInCost completes c, and reports whether n can stand in at all.
func (d *proposal) standInCost(n *node, others []*node, c cost) (cost, bool) {
	j, s := d.job, d.s
	if !d.eligible(n, others) || j.narrowWith(n, others) || !d.founding && !d.anew && s.record.Config.Index(n.Peer) >= 0 {
		return c, false
	}
	// A short chain is better than one that does not open.
	if s.wasStuck(n) && len(others) >= j.settings.MinCopies && !j.narrow(others) {
		return c, false
	}
	// Two replicas that are stuck would take each other's place without end.
	if hangs := func(o *node) bool { return o.health.Stuck(s.id) }; hangs(n) && slices.ContainsFunc(s.members, hangs) {
		return c, false
	}
	// A better standing is worth a chain's third rack, but not its second.
	if c.standing = n.standing(); c.standing > prompt && len(others) > 1 {
		c.conflict++
	}
	switch c.fit = j.fit(s, n); {
	case s.wasStuck(n):
		c.doubt = 3
	case j.doubts(s, n) || n.outOfRoom():
		c.doubt = 2
	case !n.welcome() && !n.onSideOf(others) || s.damaged(n) || n.health.DiskWait() >= j.options.Stall/2 || n.partedFrom(others):
		c.doubt = 1
	}
	return c, true
}

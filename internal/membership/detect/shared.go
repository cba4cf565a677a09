package detect

import (
	"cmp"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// Many nodes have delays in an overload, and also behind switches that flap. Waiting cures the first, and only
// prolongs the second. An eviction can cause further delays only through the load that it adds. So a delay is
// a sign of overload only if the node felt some load, and nodes that fail as one are one witness.

// idleThrough reports whether n's own gauges rule its load out as the cause of such a delay. The network was then at fault.
func (d *Detector) idleThrough(n *Node, delay time.Duration) bool {
	felt := max(time.Duration(margin*n.coreWaits.left(d.now)), d.excuse(n), d.queueIn(n, network))
	return n.health.Pace != nil && n.health.Pace.Of[cluster.Lag].Known && margin*felt < delay
}

// underLoad returns n's delay, unless it was idle through it. That is weighed anew each time, since the gauges trail a pause.
func (d *Detector) underLoad(n *Node, delay peak) peak {
	if left := time.Duration(delay.left(d.now)); left == 0 || d.idleThrough(n, left) {
		return peak{}
	}
	return delay
}

// sharedNeed is need with one witness for a rack that fails as one, as its nodes share their power and often their
// hosts. That goes for the worst rack, and for any with delays on most nodes while a third of the cluster is in racks that
// have none. It does not go for a rack with most of the nodes, which the others could not stand in for.
func (d *Detector) sharedNeed(but int, floor time.Duration, delay func(*Node) peak) time.Duration {
	if d.need(but, floor, delay) == floor {
		return floor
	}
	var needs []time.Duration
	racks, spared := d.needsByRack(floor, delay), 0
	for _, r := range racks {
		if len(r.needs) == 0 {
			spared += r.heard
		}
	}
	for i, r := range racks {
		asOne := i == 0 || 2*len(r.needs) > r.nodes && 3*spared >= len(d.nodes)
		if asOne && r.name != "" && 2*r.nodes <= len(d.nodes) {
			r.needs = []time.Duration{slices.Max(r.needs)}
		}
		needs = append(needs, r.needs...)
	}
	return allBut(but, floor, needs)
}

// rackNeeds has the time-outs that a rack's nodes need, where those are above the floor.
type rackNeeds struct {
	name         string
	nodes, heard int
	needs        []time.Duration
	sum          time.Duration
}

// needsByRack returns the worst rack first.
func (d *Detector) needsByRack(floor time.Duration, delay func(*Node) peak) []*rackNeeds {
	var racks []*rackNeeds
	byName := map[string]*rackNeeds{}
	for _, n := range d.nodes {
		r := byName[n.rack]
		if r == nil {
			r = &rackNeeds{name: n.rack}
			racks, byName[n.rack] = append(racks, r), r
		}
		if r.nodes++; n.State.InContact() {
			r.heard++
		}
		if need := time.Duration(margin * delay(n).left(d.now)); need > floor {
			r.needs, r.sum = append(r.needs, need), r.sum+need
		}
	}
	slices.SortStableFunc(racks, func(a, b *rackNeeds) int { return cmp.Compare(b.sum, a.sum) })
	return racks
}

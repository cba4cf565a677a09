package plan

import (
	"slices"

	"example.com/catena/internal/membership/detect"
)

// Cuts come in sets: a node, a rack or a switch loses many links at once. So while
// there is a cut no node joins a chain on trust. Its links to the others are checked first, which stops no chain.

const (
	// scoutsAtOnce is how many spare nodes a chain has checked at a time, and maxScouts how many it keeps checking.
	scoutsAtOnce, maxScouts = 3, 16
)

// reach returns the worst of n's links to others. It takes them for sound unless the detector is wary.
func (d *proposal) reach(n *node, others []*node) detect.Reach {
	wary := func(o *node) bool { return d.job.detector.Wary(o.health) }
	// An earlier leader may have known of a cut that keeps a home node away.
	absence, away := d.s.record.AbsenceOf(n.Node)
	if (!away || absence.Since > d.job.ledFrom) && !wary(n) && !slices.ContainsFunc(others, wary) && !n.unreachable(others) {
		return detect.Reached
	}
	worst := detect.Reached
	for _, o := range others {
		worst = max(worst, d.job.detector.Check(n.health, o.health))
	}
	// A verdict may concern two nodes that the record does not name. Asking again also keeps the checks going.
	switch worst {
	case detect.Checking:
		d.checking = true
		d.job.retry(d.s, d.job.options.Heartbeat)
	case detect.Unreached:
		d.thwarted = true
		d.job.retry(d.s, d.job.options.Patience/4)
	case detect.Reached:
	}
	return worst
}

// spare picks a stand-in that is known to reach the members, and has some more checked if there is none.
func (d *proposal) spare() *node {
	s, others := d.s, d.lineUp()
	if d.job.racks.lackSecond && d.job.narrow(others) && slices.ContainsFunc(others, (*node).usable) {
		return nil
	}
	var best choice
	var pending []*node
	for _, n := range s.scouts {
		c, ok := d.standInCost(n, others, d.leastCost(n, others))
		if !ok {
			continue
		}
		switch d.reach(n, others) {
		case detect.Reached:
			best.weigh(n, c, true)
		case detect.Checking:
			pending = append(pending, n)
		case detect.Unreached:
		}
	}
	if best.node != nil {
		return d.orLighter(best.node, others)
	}
	// Those under way count as members for the next pick, which so falls on another rack.
	for tries := 0; len(pending) < scoutsAtOnce && tries < maxScouts; tries++ {
		n := d.cheapestSpare(others, pending)
		if n == nil {
			break
		}
		switch d.reach(n, others) {
		case detect.Reached:
			return n
		case detect.Checking:
			pending = append(pending, n)
		case detect.Unreached:
		}
		s.addScout(n)
	}
	return nil
}

func (s *shard) addScout(n *node) {
	if !slices.Contains(s.scouts, n) {
		s.scouts = append(s.scouts[max(len(s.scouts)+1-maxScouts, 0):], n)
	}
}

// orLighter takes a scout that has passed. If that stands in for many already, it tries a node of its rack or a member's, which
// will probably pass too. Otherwise the first to pass would get every chain that waits. It returns nil for a moment, while that is checked.
func (d *proposal) orLighter(scout *node, others []*node) *node {
	j, s := d.job, d.s
	if 3*j.chooser.places(scout) <= 4*scout.load.homes || slices.Contains(s.courting, scout) || j.now >= s.faultAt+j.options.Patience/3 {
		return scout
	}
	var best choice
	weigh := func(n *node) {
		sameRack := func(o *node) bool { return o.Rack == n.Rack }
		if (sameRack(scout) || slices.ContainsFunc(others, sameRack)) && !n.unreachable(others) {
			c, ok := d.standInCost(n, others, cost{conflict: conflict(n, others), load: j.chooser.places(n)})
			best.weigh(n, c, ok)
		}
	}
	for _, n := range slices.Concat([]*node{scout}, s.scouts) {
		weigh(n)
	}
	for i, n := range j.chooser.sample() {
		if weigh(n); i == quickSample {
			break
		}
	}
	if best.node == nil {
		return scout
	}
	switch s.addScout(best.node); d.reach(best.node, others) {
	case detect.Reached:
		return best.node
	case detect.Checking:
		return nil
	default:
		return scout
	}
}

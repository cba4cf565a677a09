package plan

import (
	"cmp"
	"math/bits"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// A node's excess is the square of what it has beyond easyShare of its fair share, summed over the resources. A heavy
// node makes changes that lower the sum of all excesses, and evening the counts never raises it. So both come to an end.
const (
	easyShare = 1.03
	// A node is heavy from heavyShare until it is down to lightShare, so that weights which waver move nothing.
	heavyShare, lightShare = 1.18, 1.12
	// A change must gain leastGain, and a copy copyPrice more for each fair share of bytes.
	leastGain = 0.0005
	copyPrice = 0.05
	// A copy to a node that has links to the other members counts so much more for each.
	linkBonus = 0.1
	// One balance looks at so many heavy nodes, and for each resource at so many light ones.
	heavyAtOnce, lightAtOnce = 128, 16
	// Weights move nothing while more than one node in awayShare is away.
	awayShare = 8
)

func (c *scale) excess(n *node, b burden) (sum float64) {
	for _, part := range c.share(n, b) {
		over := max(part-easyShare, 0)
		sum += over * over
	}
	return sum
}

// gain returns by how much another home of s would lower the excess.
func (c *scale) gain(s *shard, home []*node) (gain float64) {
	if s.weight == (weight{}) {
		return 0
	}
	change := func(n *node) {
		then := n.load.burden
		if i := slices.Index(s.home, n); i >= 0 {
			then = then.plus(s.weight.at(i, len(s.home)), -1)
		}
		if i := slices.Index(home, n); i >= 0 {
			then = then.plus(s.weight.at(i, len(home)), 1)
		}
		gain += c.excess(n, n.load.burden) - c.excess(n, then)
	}
	for _, n := range s.home {
		change(n)
	}
	for _, n := range home {
		if !slices.Contains(s.home, n) {
			change(n)
		}
	}
	return gain
}

// lighten makes one change for each heavy node: another order of a chain if that helps, since it costs no copy, or else a move.
func (j *balancer) lighten(nodes []*node) (changed bool) {
	if slices.Contains(j.weigher.weighed[:], false) || j.manyAway() {
		return false
	}
	var heavy, light []*node
	for _, n := range j.chooser.sample() {
		if j.stillHeavy(n) && len(heavy) < heavyAtOnce && n.usable() {
			heavy = append(heavy, n)
		}
	}
	if len(heavy) == 0 {
		return false
	}
	slices.SortStableFunc(heavy, func(a, b *node) int { return cmp.Compare(j.weigher.scale.highest(b), j.weigher.scale.highest(a)) })
	nodes = slices.DeleteFunc(slices.Clone(nodes), (*node).lowOnRoom)
	for r := range resources {
		slices.SortStableFunc(nodes, func(a, b *node) int {
			return cmp.Compare(j.weigher.scale.share(a, a.load.burden)[r], j.weigher.scale.share(b, b.load.burden)[r])
		})
		light = append(light, nodes[:min(len(nodes), lightAtOnce)]...)
	}
	for _, n := range heavy {
		if !j.stillHeavy(n) || j.repairer.atStepLimit() {
			continue
		}
		s, home := j.lighterOrder(n)
		if s == nil && n.load.feeding < j.options.Rebuilds {
			s, home = j.lighterPlace(n, light)
		}
		if s != nil {
			j.moveHome(s, home)
			changed = true
		}
	}
	return changed
}

// stillHeavy brings n.heavy up to date, and returns it.
func (j *balancer) stillHeavy(n *node) bool {
	share := j.weigher.scale.highest(n)
	n.heavy = share > heavyShare || n.heavy && share > lightShare
	return n.heavy
}

// manyAway reports whether the nodes have stand-ins' work besides their own, and the best places for a shard may be missing.
func (j *balancer) manyAway() bool {
	away := 0
	for _, n := range j.ring {
		if n.load.homes > 0 && (!n.usable() || n.health.Held) {
			away++
		}
	}
	return awayShare*away > len(j.ring)
}

// movableFrom returns the shards whose homes have n and may change.
func (j *balancer) movableFrom(n *node) (shards []*shard) {
	for _, id := range n.shards {
		if s := j.shards[id]; slices.Contains(s.home, n) && j.homeMayChange(s) {
			shards = append(shards, s)
		}
	}
	return shards
}

// relieves reports whether that home of s would take some of n's burden.
func (s *shard) relieves(n *node, home []*node) bool {
	return s.weight.at(slices.Index(home, n), len(home))[inWork] < s.weight.at(slices.Index(s.home, n), len(s.home))[inWork]
}

func (j *balancer) lighterOrder(n *node) (best *shard, home []*node) {
	most := leastGain
	for _, s := range j.movableFrom(n) {
		for _, head := range s.home {
			for _, tail := range without(s.home, head) {
				order := s.withEnds(head, tail)
				if gain := j.weigher.scale.gain(s, order); gain > most && s.relieves(n, order) {
					best, home, most = s, order, gain
				}
			}
		}
	}
	return best, home
}

// lighterPlace returns the move that gains most for its price.
func (j *balancer) lighterPlace(from *node, light []*node) (best *shard, home []*node) {
	most := 0.0
	for _, s := range j.movableFrom(from) {
		others, price := without(s.home, from), leastGain
		if j.weigher.scale.counts(inBytes) {
			price += copyPrice * float64(s.weight.bytes) / j.weigher.scale.mean[inBytes]
		}
		for _, to := range slices.Concat(light, j.chooser.markNeighbours(others)) {
			if slices.Contains(s.home, to) || to.load.copying > 0 {
				continue
			}
			moved := s.withInstead(from, to)
			worth := j.weigher.scale.gain(s, moved) / price
			if worth <= 1 {
				continue
			}
			if j.chooser.marked(to) {
				worth *= 1 + linkBonus*float64(bits.OnesCount64(to.linked))
			}
			if worth > most && to.welcome() && !j.unsteady(to) && !to.lowOnRoom() && j.mayGive(s, from, to) && j.fit(s, to) == cluster.Roomy {
				best, home, most = s, moved, worth
			}
		}
	}
	return best, home
}

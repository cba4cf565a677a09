package plan

import (
	"cmp"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// chooser ranks the nodes that could be a home, an assembler or a stand-in. It changes no record.
// The costs that depend on a proposed chain are methods of proposal, and are in these files too.
type chooser struct {
	*view
	weigher *weigher

	// mark tells the current pick's marked nodes from those of earlier ones.
	visit int
}

// nodeChoice is the chooser's part of a node.
type nodeChoice struct {
	visit int
	// linked has a bit for each node of the current pick that shares a chain with this one.
	linked uint64
}

// marked reports whether the last markNeighbours has marked n.
func (j *chooser) marked(n *node) bool { return n.visit == j.visit }

const (
	// sampleSize is how many nodes a pick weighs beside the obvious ones. Up to
	// that many it is exact, and beyond it the cost stays flat.
	sampleSize = 128
	// copysetsPerNode is about how many groups the first placement puts a node
	// in. Fewer make batches larger and a loss of all copies rarer; more spread
	// a failed node's work wider.
	copysetsPerNode = 5
)

// cost ranks the candidates for a place. Earlier fields weigh more.
type cost struct {
	doubt, conflict         int
	fit                     cluster.Fit
	standing                standing
	unheard, stranger, load int
}

func (c cost) less(o cost) bool {
	return cmp.Or(c.doubt-o.doubt, c.conflict-o.conflict, int(c.fit-o.fit), int(c.standing-o.standing),
		c.unheard-o.unheard, c.stranger-o.stranger, c.load-o.load) < 0
}

// conflict measures how likely n is to fail together with others.
func conflict(n *node, others []*node) int {
	total := 0
	for _, o := range others {
		if o != n && o.Host == n.Host {
			total += len(others) + 1
		}
		if o != n && o.Rack == n.Rack {
			total++
		}
	}
	return total
}

// markNeighbours marks and returns the nodes that share a chain with these or are about to, and notes with which.
func (j *chooser) markNeighbours(nodes []*node) []*node {
	j.visit++
	var marked []*node
	mark := func(o *node, i int) {
		if o.visit != j.visit {
			o.visit, o.linked = j.visit, 0
			marked = append(marked, o)
		}
		o.linked |= 1 << i
	}
	for i, n := range nodes {
		for _, id := range n.shards[:min(len(n.shards), sampleSize)] {
			for _, o := range j.shards[id].members {
				mark(o, i)
			}
			for _, o := range j.shards[id].courting {
				mark(o, i)
			}
		}
	}
	return marked
}

// choice is the cheapest node so far, or nil.
type choice struct {
	node *node
	cost cost
}

func (best *choice) weigh(n *node, c cost, accepted bool) {
	if accepted && (best.node == nil || c.less(best.cost)) {
		*best = choice{n, c}
	}
}

// sample counts all nodes off, in an order of which any first part is a fair sample.
func (j *chooser) sample() func(func(int, *node) bool) {
	start := j.random.IntN(max(1, len(j.ring)))
	return func(yield func(int, *node) bool) {
		for i := range j.ring {
			if !yield(i, j.ring[(start+i)%len(j.ring)]) {
				return
			}
		}
	}
}

// pick returns the cheapest node that rate accepts, or nil if there is none. It
// weighs known, the neighbours of beside, which rate sees marked, and a sample.
func (j *chooser) pick(beside, known []*node, rate func(*node) (cost, bool)) *node {
	var best choice
	weigh := func(n *node) bool {
		c, ok := rate(n)
		best.weigh(n, c, ok)
		return ok
	}
	for _, n := range slices.Concat(known, j.markNeighbours(beside)) {
		weigh(n)
	}
	weighed := 0
	for _, n := range j.sample() {
		if weigh(n) {
			weighed++
		}
		if weighed == sampleSize {
			break
		}
	}
	return best.node
}

// suits reports whether n may become a home of s beside others.
func (j *chooser) suits(s *shard, n *node, others []*node) bool {
	if !n.welcome() || slices.Contains(others, n) || s.record.Alarmed(n.Node) || j.narrowWith(n, others) {
		return false
	}
	// A member works with the chain, so any of the others from which a cut parts it are the ones to go.
	if slices.Contains(s.members, n) {
		return !n.farFrom(others)
	}
	return !n.partedFrom(others) && !n.unreachable(s.members)
}

// pickHome returns the best further home of s beside others.
func (j *chooser) pickHome(s *shard, others []*node) *node {
	return j.pick(others, nil, func(n *node) (cost, bool) {
		return j.homeCost(s, n, others), j.suits(s, n, others)
	})
}

// homeCost ranks a node that would be full after all others, and one without room last. It is still taken if there is no other, since it may get room.
func (j *chooser) homeCost(s *shard, n *node, others []*node) cost {
	c := cost{conflict: conflict(n, others), fit: j.fit(s, n), load: 2 * (n.load.homes + j.weigher.scale.surplus(n))}
	c.doubt = int(max(c.fit-cluster.Tight, 0))
	if n.visit != j.visit {
		c.load++
	}
	return c
}

// roomyHome returns a further home of s beside others that has room to spare, or nil.
func (j *chooser) roomyHome(s *shard, others []*node) *node {
	return j.pick(others, nil, func(n *node) (cost, bool) {
		return j.homeCost(s, n, others), j.suits(s, n, others) && j.fit(s, n) == cluster.Roomy
	})
}

package plan

import (
	"cmp"
	"slices"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/membership/detect"
	"example.com/catena/internal/membership/state"
)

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
func (p *Planner) markNeighbours(nodes []*node) []*node {
	p.mark++
	var marked []*node
	mark := func(o *node, i int) {
		if o.mark != p.mark {
			o.mark, o.linked = p.mark, 0
			marked = append(marked, o)
		}
		o.linked |= 1 << i
	}
	for i, n := range nodes {
		for _, id := range n.shards[:min(len(n.shards), sampleSize)] {
			for _, o := range p.shards[id].members {
				mark(o, i)
			}
			for _, o := range p.shards[id].courting {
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
func (p *Planner) sample() func(func(int, *node) bool) {
	start := p.random.IntN(max(1, len(p.ring)))
	return func(yield func(int, *node) bool) {
		for i := range p.ring {
			if !yield(i, p.ring[(start+i)%len(p.ring)]) {
				return
			}
		}
	}
}

// pick returns the cheapest node that rate accepts, or nil if there is none. It
// weighs known, the neighbours of beside, which rate sees marked, and a sample.
func (p *Planner) pick(beside, known []*node, rate func(*node) (cost, bool)) *node {
	var best choice
	weigh := func(n *node) bool {
		c, ok := rate(n)
		best.weigh(n, c, ok)
		return ok
	}
	for _, n := range slices.Concat(known, p.markNeighbours(beside)) {
		weigh(n)
	}
	weighed := 0
	for _, n := range p.sample() {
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
func (p *Planner) suits(s *shard, n *node, others []*node) bool {
	if !n.welcome() || slices.Contains(others, n) || s.record.Alarmed(n.Node) || p.narrowWith(n, others) {
		return false
	}
	// A member works with the chain, so any of the others from which a cut parts it are the ones to go.
	if slices.Contains(s.members, n) {
		return !n.farFrom(others)
	}
	return !n.partedFrom(others) && !n.unreachable(s.members)
}

// pickHome returns the best further home of s beside others.
func (p *Planner) pickHome(s *shard, others []*node) *node {
	return p.pick(others, nil, func(n *node) (cost, bool) {
		return p.homeCost(s, n, others), p.suits(s, n, others)
	})
}

// homeCost ranks a node that would be full after all others, and one without room last. It is still taken if there is no other, since it may get room.
func (p *Planner) homeCost(s *shard, n *node, others []*node) cost {
	c := cost{conflict: conflict(n, others), fit: p.fit(s, n), load: 2 * (n.load.homes + p.scale.surplus(n))}
	c.doubt = int(max(c.fit-cluster.Tight, 0))
	if n.mark != p.mark {
		c.load++
	}
	return c
}

func (p *Planner) setHome(s *shard, home []*node) {
	p.noteForecasts(s, home)
	p.edit(s, func(r *state.ShardRecord) { r.Home = namesOf(home) })
}

func (p *Planner) welcomeNodes() []*node {
	return slices.DeleteFunc(slices.Clone(p.ring), func(n *node) bool { return !n.welcome() })
}

// placeFirst gives every shard its home, once enough nodes have come. While
// nodes of another cluster ask for these members, that would found a second one in its place.
func (p *Planner) placeFirst() {
	if len(p.shards[0].home) > 0 || len(p.calling()) > 0 {
		return
	}
	welcome := p.welcomeNodes()
	nodes := len(welcome)
	if nodes < p.settings.MinCopies || p.narrow(welcome) || p.now-p.arrivalAt < p.quietBeforePlacing(nodes) {
		return
	}
	width := min(nodes, p.settings.Replicas)
	share := len(p.shards) * width / nodes
	batch := width * max(1, (share+width*copysetsPerNode-1)/(width*copysetsPerNode))
	for rest := p.shards; len(rest) > 0; {
		var set []*node
		room := min(batch, len(rest))
		for range width {
			n := p.pickHome(rest[0], set)
			set, room = append(set, n), min(room, share-n.load.homes)
		}
		// Each full rotation of the order gives every node one head and one tail.
		count := max(1, room-room%width)
		for i, s := range rest[:count] {
			p.setHome(s, slices.Concat(set[i%width:], set[:i%width]))
			p.touch(s)
		}
		rest = rest[count:]
	}
	for p.balance() {
	}
}

// quietBeforePlacing returns how long no node must have come. Shards placed on
// too few nodes would all have to move.
func (p *Planner) quietBeforePlacing(nodes int) time.Duration {
	switch expected := p.options.FirstNodes; {
	case expected > 0 && nodes >= expected:
		return 0
	case expected == 0 && nodes >= p.settings.Replicas:
		return p.options.Patience
	}
	return 10 * p.options.Patience
}

// rehome replaces the home nodes that are not coming back, fills a short home, and
// gives a place in a narrow one to another rack.
func (p *Planner) rehome(s *shard) {
	p.noteSeparations(s)
	home := s.home
	for i := range max(len(home), p.settings.Replicas) {
		others, needed := home, true
		if i < len(home) {
			if needed = p.abandoned(s, home[i]) || p.yieldsPlace(home, i); !needed && !p.overdue(s, home[i]) {
				continue
			}
			others = without(home, home[i])
		}
		heir := p.heir(s, others, i >= len(home) || !home[i].record.Draining)
		if heir == nil || slices.Contains(home, heir) || !needed && !p.givesWay(s, home[i], heir) {
			p.retry(s, p.options.Patience/4)
			continue
		}
		home = slices.Insert(slices.Clone(others), min(i, len(others)), heir)
	}
	if !slices.Equal(home, s.home) {
		p.setHome(s, home)
	}
}

// heir prefers a node that is in the chain already, and so has some or all of the data.
// One that is being drained must not follow another, or the two would take turns.
func (p *Planner) heir(s *shard, others []*node, mayDrain bool) *node {
	// Nothing can be copied before a second rack is back, and that may bring the old home back too.
	if p.racks.lackSecond {
		return nil
	}
	for _, n := range s.members {
		if p.suits(s, n, others) && p.fit(s, n) < cluster.Filling {
			return n
		}
	}
	if n := p.pickHome(s, others); n != nil {
		return n
	}
	// A disk may never pass its trial, and a drain never find room. A copy on such a node is better than a gap for good.
	for _, n := range s.members {
		lastResort := n.health.Unproven() || n.is(detect.Slow)
		if n.record.Draining {
			lastResort = mayDrain
		}
		if lastResort && n.usable() && !slices.Contains(others, n) && !s.record.Alarmed(n.Node) && !p.narrowWith(n, others) {
			return n
		}
	}
	return nil
}

// abandoned reports whether s cannot have its home node n, however long it waits.
func (p *Planner) abandoned(s *shard, n *node) bool {
	members := s.record.Config.Members
	if isFull(members, n.Node) {
		return false
	}
	if n.gone() || n.record.Draining || s.record.Alarmed(n.Node) {
		return true
	}
	return len(members) > 0 && (p.outgrown(s, n) || n.unreachable(s.members) && !slices.Contains(s.record.Holders(), n.Node))
}

package plan

import (
	"cmp"
	"slices"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/membership/detect"
)

// placeAdded gives homes to the added shards that have none. They are the last ones.
func (p *Planner) placeAdded() {
	if !p.state.Placed() || len(p.shards[len(p.shards)-1].home) > 0 {
		return
	}
	for _, s := range p.shards {
		if len(s.home) > 0 {
			continue
		}
		var home []*node
		for range p.settings.Replicas {
			if n := p.pickHome(s, home); n != nil {
				home = append(home, n)
			}
		}
		if len(home) < p.settings.MinCopies {
			return
		}
		slices.SortStableFunc(home, func(a, b *node) int { return cmp.Compare(a.load.homeHeads, b.load.homeHeads) })
		slices.SortStableFunc(home[1:], func(a, b *node) int { return cmp.Compare(b.load.homeTails, a.load.homeTails) })
		p.setHome(s, home)
		p.touch(s)
	}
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

// yieldsPlace reports whether the node at index i of a full home must make way for another rack.
// One without a rack goes first, and otherwise the last.
func (p *Planner) yieldsPlace(home []*node, i int) bool {
	if len(home) != p.settings.Replicas || !p.narrow(home) {
		return false
	}
	return !home[i].hasRack() || i == len(home)-1 && !slices.ContainsFunc(home, func(n *node) bool { return !n.hasRack() })
}

// noteSeparations records the cuts that keep home nodes out of s, so that the balance gives those no further shards.
func (p *Planner) noteSeparations(s *shard) {
	for _, n := range s.home {
		for _, m := range s.members {
			if n.health.Unreachable(m.health) && n.usable() && m.usable() && !slices.Contains(s.members, n) {
				p.detector.Separate(n.health, m.health)
			}
		}
	}
}

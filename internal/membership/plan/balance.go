package plan

import (
	"cmp"
	"slices"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/membership/detect"
)

// balance changes homes towards an even and well spread placement, as far as
// the throttle allows, and reports whether it changed any. Every step lowers the conflicts,
// or else the heavy nodes' excess, or else evens a count, and raises none before it. So the steps come to an end.
func (p *Planner) balance() bool {
	welcome := p.welcomeNodes()
	// Nothing tells when a node is steady again.
	nodes := slices.DeleteFunc(welcome, p.unsteady)
	p.unbalanced = p.unbalanced || len(nodes) < len(welcome)
	for _, n := range nodes {
		n.passedOver = false
	}
	if len(p.totals) == 0 {
		p.weigh()
	} else {
		p.setScale()
	}
	moved := p.spread(nodes)
	// A new leader must not undo what its predecessor's weights have asked for.
	if slices.ContainsFunc(p.ring, func(n *node) bool { return n.load.homes > 0 && n.session == 0 && n.is(detect.Unheard) }) {
		p.unbalanced = true
		return moved
	}
	moved = p.lighten(nodes) || moved
	moved = p.level(nodes) || moved
	// A node may gain room at any time, which would not have the homes balanced again.
	p.unbalanced = p.unbalanced || slices.ContainsFunc(nodes, func(n *node) bool { return n.passedOver })
	return p.balanceEnds() || moved
}

// unsteady reports whether n keeps failing or is cut off. It would take back the shards that have just left it.
func (p *Planner) unsteady(n *node) bool { return p.detector.Chronic(n.health) || n.cutOff() }

// homeMayChange reports whether s is at home and healthy.
func (p *Planner) homeMayChange(s *shard) bool {
	config := &s.record.Config
	if config.Epoch == 0 {
		return len(s.home) > 0
	}
	if s.changed || s.faulty != 0 || !config.Open || len(config.FullMembers()) != len(s.members) || !s.atHome() {
		return false
	}
	return !slices.ContainsFunc(s.members, func(n *node) bool { return !n.usable() })
}

// moveHome changes s's home, and starts the change in the chain so that the
// throttle counts it.
func (p *Planner) moveHome(s *shard, home []*node) {
	p.setHome(s, home)
	if s.record.Config.Epoch > 0 {
		p.decide(s)
	}
}

func (p *Planner) move(s *shard, from, to *node) { p.moveHome(s, s.withInstead(from, to)) }

// withInstead returns s's home with to in from's place.
func (s *shard) withInstead(from, to *node) []*node {
	home := slices.Clone(s.home)
	home[slices.Index(home, from)] = to
	return home
}

// withEnds returns s's home with that head and that tail.
func (s *shard) withEnds(head, tail *node) []*node {
	return slices.Concat([]*node{head}, without(without(s.home, head), tail), []*node{tail})
}

// mayGive reports whether to may take from's place now, and would spread the home no worse.
func (p *Planner) mayGive(s *shard, from, to *node) bool {
	others := without(s.home, from)
	return p.hasRoom(s, to) && p.suits(s, to, others) && conflict(to, others) <= conflict(from, others)
}

// spread moves shards off draining and full nodes, and out of shared racks and hosts.
func (p *Planner) spread(nodes []*node) (moved bool) {
	racks, hosts := map[string]bool{}, map[string]bool{}
	for _, n := range nodes {
		racks[n.Rack], hosts[n.Host] = true, true
	}
	for _, s := range p.shards {
		crowded := distinct(s.home, rackOf) < min(len(s.home), len(racks)) ||
			distinct(s.home, func(n *node) string { return n.Host }) < min(len(s.home), len(hosts))
		// A cut may be why, and nothing tells which other nodes are behind it.
		crowded = crowded && !slices.ContainsFunc(s.home, (*node).cutOff)
		for _, from := range s.home {
			if !from.record.Draining && !from.outOfRoom() && !crowded || !p.homeMayChange(s) {
				continue
			}
			if to := p.betterHome(s, from); to != nil && p.hasRoom(s, to) {
				p.move(s, from, to)
				moved = true
				break
			}
		}
	}
	return moved
}

// betterHome returns where s should go in place of from, or nil.
func (p *Planner) betterHome(s *shard, from *node) *node {
	others := without(s.home, from)
	if from.record.Draining {
		if to := p.pickHome(s, others); to != nil && p.fit(s, to) < cluster.Filling {
			return to
		}
		// A node may gain room at any time, which would not have the homes balanced again.
		p.unbalanced = true
		return nil
	}
	to := p.roomyHome(s, others)
	if to == nil || !from.outOfRoom() && conflict(to, others) >= conflict(from, others) {
		return nil
	}
	return to
}

func distinct(nodes []*node, place func(*node) string) int {
	count := 0
	for i, n := range nodes {
		if !slices.ContainsFunc(nodes[:i], func(o *node) bool { return place(o) == place(n) }) {
			count++
		}
	}
	return count
}

// level moves shards from the fullest nodes to the emptiest. Moves across the
// mean come first: any other may have to be undone by a later one.
func (p *Planner) level(nodes []*node) bool {
	if len(nodes) == 0 {
		return false
	}
	slices.SortStableFunc(nodes, func(a, b *node) int { return cmp.Compare(a.load.homes, b.load.homes) })
	total := 0
	for _, n := range nodes {
		total += n.load.homes
	}
	if p.pour(nodes, total/len(nodes), (total+len(nodes)-1)/len(nodes)) {
		return true
	}
	return !slices.ContainsFunc(nodes, func(n *node) bool { return n.load.copying > 0 }) && p.pour(nodes, 0, total)
}

// pour moves shards from nodes with more than floor to much emptier nodes with
// fewer than ceiling. The nodes are sorted, emptiest first.
func (p *Planner) pour(nodes []*node, floor, ceiling int) (moved bool) {
	homes := make([]int, len(nodes))
	for i, n := range nodes {
		homes[i] = n.load.homes
	}
	// Where racks differ in size, most pairs can never trade. Noting which racks
	// a node has nothing for keeps that from being found out anew for each pair.
	barred := make([][]string, len(nodes))
	for _, to := range nodes {
		if to.lowOnRoom() || p.scale.highest(to) > easyShare {
			continue
		}
		for i := len(nodes) - 1; i >= 0 && to.load.homes < ceiling && to.load.copying < p.options.Rebuilds; i-- {
			from, keeps := nodes[i], max(floor, to.load.homes+1)
			if homes[i] <= keeps {
				break
			}
			if from.load.homes <= keeps || slices.Contains(barred[i], to.Rack) {
				continue
			}
			if s, tooHeavy := p.gift(from, to); s != nil {
				p.move(s, from, to)
				moved = true
			} else if from.Rack != to.Rack && !to.passedOver && !tooHeavy {
				barred[i] = append(barred[i], to.Rack)
			}
		}
	}
	return moved
}

// gift picks the shard of from's that gives to the fewest new neighbours. tooHeavy says that some were passed over for their weight.
func (p *Planner) gift(from, to *node) (best *shard, tooHeavy bool) {
	p.markNeighbours([]*node{to})
	most := -1
	for _, s := range p.movableFrom(from) {
		if !p.mayGive(s, from, to) {
			continue
		}
		if p.scale.gain(s, s.withInstead(from, to)) < 0 {
			tooHeavy = true
			continue
		}
		if p.fit(s, to) != cluster.Roomy {
			to.passedOver = true
			continue
		}
		if known := len(slices.DeleteFunc(without(s.home, from), func(n *node) bool { return n.mark != p.mark })); known > most {
			best, most = s, known
		}
	}
	to.passedOver = to.passedOver && best == nil
	return best, tooHeavy
}

// balanceEnds reorders homes to even out the heads and the tails.
func (p *Planner) balanceEnds() bool {
	reordered := 0
	for _, s := range p.shards {
		head, tail := s.bestEnds()
		if head == nil || !p.homeMayChange(s) || slices.ContainsFunc(s.home, func(n *node) bool { return n.load.copying > 0 }) {
			continue
		}
		home := s.withEnds(head, tail)
		if p.scale.gain(s, home) < 0 {
			continue
		}
		p.moveHome(s, home)
		if reordered++; len(p.steps) >= maxSteps && s.record.Config.Epoch > 0 {
			break
		}
	}
	return reordered > 0
}

// bestEnds returns a head and tail with less to do than the present ones, or nil.
func (s *shard) bestEnds() (head, tail *node) {
	last := len(s.home) - 1
	if last < 1 {
		return nil, nil
	}
	load := func(h, t int) int {
		sum := s.home[h].load.homeHeads + s.home[t].load.homeTails
		if h != 0 {
			sum++
		}
		if t != last {
			sum++
		}
		return sum
	}
	lowest := load(0, last)
	for h := range s.home {
		for t := range s.home {
			if h != t && load(h, t) < lowest {
				head, tail, lowest = s.home[h], s.home[t], load(h, t)
			}
		}
	}
	return head, tail
}

package plan

import (
	"cmp"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/detect"
)

// balancer moves and reorders the homes of healthy shards, until the nodes' counts and burdens are even.
type balancer struct {
	*view
	chooser  *chooser
	weigher  *weigher
	repairer *repairer
	// decide runs all jobs on a shard at once, so that the next move sees the steps and copies of this one.
	decide func(*shard)

	// balanceAt is the earliest time for the next round.
	balanceAt time.Duration
}

// balance changes homes towards an even and well spread placement, as far as
// the throttle allows, and reports whether it changed any. Every step lowers the conflicts,
// or else the heavy nodes' excess, or else evens a count, and raises none before it. So the steps come to an end.
func (j *balancer) balance() bool {
	welcome := j.welcomeNodes()
	// Nothing tells when a node is steady again.
	nodes := slices.DeleteFunc(welcome, j.unsteady)
	j.unbalanced = j.unbalanced || len(nodes) < len(welcome)
	for _, n := range nodes {
		n.passedOver = false
	}
	if len(j.weigher.totals) == 0 {
		j.weigher.weigh()
	} else {
		j.weigher.setScale()
	}
	moved := j.spread(nodes)
	// A new leader must not undo what its predecessor's weights have asked for.
	if slices.ContainsFunc(j.ring, func(n *node) bool { return n.load.homes > 0 && n.session == 0 && n.is(detect.Unheard) }) {
		j.unbalanced = true
		return moved
	}
	moved = j.lighten(nodes) || moved
	moved = j.level(nodes) || moved
	// A node may gain room at any time, which would not have the homes balanced again.
	j.unbalanced = j.unbalanced || slices.ContainsFunc(nodes, func(n *node) bool { return n.passedOver })
	return j.balanceEnds() || moved
}

// unsteady reports whether n keeps failing or is cut off. It would take back the shards that have just left it.
func (j *balancer) unsteady(n *node) bool { return j.detector.Chronic(n.health) || n.cutOff() }

// homeMayChange reports whether s is at home and healthy.
func (j *balancer) homeMayChange(s *shard) bool {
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
func (j *balancer) moveHome(s *shard, home []*node) {
	j.setHome(s, home)
	if s.record.Config.Epoch > 0 {
		j.decide(s)
	}
}

func (j *balancer) move(s *shard, from, to *node) { j.moveHome(s, s.withInstead(from, to)) }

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
func (j *balancer) mayGive(s *shard, from, to *node) bool {
	others := without(s.home, from)
	return j.hasRoom(s, to) && j.chooser.suits(s, to, others) && conflict(to, others) <= conflict(from, others)
}

// spread moves shards off draining and full nodes, and out of shared racks and hosts.
func (j *balancer) spread(nodes []*node) (moved bool) {
	racks, hosts := map[string]bool{}, map[string]bool{}
	for _, n := range nodes {
		racks[n.Rack], hosts[n.Host] = true, true
	}
	for _, s := range j.shards {
		crowded := distinct(s.home, rackOf) < min(len(s.home), len(racks)) ||
			distinct(s.home, func(n *node) string { return n.Host }) < min(len(s.home), len(hosts))
		// A cut may be why, and nothing tells which other nodes are behind it.
		crowded = crowded && !slices.ContainsFunc(s.home, (*node).cutOff)
		for _, from := range s.home {
			if !from.record.Draining && !from.outOfRoom() && !crowded || !j.homeMayChange(s) {
				continue
			}
			if to := j.betterHome(s, from); to != nil && j.hasRoom(s, to) {
				j.move(s, from, to)
				moved = true
				break
			}
		}
	}
	return moved
}

// betterHome returns where s should go in place of from, or nil.
func (j *balancer) betterHome(s *shard, from *node) *node {
	others := without(s.home, from)
	if from.record.Draining {
		if to := j.chooser.pickHome(s, others); to != nil && j.fit(s, to) < cluster.Filling {
			return to
		}
		// A node may gain room at any time, which would not have the homes balanced again.
		j.unbalanced = true
		return nil
	}
	to := j.chooser.roomyHome(s, others)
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
func (j *balancer) level(nodes []*node) bool {
	if len(nodes) == 0 {
		return false
	}
	slices.SortStableFunc(nodes, func(a, b *node) int { return cmp.Compare(a.load.homes, b.load.homes) })
	total := 0
	for _, n := range nodes {
		total += n.load.homes
	}
	if j.pour(nodes, total/len(nodes), (total+len(nodes)-1)/len(nodes)) {
		return true
	}
	return !slices.ContainsFunc(nodes, func(n *node) bool { return n.load.copying > 0 }) && j.pour(nodes, 0, total)
}

// pour moves shards from nodes with more than floor to much emptier nodes with
// fewer than ceiling. The nodes are sorted, emptiest first.
func (j *balancer) pour(nodes []*node, floor, ceiling int) (moved bool) {
	homes := make([]int, len(nodes))
	for i, n := range nodes {
		homes[i] = n.load.homes
	}
	// Where racks differ in size, most pairs can never trade. Noting which racks
	// a node has nothing for keeps that from being found out anew for each pair.
	barred := make([][]string, len(nodes))
	for _, to := range nodes {
		if to.lowOnRoom() || j.weigher.scale.highest(to) > easyShare {
			continue
		}
		for i := len(nodes) - 1; i >= 0 && to.load.homes < ceiling && to.load.copying < j.options.Rebuilds; i-- {
			from, keeps := nodes[i], max(floor, to.load.homes+1)
			if homes[i] <= keeps {
				break
			}
			if from.load.homes <= keeps || slices.Contains(barred[i], to.Rack) {
				continue
			}
			if s, tooHeavy := j.gift(from, to); s != nil {
				j.move(s, from, to)
				moved = true
			} else if from.Rack != to.Rack && !to.passedOver && !tooHeavy {
				barred[i] = append(barred[i], to.Rack)
			}
		}
	}
	return moved
}

// gift picks the shard of from's that gives to the fewest new neighbours. tooHeavy says that some were passed over for their weight.
func (j *balancer) gift(from, to *node) (best *shard, tooHeavy bool) {
	j.chooser.markNeighbours([]*node{to})
	most := -1
	for _, s := range j.movableFrom(from) {
		if !j.mayGive(s, from, to) {
			continue
		}
		if j.weigher.scale.gain(s, s.withInstead(from, to)) < 0 {
			tooHeavy = true
			continue
		}
		if j.fit(s, to) != cluster.Roomy {
			to.passedOver = true
			continue
		}
		if known := len(slices.DeleteFunc(without(s.home, from), func(n *node) bool { return !j.chooser.marked(n) })); known > most {
			best, most = s, known
		}
	}
	to.passedOver = to.passedOver && best == nil
	return best, tooHeavy
}

// balanceEnds reorders homes to even out the heads and the tails.
func (j *balancer) balanceEnds() bool {
	reordered := 0
	for _, s := range j.shards {
		head, tail := s.bestEnds()
		if head == nil || !j.homeMayChange(s) || slices.ContainsFunc(s.home, func(n *node) bool { return n.load.copying > 0 }) {
			continue
		}
		home := s.withEnds(head, tail)
		if j.weigher.scale.gain(s, home) < 0 {
			continue
		}
		j.moveHome(s, home)
		if reordered++; j.repairer.atStepLimit() && s.record.Config.Epoch > 0 {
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

package plan

import (
	"cmp"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/detect"
)

// placer gives each shard its first home, and another in place of a node that is gone, overdue or out of room.
type placer struct {
	*view
	chooser   *chooser
	balancer  *balancer
	rebuilder *Rebuilder

	// arrivalAt is when a new node last registered.
	arrivalAt time.Duration
}

// placeAdded gives homes to the added shards that have none. They are the last ones.
func (j *placer) placeAdded() {
	if !j.state.Placed() || len(j.shards[len(j.shards)-1].home) > 0 {
		return
	}
	for _, s := range j.shards {
		if len(s.home) > 0 {
			continue
		}
		var home []*node
		for range j.settings.Replicas {
			if n := j.chooser.pickHome(s, home); n != nil {
				home = append(home, n)
			}
		}
		if len(home) < j.settings.MinCopies {
			return
		}
		slices.SortStableFunc(home, func(a, b *node) int { return cmp.Compare(a.load.homeHeads, b.load.homeHeads) })
		slices.SortStableFunc(home[1:], func(a, b *node) int { return cmp.Compare(b.load.homeTails, a.load.homeTails) })
		j.setHome(s, home)
		j.touch(s)
	}
}

// placeFirst gives every shard its home, once enough nodes have come. While
// nodes of another cluster ask for these members, that would found a second one in its place.
func (j *placer) placeFirst() {
	if len(j.shards[0].home) > 0 || len(j.rebuilder.calling()) > 0 {
		return
	}
	welcome := j.welcomeNodes()
	nodes := len(welcome)
	if nodes < j.settings.MinCopies || j.narrow(welcome) || j.now-j.arrivalAt < j.quietBeforePlacing(nodes) {
		return
	}
	width := min(nodes, j.settings.Replicas)
	share := len(j.shards) * width / nodes
	batch := width * max(1, (share+width*copysetsPerNode-1)/(width*copysetsPerNode))
	for rest := j.shards; len(rest) > 0; {
		var set []*node
		room := min(batch, len(rest))
		for range width {
			n := j.chooser.pickHome(rest[0], set)
			set, room = append(set, n), min(room, share-n.load.homes)
		}
		// Each full rotation of the order gives every node one head and one tail.
		count := max(1, room-room%width)
		for i, s := range rest[:count] {
			j.setHome(s, slices.Concat(set[i%width:], set[:i%width]))
			j.touch(s)
		}
		rest = rest[count:]
	}
	for j.balancer.balance() {
	}
}

// quietBeforePlacing returns how long no node must have come. Shards placed on
// too few nodes would all have to move.
func (j *placer) quietBeforePlacing(nodes int) time.Duration {
	switch expected := j.options.FirstNodes; {
	case expected > 0 && nodes >= expected:
		return 0
	case expected == 0 && nodes >= j.settings.Replicas:
		return j.options.Patience
	}
	return 10 * j.options.Patience
}

// rehome replaces the home nodes that are not coming back, fills a short home, and
// gives a place in a narrow one to another rack.
func (j *placer) rehome(s *shard) {
	j.noteSeparations(s)
	home := s.home
	for i := range max(len(home), j.settings.Replicas) {
		others, needed := home, true
		if i < len(home) {
			if needed = j.abandoned(s, home[i]) || j.yieldsPlace(home, i); !needed && !j.overdue(s, home[i]) {
				continue
			}
			others = without(home, home[i])
		}
		heir := j.heir(s, others, i >= len(home) || !home[i].record.Draining)
		if heir == nil || slices.Contains(home, heir) || !needed && !j.givesWay(s, home[i], heir) {
			j.retry(s, j.options.Patience/4)
			continue
		}
		home = slices.Insert(slices.Clone(others), min(i, len(others)), heir)
	}
	if !slices.Equal(home, s.home) {
		j.setHome(s, home)
	}
}

// heir prefers a node that is in the chain already, and so has some or all of the data.
// One that is being drained must not follow another, or the two would take turns.
func (j *placer) heir(s *shard, others []*node, mayDrain bool) *node {
	// Nothing can be copied before a second rack is back, and that may bring the old home back too.
	if j.racks.lackSecond {
		return nil
	}
	for _, n := range s.members {
		if j.chooser.suits(s, n, others) && j.fit(s, n) < cluster.Filling {
			return n
		}
	}
	if n := j.chooser.pickHome(s, others); n != nil {
		return n
	}
	// A disk may never pass its trial, and a drain never find room. A copy on such a node is better than a gap for good.
	for _, n := range s.members {
		lastResort := n.health.Unproven() || n.is(detect.Slow)
		if n.record.Draining {
			lastResort = mayDrain
		}
		if lastResort && n.usable() && !slices.Contains(others, n) && !s.record.Alarmed(n.Node) && !j.narrowWith(n, others) {
			return n
		}
	}
	return nil
}

// abandoned reports whether s cannot have its home node n, however long it waits.
func (j *placer) abandoned(s *shard, n *node) bool {
	members := s.record.Config.Members
	if isFull(members, n.Node) {
		return false
	}
	if n.gone() || n.record.Draining || s.record.Alarmed(n.Node) {
		return true
	}
	return len(members) > 0 && (j.outgrown(s, n) || n.unreachable(s.members) && !slices.Contains(s.record.Holders(), n.Node))
}

// yieldsPlace reports whether the node at index i of a full home must make way for another rack.
// One without a rack goes first, and otherwise the last.
func (j *placer) yieldsPlace(home []*node, i int) bool {
	if len(home) != j.settings.Replicas || !j.narrow(home) {
		return false
	}
	return !home[i].hasRack() || i == len(home)-1 && !slices.ContainsFunc(home, func(n *node) bool { return !n.hasRack() })
}

// noteSeparations records the cuts that keep home nodes out of s, so that the balance gives those no further shards.
func (j *placer) noteSeparations(s *shard) {
	for _, n := range s.home {
		for _, m := range s.members {
			if n.health.Unreachable(m.health) && n.usable() && m.usable() && !slices.Contains(s.members, n) {
				j.detector.Separate(n.health, m.health)
			}
		}
	}
}

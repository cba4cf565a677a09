package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/catena/internal/base/protocol/cluster"
)

// Condition sums a shard up. A higher one is worse.
type Condition int

// The conditions.
const (
	Whole       Condition = iota
	Moving                // it has all its full copies, and a joiner
	Degraded              // it lacks a full copy
	OneRack               // its full copies share a rack, and it needs two
	LastCopy              // it has one full copy, and should have more
	Unavailable           // it takes no writes
	conditions
)

func (c Condition) String() string {
	return [...]string{"whole", "moving", "degraded", "one_rack", "last_copy", "unavailable"}[c]
}

// Condition returns the shard's condition in a cluster with so many replicas.
func (s *Shard) Condition(replicas int) Condition {
	switch full := len(s.fullMembers()); {
	case !s.Available:
		return Unavailable
	case s.Whole:
		return Whole
	case s.OneRack:
		return OneRack
	case full >= replicas:
		return Moving
	case full == 1:
		return LastCopy
	}
	return Degraded
}

func (s *Shard) fullMembers() []Member {
	return slices.DeleteFunc(slices.Clone(s.Members), func(m Member) bool { return m.State != cluster.Full })
}

// Split divides unavailable shards. Those that are changing have enough full
// members and wait for none of them nor for a rack, so they need only a new epoch, and no operator.
func (s *Status) Split(unavailable []*Shard) (stuck, changing []*Shard) {
	for _, shard := range unavailable {
		full := shard.fullMembers()
		awaited := func(m Member) bool { return slices.Contains(shard.WaitsFor, m.Node) }
		if len(full) < s.Settings.MinCopies || shard.NeedsRack || slices.ContainsFunc(full, awaited) {
			stuck = append(stuck, shard)
		} else {
			changing = append(changing, shard)
		}
	}
	return stuck, changing
}

// ByCondition groups the shards, in order of their IDs.
func (s *Status) ByCondition() (groups [conditions][]*Shard) {
	for i := range s.Shards {
		c := s.Shards[i].Condition(s.Settings.Replicas)
		groups[c] = append(groups[c], &s.Shards[i])
	}
	return groups
}

// Troubled lists the shards of which there is something to say, the worst first.
func (s *Status) Troubled() (shards []*Shard) {
	groups := s.ByCondition()
	groups[Whole] = slices.DeleteFunc(groups[Whole], func(shard *Shard) bool { return shard.Problem == "" && !shard.Crowded })
	for _, group := range slices.Backward(groups[:]) {
		shards = append(shards, group...)
	}
	return shards
}

// Rack is the nodes that name one rack.
type Rack struct {
	Name  string
	Nodes []*Node
	Down  int
}

// Racks groups the nodes. Racks and nodes are in the order of CompareNames.
func (s *Status) Racks() (racks []Rack) {
	nodes := make([]*Node, len(s.Nodes))
	for i := range nodes {
		nodes[i] = &s.Nodes[i]
	}
	slices.SortFunc(nodes, func(a, b *Node) int { return cmp.Or(CompareNames(a.Rack, b.Rack), CompareNames(a.Name, b.Name)) })
	for _, n := range nodes {
		if len(racks) == 0 || racks[len(racks)-1].Name != n.Rack {
			racks = append(racks, Rack{Name: n.Rack})
		}
		r := &racks[len(racks)-1]
		if r.Nodes = append(r.Nodes, n); n.State == cluster.NodeDown {
			r.Down++
		}
	}
	return racks
}

// CompareNames orders names as people do, with node9 before node10.
func CompareNames[S ~string](a, b S) int {
	stem := func(name S) string { return strings.TrimRight(string(name), "0123456789") }
	return cmp.Or(cmp.Compare(stem(a), stem(b)), cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
}

// Summary counts the shards that work, in a sentence or two.
func (s *Status) Summary() string {
	if len(s.Shards) == 0 {
		return "Nothing is known about the shards yet."
	}
	groups, start := s.ByCondition(), "Of"
	if !s.Current || s.Rebuild != nil {
		start = "As last known, of"
	}
	full, writable, closed := s.OutOfRoom(), 0, cmp.Or(s.Rebuild, &RebuildNeed{}).Closed
	for _, shard := range s.Shards {
		if _, isClosed := slices.BinarySearch(closed, shard.ID); !isClosed && shard.Available && shard.Access == cluster.Unrestricted {
			writable++
		}
	}
	summary := fmt.Sprintf("%s %d shards, %d take writes and %d are whole, with %d replicas.",
		start, len(s.Shards), writable-full, len(groups[Whole]), s.Settings.Replicas)
	if full > 0 {
		summary += fmt.Sprintf(" For want of disk space, %d can take no more data.", full)
	}
	return summary
}

// lastResort names the rebuild, unless most members are running and so have a better command to offer.
func (s *Status) lastResort() string {
	running := slices.DeleteFunc(slices.Clone(s.Membership), func(m ServiceMember) bool { return m.State == ServiceDown })
	if 2*len(running) > len(s.Membership) {
		return ""
	}
	return orRebuild
}

// Findings says what is wrong and what the cluster waits for, the worst first.
// Like cases share a finding, so a lost rack takes no more lines than a lost node.
func (s *Status) Findings() []string {
	var f findings
	switch {
	case s.Rebuild != nil:
		f.rebuild(s.Rebuild)
	case s.Current:
		groups := s.ByCondition()
		stuck, changing := s.Split(groups[Unavailable])
		f.lostRanges(s)
		f.awaitedArchives(s)
		f.access(s)
		f.shards(stuck, "takes no writes", "take no writes")
		f.recovery(s)
		f.keptCopies(s)
		f.nodes(s.Racks())
		f.disks(s)
		f.obstacles(s)
		f.shards(changing, "holds writes back while its chain changes", "hold writes back while their chains change")
		f.shards(groups[LastCopy], "has only one full copy", "have only one full copy")
		f.shards(groups[OneRack], "has its full copies in one rack", "have their full copies in one rack")
		f.shards(groups[Degraded], "takes writes, but lacks a full copy", "take writes, but lack a full copy")
		f.shards(groups[Moving], "is moving, with all its copies", "are moving, with all their copies")
		f.shards(s.Crowded(), "spans fewer racks than it should", "span fewer racks than they should")
		f.shards(slices.DeleteFunc(groups[Whole], func(s *Shard) bool { return s.Problem == "" }), "is whole, with a warning", "are whole, with a warning")
	case len(s.Shards) == 0:
		f.add("the membership service is unreachable or has no quorum, and this process has had no map from it yet" + s.lastResort())
	default:
		f.add(noQuorum + s.lastResort())
		f.access(s)
		f.shards(s.ByCondition()[Unavailable], "takes no writes", "take no writes")
		f.nodes(s.Racks())
	}
	f.members(s.Membership)
	return f
}

type findings []string

func (f *findings) add(finding string) { *f = append(*f, finding) }

func because(finding, reason string) string {
	if reason == "" {
		return finding
	}
	return finding + ": " + reason
}

func (f *findings) shards(shards []*Shard, one, many string) {
	if len(shards) == 0 {
		return
	}
	first := shards[0]
	if len(shards) == 1 {
		f.add(because(fmt.Sprintf("shard %d %s", first.ID, one), first.Problem))
		return
	}
	var awaited []cluster.NodeName
	for _, s := range shards {
		awaited = append(awaited, s.WaitsFor...)
	}
	slices.SortFunc(awaited, CompareNames)
	finding := fmt.Sprintf("%d shards %s", len(shards), many)
	if len(awaited) > 0 {
		finding += ", and wait for " + Some(slices.Compact(awaited))
	}
	f.add(fmt.Sprintf("%s (such as %s)", finding, because(fmt.Sprintf("shard %d", first.ID), first.Problem)))
}

func (f *findings) nodes(racks []Rack) {
	byState := map[cluster.NodeState][]*Node{}
	for _, r := range racks {
		if r.Name != "" && r.Down > 1 && r.Down == len(r.Nodes) {
			f.add(fmt.Sprintf("all %d nodes of rack %s are down", r.Down, r.Name))
			continue
		}
		for _, n := range r.Nodes {
			if n.State != cluster.NodeUp || n.SlowCause != "" {
				byState[n.State] = append(byState[n.State], n)
			}
		}
	}
	for _, state := range []cluster.NodeState{cluster.NodeDown, cluster.NodeStalled, cluster.NodeSlow} {
		f.nodesThatAre(string(state), byState[state])
	}
	f.nodesThatAre("slow but not replaced", byState[cluster.NodeUp])
}

func (f *findings) nodesThatAre(what string, nodes []*Node) {
	if len(nodes) == 0 {
		return
	}
	first := nodes[0]
	if len(nodes) == 1 {
		f.add(because(fmt.Sprintf("node %s is %s", first.Name, what), first.Problem))
		return
	}
	names := make([]cluster.NodeName, len(nodes))
	for i, n := range nodes {
		names[i] = n.Name
	}
	finding := fmt.Sprintf("%d nodes are %s: %s", len(nodes), what, Some(names))
	if first.SlowCause != "" {
		if first.Rack != "" && !slices.ContainsFunc(nodes, func(n *Node) bool { return n.Rack != first.Rack }) {
			finding += ", all in rack " + first.Rack
		}
		finding += fmt.Sprintf(" (such as %s)", because(string(first.Name), first.Problem))
	}
	f.add(finding)
}

// Obstructed lists the nodes that have an obstacle, the draining ones first.
func (s *Status) Obstructed() []Node {
	nodes := slices.DeleteFunc(slices.Clone(s.Nodes), func(n Node) bool { return n.Obstacle == "" })
	last := map[bool]int{false: 1}
	slices.SortFunc(nodes, func(a, b Node) int { return cmp.Or(last[a.Draining]-last[b.Draining], CompareNames(a.Name, b.Name)) })
	return nodes
}

func (f *findings) obstacles(s *Status) {
	nodes := s.Obstructed()
	if len(nodes) == 0 {
		return
	}
	finding := fmt.Sprintf("node %s: %s", nodes[0].Name, nodes[0].Obstacle)
	if len(nodes) > 1 {
		finding += fmt.Sprintf(" (moves from or to %d more nodes wait too)", len(nodes)-1)
	}
	f.add(finding)
}

func (f *findings) members(members []ServiceMember) {
	for i, m := range members {
		alike := func(other ServiceMember) bool { return other.State == m.State && other.Problem == m.Problem }
		if m.State == ServiceUp || m.Problem != "" && slices.ContainsFunc(members[:i], alike) {
			continue
		}
		names := []string{m.Name}
		for _, other := range members[i+1:] {
			if m.Problem != "" && alike(other) {
				names = append(names, other.Name)
			}
		}
		if len(names) == 1 {
			f.add(because(fmt.Sprintf("membership member %s is %s", m.Name, m.State), m.Problem))
		} else {
			f.add(because(fmt.Sprintf("membership members %s are %s", Some(names), m.State), m.Problem))
		}
	}
}

// Some lists the first few items, and counts the rest.
func Some[T any](items []T) string {
	const most = 6
	var texts []string
	for _, item := range items[:min(len(items), most)] {
		texts = append(texts, fmt.Sprint(item))
	}
	if len(items) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(texts, ", "), len(items)-most)
	}
	return strings.Join(texts, ", ")
}

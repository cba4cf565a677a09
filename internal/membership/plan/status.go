package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/membership/detect"
	"example.com/catena/internal/membership/state"
)

// Explanation says how a shard is doing.
type Explanation struct {
	// Available is set if the shard takes writes, as far as the service knows.
	Available bool `json:"available"`
	// Whole is set if it also has all its full members, in enough racks, and no joiner.
	Whole bool `json:"whole"`
	// Crowded is set if its members span fewer racks than the cluster has for them.
	Crowded bool `json:"crowded,omitempty"`
	// OneRack is set if its full members share a rack, although it needs two.
	OneRack bool `json:"one_rack,omitempty"`
	// NeedsRack is set while no node of a second rack can join.
	NeedsRack bool `json:"needs_rack,omitempty"`
	// Problem is empty if there is nothing to say.
	Problem  string             `json:"problem,omitempty"`
	WaitsFor []cluster.NodeName `json:"waits_for,omitempty"`
	// RecoversWithout lists the nodes that RecoverWithout would end the wait for.
	RecoversWithout []cluster.NodeName `json:"recovers_without,omitempty"`
	// Unsure is set if those nodes may hold a later chain than any that has reported.
	Unsure bool `json:"unsure,omitempty"`
	// Lapsed is set if an operator's word has lapsed, and what it was given for is still out of reach.
	Lapsed bool `json:"lapsed,omitempty"`
	// KeptBy lists the nodes that keep a copy or a file under an alarm.
	KeptBy []cluster.NodeName `json:"kept_by,omitempty"`
	// TooOld lists those among them whose writes the chain may have after all.
	TooOld []cluster.NodeName `json:"too_old,omitempty"`
}

// NodeInfo says how a node is doing.
type NodeInfo struct {
	state.NodeRecord
	// Replicas counts the chains that the node is in.
	Replicas int `json:"replicas"`
	// NeededBy counts the shards that keep it from being removed, sealed ones included.
	NeededBy int `json:"needed_by"`
	// Why says what keeps the node out of chains, if anything does.
	Why string `json:"why,omitempty"`
	// Obstacle says why its drain does not end, or why it is not given its share.
	Obstacle string `json:"obstacle,omitempty"`
	// SlowCause names the gauge by which a slow node was found so, if there is one.
	SlowCause string `json:"slow_cause,omitempty"`
	// Knows is the highest level of its program, and Level the one that it has in force, if it is in contact.
	Knows, Level release.Level `json:",omitzero"`
	// Disk is the node's last account of it.
	Disk cluster.Disk `json:"disk"`
}

// Nodes describes the nodes in the map, sorted by name.
func (p *Planner) Nodes() []NodeInfo {
	var infos []NodeInfo
	for _, r := range p.state.NodesAfter(0) {
		infos = p.AppendNode(infos, r.Name)
	}
	slices.SortFunc(infos, func(a, b NodeInfo) int { return cmp.Compare(a.Name, b.Name) })
	return infos
}

// AppendNode adds the description of one node, if it is in the map.
func (p *Planner) AppendNode(infos []NodeInfo, name cluster.NodeName) []NodeInfo {
	n, record := p.nodes[name], p.state.Node(name)
	if n == nil || record == nil || record.Removed {
		return infos
	}
	info := NodeInfo{NodeRecord: *record, Replicas: n.load.members, Why: p.why(n), Obstacle: p.obstacle(n), SlowCause: n.slowCause(), Disk: n.disk}
	if !n.gone() {
		info.NeededBy = len(p.needing(n))
	}
	if n.inContact() {
		info.Knows, info.Level = n.Knows, n.Levels.InForce
	}
	return append(infos, info)
}

func (p *Planner) why(n *node) string {
	switch {
	case n.gone():
		return "its disk was declared destroyed"
	case n.outdated:
		return "its program is too old for the cluster's level: " + replaceProgram
	case n.is(detect.Failed):
		return "neither the service nor its neighbours can reach it"
	case !n.inContact():
		return "it is not in contact with the service"
	case n.outOfRoom():
		return whyNoRoom(&n.disk)
	case n.is(detect.Stalled):
		return fmt.Sprintf("its disk has not answered for %v", n.health.DiskWait().Round(10*time.Millisecond))
	case n.is(detect.Leaving):
		return "it is shutting down"
	case n.record.Draining && len(p.needing(n)) > 0:
		return "it is being drained"
	case n.record.Draining:
		return "it is drained, and can be removed"
	case n.is(detect.Slow):
		return whySlow(n.health.Cause())
	case n.health.Held && n.health.Unproven():
		return "its disk has stalled, and it joins no chain until that is quick again"
	case n.health.Held:
		return fmt.Sprintf("it has failed lately, and joins no chain for %v", p.detector.HeldFor(n.health).Round(100*time.Millisecond))
	case n.hasSlowLink():
		return n.whySlowLink()
	case n.lowOnRoom():
		return whyNoRoom(&n.disk)
	}
	return p.whyContested(n)
}

// Explain says in plain words what is wrong with a shard, and which nodes it
// waits for. It describes the Change in flight as if it had been applied.
func (p *Planner) Explain(id cluster.ShardID) Explanation {
	if int(id) >= len(p.shards) {
		return Explanation{Problem: "there is no such shard"}
	}
	s := p.shards[id]
	var e Explanation
	switch config := &s.record.Config; {
	case config.Epoch == 0:
		wanted := max(cmp.Or(p.options.FirstNodes, p.settings.Replicas), p.settings.MinCopies)
		e.note("not placed yet: %d nodes are up, and %d are expected", len(p.welcomeNodes()), wanted)
		p.explainWaitForRack(s, p.welcomeNodes(), &e)
	case config.Recovery != nil:
		p.explainRecovery(s, &e)
	default:
		p.explainChain(s, &e)
	}
	p.explainKept(s, &e)
	s.explainForfeits(&e)
	return e
}

func (e *Explanation) note(format string, args ...any) {
	if e.Problem != "" {
		e.Problem += "; "
	}
	e.Problem += fmt.Sprintf(format, args...)
}

// waitFor adds nodes to WaitsFor, and returns their names as a phrase.
func (e *Explanation) waitFor(nodes ...*node) string {
	var names []string
	for _, n := range nodes {
		if names = append(names, string(n.Node)); !slices.Contains(e.WaitsFor, n.Node) {
			e.WaitsFor = append(e.WaitsFor, n.Node)
		}
	}
	return strings.Join(names, ", ")
}

var faultWords = [...]string{
	stalled: "has a stalled disk",
	leaving: "is shutting down",
	severed: "is cut off from another member",
	stuck:   "has a replica that is stuck",
	damaged: "has a damaged database",
	failed:  "is down",
	lost:    "has restarted or lost its copy",
}

func (p *Planner) explainChain(s *shard, e *Explanation) {
	r, t := s.record, p.triage(s)
	e.Available = r.Config.Open
	for i, m := range r.Config.Members {
		switch n, c := s.members[i], t.of[i]; {
		case c == unheard && n.health.State.Down():
			e.Available = false
			e.note("%s %s", e.waitFor(n), faultWords[failed])
		case c == unheard:
			e.note("%s is not in contact with the service", n.Node)
		case c.fault():
			e.Available = e.Available && c == leaving
			e.note("%s %s", e.waitFor(n), faultWords[c])
		case m.Role == cluster.Joiner:
			e.note("%s is catching up", e.waitFor(n))
		case m.Role == cluster.StandIn && r.IsHome(m.Node):
			e.note("%s logs new writes, and waits for its turn to copy the rest", n.Node)
		case m.Role == cluster.StandIn:
			e.note("%s stands in", n.Node)
		}
	}
	s.explainRefusals(e)
	p.explainCuts(s, &t, e)
	p.explainRacks(s, &t, e)
	e.Whole = e.Available && p.whole(s)
	if !r.Config.Open {
		e.note("epoch %d is not open yet", r.Config.Epoch)
	}
	if len(s.members) < p.settings.Replicas {
		e.note("the chain has %d of %d members, and no other node can join", len(s.members), p.settings.Replicas)
	}
	if s.faulty != 0 && t.hasFull(s) && p.usableNodes() < p.settings.MinCopies {
		e.note("fewer than the %d nodes of min-copies are up", p.settings.MinCopies)
	}
	for _, n := range s.home {
		if _, away := s.record.AbsenceOf(n.Node); away && !e.Whole && !slices.Contains(s.members, n) && !n.gone() {
			left := p.graceLeft(s, n).Round(time.Second)
			e.note("waiting for %s, whose copy is rebuilt elsewhere after %v", e.waitFor(n), left)
		}
	}
}

// usableNodes counts the usable nodes, up to MinCopies.
func (p *Planner) usableNodes() int {
	count := 0
	for _, n := range p.ring {
		if n.usable() && count < p.settings.MinCopies {
			count++
		}
	}
	return count
}

// whyContested names another process that asks for n's name, if one does.
func (p *Planner) whyContested(n *node) string {
	switch others := p.claiming(n); {
	case len(others) == 0:
		return ""
	case n.hasDisk(others[0].run):
		return fmt.Sprintf("it runs on a copy of the folder of the process at %s, which may have writes that it lacks: stop one of the two", others[0].address)
	default:
		return fmt.Sprintf("the process at %s asks for its name, and is turned away", others[0].address)
	}
}

// Access returns a shard's access, as its head last reported it.
func (p *Planner) Access(id cluster.ShardID) cluster.Access { return p.shards[id].access }

// Backlog returns the archive that a shard's head last reported to be behind.
func (p *Planner) Backlog(id cluster.ShardID) (archive string, behind bool) {
	if s := p.shards[id]; len(s.members) > 0 {
		head, _ := s.report(s.members[0])
		return head.Archive, head.Backlog
	}
	return "", false
}

// Unchecked returns cluster.Report.Unchecked, as the shard's head last reported it.
func (p *Planner) Unchecked(id cluster.ShardID) string { return p.shards[id].unchecked }

// Rivals returns the nodes of one history, if a shard waits for a choice between two.
func (p *Planner) Rivals(id cluster.ShardID) []cluster.NodeName {
	s := p.shards[id]
	if recovery := s.record.Config.Recovery; recovery == nil || recovery.Assembly != nil {
		return nil
	}
	return namesOf(p.rivalsUp(s, p.tally(s)))
}

// Irreplaceable reports whether a node is short of room, and would stay in all its chains if its disk were full.
// Its heads then have no reason to hold writes back.
func (p *Planner) Irreplaceable(name cluster.NodeName) bool {
	n := p.nodes[name]
	return n != nil && n.lowOnRoom() && !slices.ContainsFunc(n.shards, func(id cluster.ShardID) bool {
		s := p.shards[id]
		d, i := proposal{p: p, s: s, members: s.record.Config.Members}, slices.Index(s.members, n)
		// A chain that has just let the node go may not have told it yet.
		return i < 0 && (s.changed || !s.record.Config.Open) || i >= 0 && d.relievedOf(i) != nil
	})
}

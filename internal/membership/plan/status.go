package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/detect"
	"example.com/catena/internal/membership/state"
)

// Status tells an operator what the other jobs are doing, and what they wait for. It changes no record.
type Status struct {
	*view
	chooser   *chooser
	repairer  *repairer
	recoverer *recoverer
	placer    *placer
	balancer  *balancer
	registrar *Registrar
}

// shardStatus is the part of a shard that only Status uses.
type shardStatus struct {
	// toldAt is the beginning of the last Stoppage that was returned.
	toldAt time.Duration
}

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
	// Keepable lists the nodes that KeepHistory may name, if AcceptLoss needs a name.
	Keepable []cluster.NodeName `json:"keepable,omitempty"`
	// Lapsed is set if an operator's word has lapsed, and what it was given for is still out of reach.
	Lapsed bool `json:"lapsed,omitempty"`
	// KeptBy lists the nodes that keep a copy or a file under an alarm.
	KeptBy []cluster.NodeName `json:"kept_by,omitempty"`
	// TooOld lists those among them whose writes the chain may have after all.
	TooOld []cluster.NodeName `json:"too_old,omitempty"`
	// RowsKeptBy names one of the replicas, if they keep the rows of a range that the shard has given up.
	RowsKeptBy cluster.NodeName `json:"rows_kept_by,omitempty"`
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
	// SlowCause names the gauge by which the node is far slower than its peers, whether or not it has lost its places for that.
	SlowCause string `json:"slow_cause,omitempty"`
	// Knows is the highest level of its program, and Level the one that it has in force, if it is in contact.
	Knows, Level release.Level `json:",omitzero"`
	// Disk is the node's last account of it.
	Disk cluster.Disk `json:"disk"`
}

// Nodes describes the nodes in the map, sorted by name.
func (j *Status) Nodes() []NodeInfo {
	var infos []NodeInfo
	for _, r := range j.state.NodesAfter(0) {
		infos = j.AppendNode(infos, r.Name)
	}
	slices.SortFunc(infos, func(a, b NodeInfo) int { return cmp.Compare(a.Name, b.Name) })
	return infos
}

// AppendNode adds the description of one node, if it is in the map.
func (j *Status) AppendNode(infos []NodeInfo, name cluster.NodeName) []NodeInfo {
	n, record := j.nodes[name], j.state.Node(name)
	if n == nil || record == nil || record.Removed {
		return infos
	}
	info := NodeInfo{NodeRecord: *record, Replicas: n.load.members, Why: j.why(n), Obstacle: j.obstacle(n), SlowCause: n.slowCause(), Disk: n.disk}
	if c := j.detector.Drag(n.health); c != nil {
		info.SlowCause = c.Gauge.String()
	}
	if !n.gone() {
		info.NeededBy = len(j.needing(n))
	}
	if n.inContact() {
		info.Knows, info.Level = n.Knows, n.Levels.InForce
	}
	return append(infos, info)
}

func (j *Status) why(n *node) string {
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
	case n.record.Draining && len(j.needing(n)) > 0:
		return "it is being drained"
	case n.record.Draining:
		return "it is drained, and can be removed"
	case n.is(detect.Slow) && j.detector.BenchedFor(n.health) > 0:
		return fmt.Sprintf("it keeps falling behind, and is not tried again for %v unless it restarts: %s", j.detector.BenchedFor(n.health).Round(time.Second), whySlow(n.health.Cause()))
	case n.is(detect.Slow):
		return whySlow(n.health.Cause())
	case n.health.Held && n.health.Unproven():
		return "its disk has stalled, and it joins no chain until that is quick again"
	case n.health.Held:
		return fmt.Sprintf("it has failed lately, and joins no chain for %v", j.detector.HeldFor(n.health).Round(100*time.Millisecond))
	case j.detector.Drag(n.health) != nil:
		return whyDrags(j.detector.Drag(n.health))
	case n.hasSlowLink():
		return n.whySlowLink()
	case n.lowOnRoom():
		return whyNoRoom(&n.disk)
	}
	return j.whyContested(n)
}

// Explain says in plain words what is wrong with a shard, and which nodes it
// waits for. It describes the Change in flight as if it had been applied.
func (j *Status) Explain(id cluster.ShardID) Explanation {
	if int(id) >= len(j.shards) {
		return Explanation{Problem: "there is no such shard"}
	}
	s := j.shards[id]
	var e Explanation
	switch config := &s.record.Config; {
	case config.Epoch == 0:
		wanted := max(cmp.Or(j.options.FirstNodes, j.settings.Replicas), j.settings.MinCopies)
		e.note("not placed yet: %d nodes are up, and %d are expected", len(j.welcomeNodes()), wanted)
		j.explainWaitForRack(s, j.welcomeNodes(), &e)
	case config.Recovery != nil:
		j.explainRecovery(s, &e)
	default:
		j.explainChain(s, &e)
	}
	j.explainKept(s, &e)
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

func (j *Status) explainChain(s *shard, e *Explanation) {
	r, t := s.record, j.repairer.triage(s)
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
	j.explainCuts(s, &t, e)
	j.explainRacks(s, &t, e)
	e.Whole = e.Available && j.whole(s)
	if !r.Config.Open {
		e.note("epoch %d is not open yet", r.Config.Epoch)
	}
	if len(s.members) < j.settings.Replicas {
		e.note("the chain has %d of %d members, and no other node can join", len(s.members), j.settings.Replicas)
	}
	if s.faulty != 0 && t.hasFull(s) && j.usableNodes() < j.settings.MinCopies {
		e.note("fewer than the %d nodes of min-copies are up", j.settings.MinCopies)
	}
	for _, n := range s.home {
		if _, away := s.record.AbsenceOf(n.Node); away && !e.Whole && !slices.Contains(s.members, n) && !n.gone() {
			left := j.placer.graceLeft(s, n).Round(time.Second)
			e.note("waiting for %s, whose copy is rebuilt elsewhere after %v", e.waitFor(n), left)
		}
	}
}

// usableNodes counts the usable nodes, up to MinCopies.
func (j *Status) usableNodes() int {
	count := 0
	for _, n := range j.ring {
		if n.usable() && count < j.settings.MinCopies {
			count++
		}
	}
	return count
}

// whyContested names another process that asks for n's name, if one does.
func (j *Status) whyContested(n *node) string {
	switch others := j.registrar.claiming(n); {
	case len(others) == 0:
		return ""
	case n.hasDisk(others[0].run):
		return fmt.Sprintf("it runs on a copy of the folder of the process at %s, which may have writes that it lacks: stop one of the two", others[0].address)
	default:
		return fmt.Sprintf("the process at %s asks for its name, and is turned away", others[0].address)
	}
}

// Access returns a shard's access, as its head last reported it.
func (j *Status) Access(id cluster.ShardID) cluster.Access { return j.shards[id].access }

// Backlog returns the archive that a shard's head last reported to be behind.
func (j *Status) Backlog(id cluster.ShardID) (archive string, behind bool) {
	if s := j.shards[id]; len(s.members) > 0 {
		head, _ := s.report(s.members[0])
		return head.Archive, head.Backlog
	}
	return "", false
}

// Unchecked returns cluster.Report.Unchecked, as the shard's head last reported it.
func (j *Status) Unchecked(id cluster.ShardID) string { return j.shards[id].unchecked }

// Rivals returns the nodes of one history, if a shard waits for a choice between two.
func (j *Status) Rivals(id cluster.ShardID) []cluster.NodeName {
	s := j.shards[id]
	if recovery := s.record.Config.Recovery; recovery == nil || recovery.Assembly != nil {
		return nil
	}
	return namesOf(j.recoverer.rivalsUp(s, j.recoverer.tally(s)))
}

// Irreplaceable reports whether a node is short of room, and would stay in all its chains if its disk were full.
// Its heads then have no reason to hold writes back.
func (j *Status) Irreplaceable(name cluster.NodeName) bool {
	n := j.nodes[name]
	return n != nil && n.lowOnRoom() && !slices.ContainsFunc(n.shards, func(id cluster.ShardID) bool {
		s := j.shards[id]
		d, i := proposal{job: j.repairer, s: s, members: s.record.Config.Members}, slices.Index(s.members, n)
		// A chain that has just let the node go may not have told it yet.
		return i < 0 && (s.changed || !s.record.Config.Open) || i >= 0 && d.relievedOf(i) != nil
	})
}

// LostRanges returns the hashes that no shard owns. It names none while a range may be between two owners, or a table is not certain.
func (j *Status) LostRanges() []cluster.HashRange {
	var owned []cluster.Ownership
	var founded cluster.Hash
	for _, s := range j.shards {
		config := &s.record.Config
		known := config.Open && s.claim(s.members[0], config.Members[0].Peer).Epoch == config.Epoch
		if !known || config.Spell.Moving() || s.access == cluster.Surveying || s.access.LacksRestore() {
			return nil
		}
		table := config.Ranges
		if int(s.id) < j.settings.Shards {
			founding := cluster.Owners{Founders: j.settings.Shards}.At(founded)
			table, founded = cluster.Latest([]cluster.RangeTable{table, {founding}}), founding.Last+1
		}
		owned = append(owned, slices.DeleteFunc(slices.Clone(table), func(o cluster.Ownership) bool { return o.Shard != s.id })...)
	}
	lost, _ := cluster.Unowned(owned, cluster.AllHashes) // a range with two owners is not lost
	return lost
}

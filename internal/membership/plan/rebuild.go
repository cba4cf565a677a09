package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/state"
)

// Rebuilder halts a service that is older than the nodes' folders, and builds a new state from those.
type Rebuilder struct {
	*view

	// behind, if not empty, says how a node has shown that the state is out of date.
	behind string
	// callers are the nodes that wait for a rebuild, sorted by name.
	callers []caller
	// forked has the shards that they have shown to be on a history of their own.
	forked map[cluster.ShardID]bool
	// removals has the newest that any caller of each cluster has shown.
	removals map[cluster.ID]cluster.Removals
}

// caller is a node that has been turned away until the service is rebuilt.
type caller struct {
	*cluster.Registration
	heardAt time.Duration
}

// epochs returns how far any shard is known to have come in the caller's generation.
func (c caller) epochs() cluster.Epoch {
	first := c.Binding.FirstEpoch()
	highest := first
	for _, m := range c.Memos {
		if m.Highest.Generation() == c.Binding.Generation {
			highest = max(highest, m.Highest)
		}
	}
	return highest - first
}

func (j *Rebuilder) noteCaller(r *cluster.Registration) {
	if r.Binding.Cluster == "" {
		return
	}
	if r.Removals.Version > j.removals[r.Binding.Cluster].Version {
		j.removals[r.Binding.Cluster] = r.Removals
	}
	c := caller{r, j.now}
	switch i, found := findCaller(j.calling(), r.Node); {
	case j.removed(c) || found && j.callers[i].outranks(c):
	case found:
		j.callers[i] = c
	default:
		j.callers = slices.Insert(j.callers, i, c)
	}
}

// outranks reports whether other is at another address, on what may be a copy of c's folder or that of a removed namesake.
func (c caller) outranks(other caller) bool {
	copied := slices.Contains(other.Runs, c.Run)
	return other.Address != c.Address && (copied || other.Removals.Version == 0 && c.Removals.Version > 0)
}

// removed reports whether any caller has known that c's folder was removed, and none has known better.
func (j *Rebuilder) removed(c caller) bool {
	return c.Continues(j.removals[c.Binding.Cluster].Runs[c.Node])
}

func findCaller(callers []caller, name cluster.NodeName) (int, bool) {
	return slices.BinarySearchFunc(callers, name, func(c caller, name cluster.NodeName) int { return cmp.Compare(c.Node, name) })
}

// calling returns the callers that are still trying, apart from those that were removed.
func (j *Rebuilder) calling() []caller {
	j.callers = slices.DeleteFunc(j.callers, func(c caller) bool { return j.now-c.heardAt > 2*j.options.Patience || j.removed(c) })
	return j.callers
}

// RebuildNeed says why the service must be rebuilt, and what that would start from.
type RebuildNeed struct {
	Reason string
	// Reported lists the nodes that ask for the rebuild, and Absent the others that their memos name.
	Reported, Absent []cluster.NodeName
	// Closed lists the shards whose resumed chains are told to serve no call.
	Closed []cluster.ShardID
}

// NeedsRebuild returns nil if no node knows more than the service.
func (j *Rebuilder) NeedsRebuild() *RebuildNeed {
	callers := j.calling()
	if j.behind == "" && len(callers) == 0 {
		return nil
	}
	need := &RebuildNeed{Reason: "it is older than the nodes' folders: " + j.behind, Closed: j.state.Forked()}
	if j.behind == "" {
		need.Reason = fmt.Sprintf("it began with empty folders, and nodes of cluster %s are asking for it", callers[0].Binding.Cluster)
	}
	if len(need.Closed) > 0 {
		need.Reason += fmt.Sprintf(". It may have recovered %d of the shards from older folders, and has those chains serve no call", len(need.Closed))
	}
	for _, c := range callers {
		need.Reported = append(need.Reported, c.Node)
	}
	for _, memos := range j.memosByShard(callers) {
		for _, m := range newestChain(memos).Members {
			if _, reported := findCaller(callers, m.Node); !reported {
				need.Absent = append(need.Absent, m.Node)
			}
		}
	}
	slices.Sort(need.Absent)
	need.Absent = slices.Compact(need.Absent)
	return need
}

// Attestation is an operator's word on the nodes that do not ask for a rebuild.
type Attestation struct {
	// Nodes is how many nodes the cluster had. No folder can prove that a list of them is complete.
	Nodes int
	// Stopped nodes may come back with their folders. The disks of Destroyed ones are gone for good.
	Stopped, Destroyed []cluster.NodeName
}

// Rebuild replaces the whole state with one that is made from the callers' memos.
// It begins a new generation, in which every shard is sealed and then recovered.
// The id must be random. Once the change is applied, the State needs a new Planner.
func (j *Rebuilder) Rebuild(a Attestation, id uint32) (*state.Change, error) {
	need, callers := j.NeedsRebuild(), j.calling()
	switch {
	case need == nil:
		return nil, errors.New("no node asks for a rebuild. If the service is in order, there is nothing to do. " +
			"Otherwise start all members with empty folders, and the nodes with their own")
	case len(callers) == 0:
		return nil, errors.New("no node has reported yet: start the nodes")
	}
	// Only a cluster's first start says whether it awaits a restore, and the members' flags may have changed since.
	settings := j.settings
	settings.AwaitRestore = slices.ContainsFunc(callers, func(c caller) bool { return c.Binding.Settings.AwaitRestore })
	if err := cmp.Or(checkCallers(callers, settings, len(a.Stopped) > 0), a.check(need)); err != nil {
		return nil, err
	}
	binding := cluster.Binding{Cluster: callers[0].Binding.Cluster, Settings: settings, Generation: j.state.Binding().Generation + 1, Rebuild: id}
	change := &state.Change{Format: state.Format, Base: j.state.Version(), Rebuild: &binding}
	// Every shard is recovered anew, by nodes that have stored this level.
	change.RaiseLevels(release.At(release.Lowest))
	for _, c := range callers {
		binding.Generation = max(binding.Generation, c.Binding.Generation.After(c.epochs()))
		change.RaiseLevels(c.Levels.Join(j.state.Levels()))
		change.Nodes = append(change.Nodes, &state.NodeRecord{Node: mapNode(c.Registration), PID: c.PID, Dir: c.Dir, Release: c.Release})
	}
	absent := slices.Concat(a.Stopped, a.Destroyed)
	hadRule := mayHaveHadRule(callers)
	for _, name := range absent {
		change.Nodes = append(change.Nodes, &state.NodeRecord{
			Node: cluster.Node{Name: name, State: cluster.NodeDown}, MayBeRack: hadRule, Destroyed: slices.Contains(a.Destroyed, name),
		})
	}
	change.Nodes = withRemovals(change.Nodes, j.removals[binding.Cluster].Runs)
	memos, count := j.memosByShard(callers), j.countShown(callers)
	for id := range cluster.ShardID(len(memos)) {
		if err := j.checkNumbers(id, memos[id]); err != nil {
			return nil, err
		}
		r := j.rebuiltShard(memos[id], absent, callers[int(id)%len(callers)].Node)
		r.Config.Shard, r.Config.Epoch, r.Config.Count = id, binding.FirstEpoch(), count
		// The service has forgotten which shards were in doubt.
		doubtRanges(r)
		recall(r, callers)
		change.Shards = append(change.Shards, r)
	}
	return change, nil
}

// withRemovals returns the records of a rebuild with what the folders know of removed nodes.
func withRemovals(nodes []*state.NodeRecord, removed cluster.RemovedRuns) []*state.NodeRecord {
	for _, name := range removed.Names() {
		if i := slices.IndexFunc(nodes, func(r *state.NodeRecord) bool { return r.Name == name }); i >= 0 {
			nodes[i].Follow(removed[name])
		} else if len(removed[name]) > 0 {
			nodes = append(nodes, new(remains(name, removed[name])))
		}
	}
	return nodes
}

// mayHaveHadRule reports whether the cluster may have had enough racks for the rule of two.
// If no folder has stored their number, the absent nodes are taken for one rack more than the callers have.
func mayHaveHadRule(callers []caller) bool {
	stored, named := 0, map[string]bool{}
	for _, c := range callers {
		if stored = max(stored, c.Racks); c.Rack != "" {
			named[c.Rack] = true
		}
	}
	return cmp.Or(stored, len(named)+1) >= racksForRule
}

// checkCallers sees that the callers are of one cluster, with the settings that the members were started with.
func checkCallers(callers []caller, settings cluster.Settings, othersMayReturn bool) error {
	first, stored := callers[0], false
	for _, c := range callers {
		if c.Binding.Cluster != first.Binding.Cluster {
			return fmt.Errorf("node %q is of cluster %q, and node %q of cluster %q: stop the nodes that do not belong here",
				first.Node, first.Binding.Cluster, c.Node, c.Binding.Cluster)
		}
		switch s := c.Binding.Settings; s {
		case settings:
			stored = true
		case cluster.Settings{}:
		default:
			return fmt.Errorf("the nodes' cluster has other settings: start all members with empty folders and with --shards %d --replicas %d --min-copies %d --id-window %v",
				s.Shards, s.Replicas, s.MinCopies, s.IDWindow)
		}
	}
	if stored {
		return nil
	}
	return checkShardCount(callers, settings.Shards, othersMayReturn)
}

// checkShardCount is for folders that do not store it. With the wrong number, keys would be looked for in the wrong shard.
func checkShardCount(callers []caller, given int, othersMayReturn bool) error {
	held := false
	for _, c := range callers {
		beyond := func(m cluster.Memo) bool { return int(m.Shard) >= given }
		if held = held || c.HoldsCopies(); !c.ShardCounts.Allows(given) || slices.ContainsFunc(c.Memos, beyond) {
			return fmt.Errorf("the keys of node %q are not where --shards %d would put them: start all members with empty folders and the cluster's settings", c.Node, given)
		}
	}
	if othersMayReturn && !held {
		return fmt.Errorf("the nodes that have reported have no copy to check --shards %d against: start one that has", given)
	}
	return nil
}

// check sees that every node has either reported or been named.
func (a *Attestation) check(need *RebuildNeed) error {
	named := slices.Concat(a.Stopped, a.Destroyed)
	for i, name := range named {
		switch {
		case name == "":
			return errors.New("a node's name is empty")
		case slices.Contains(named[:i], name):
			return fmt.Errorf("node %q is named twice", name)
		case slices.Contains(need.Reported, name):
			return fmt.Errorf("node %q is running with its folder, so it is neither stopped nor destroyed", name)
		}
	}
	const advice = "start the others, or make sure that they are stopped and name each with --stopped or --destroyed"
	missing := slices.DeleteFunc(slices.Clone(need.Absent), func(name cluster.NodeName) bool { return slices.Contains(named, name) })
	switch counted := len(need.Reported) + len(named); {
	case len(missing) > 0:
		return fmt.Errorf("these nodes have reported: %s. Their folders also name %s: %s", joinNames(need.Reported), joinNames(missing), advice)
	case counted < a.Nodes:
		return fmt.Errorf("only %d of the %d nodes are accounted for. These have reported: %s; %s", counted, a.Nodes, joinNames(need.Reported), advice)
	case counted > a.Nodes:
		return fmt.Errorf("--nodes is %d, but %d nodes have reported or are named: %s", a.Nodes, counted, joinNames(slices.Concat(need.Reported, named)))
	}
	return nil
}

func joinNames(names []cluster.NodeName) string {
	texts := make([]string, len(names))
	for i, name := range names {
		texts[i] = string(name)
	}
	return strings.Join(texts, ", ")
}

// memosByShard leaves out shards that the members were not started with. Those make Rebuild refuse.
func (j *Rebuilder) memosByShard(callers []caller) [][]memo {
	memos := make([][]memo, max(j.settings.Shards, j.countShown(callers)))
	for _, c := range callers {
		for _, m := range c.Memos {
			if int(m.Shard) < len(memos) {
				memos[m.Shard] = append(memos[m.Shard], memo{c.Node, m})
			}
		}
	}
	return memos
}

// rebuiltShard returns a seal that asks everyone who may have the newest writes: the
// newest chain, all that have a copy, and all that are absent. A shard that
// nobody knows of is given to the fallback, where it can only start empty.
func (j *Rebuilder) rebuiltShard(memos []memo, absent []cluster.NodeName, fallback cluster.NodeName) *state.ShardRecord {
	chain := newestChain(memos)
	asked := slices.Clone(chain.Members)
	ask := func(name cluster.NodeName) {
		if indexOf(asked, name) < 0 {
			asked = append(asked, cluster.Member{Peer: cluster.Peer{Node: name}, Role: cluster.Joiner})
		}
	}
	for _, m := range memos {
		if m.Held {
			ask(m.from)
		}
	}
	if len(asked) == 0 {
		ask(fallback)
	}
	r := &state.ShardRecord{Unsure: true, Rebuilt: true}
	noteChain(r, chain)
	for _, m := range asked[:min(len(asked), j.settings.Replicas)] {
		r.Home = append(r.Home, m.Node)
	}
	for _, name := range absent {
		ask(name)
	}
	r.LastOpen, r.Former = asked, asked
	r.Config.Recovery = &cluster.Recovery{Asked: r.Holders()}
	return r
}

// countShown returns the highest Config.Count that the service or a caller knows of.
func (j *Rebuilder) countShown(callers []caller) int {
	count := j.state.Shard(0).Config.Count
	for _, c := range callers {
		count = max(count, c.Count)
		if len(c.Recalled) > j.settings.Shards && c.Binding.Settings.Shards == j.settings.Shards {
			count = max(count, len(c.Recalled))
		}
		for _, m := range c.Memos {
			count = max(count, m.Count)
		}
	}
	return min(count, cluster.MaxShards)
}

// checkNumbers refuses a rebuild from copies that took part in two chains of one number, as an older copy of the service
// may have ordered. A position then names two entries, and no recovery could tell the histories apart.
func (j *Rebuilder) checkNumbers(id cluster.ShardID, memos []memo) error {
	ours := j.state.Past(id)
	for _, m := range memos {
		if !m.Held || m.Epoch == 0 || m.Taken != m.Epoch {
			continue
		}
		issued, _ := ours.Find(m.Epoch)
		reused := issued != nil && issued.Sum != 0 && issued.Sum != state.SumMembers(m.Members)
		for _, other := range memos {
			twin := other.Epoch == m.Epoch && !slices.Equal(other.Members, m.Members)
			if other.Held && other.Taken >= m.Epoch && (twin || reused && ours.Contradicted(other.Memo) == 0) {
				return fmt.Errorf("nodes %q and %q have different histories of shard %d under epoch %d, which an older copy of the service has used again: "+
					"stop the nodes that have the one to give up, save their folders, empty them, and name them with --destroyed", m.from, other.from, id, m.Epoch)
			}
		}
	}
	return nil
}

package state

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
)

// ErrOutdated is Apply's answer to a Change that was made from another version.
var ErrOutdated = errors.New("the change was made from another version of the state")

// State is the replicated state of the membership service. Its JSON form is
// the snapshot format.
type State struct {
	binding cluster.Binding
	version cluster.MapVersion
	levels  release.Levels
	clock   time.Duration
	// behind, if not empty, says why only a rebuild may change the state.
	behind string
	forked []cluster.ShardID
	nodes  history[cluster.NodeName, *NodeRecord]
	shards history[cluster.ShardID, *ShardRecord]
	pasts  map[cluster.ShardID]Past
	turns  turns
	// standbys is never changed in place.
	standbys []string
}

// MaxReplicas keeps a chain, joiners included, within the 64 bits in which the planner notes its faulty members.
const MaxReplicas = 15

// CheckSettings says why a cluster cannot be bootstrapped with s.
func CheckSettings(s cluster.Settings) error {
	switch {
	case s.Shards < 1:
		return fmt.Errorf("a cluster needs at least 1 shard, not %d", s.Shards)
	case s.Replicas < 1 || s.Replicas > MaxReplicas:
		return fmt.Errorf("a chain has from 1 to %d replicas, not %d", MaxReplicas, s.Replicas)
	case s.MinCopies < 1 || s.MinCopies > s.Replicas:
		return fmt.Errorf("min-copies must be from 1 to the %d replicas, not %d", s.Replicas, s.MinCopies)
	}
	return nil
}

// NewState returns version 1 of a cluster with no nodes, whose first placement sets its level. The settings must
// pass CheckSettings.
func NewState(id cluster.ID, settings cluster.Settings) *State {
	s := &State{binding: cluster.Binding{Cluster: id, Settings: settings}, version: 1}
	for i := range settings.Shards {
		shard := cluster.ShardID(i)
		s.shards.put(shard, &ShardRecord{Config: cluster.Config{Shard: shard}}, s.version)
	}
	return s
}

// Cluster returns the cluster's ID.
func (s *State) Cluster() cluster.ID { return s.binding.Cluster }

// Settings returns the cluster's settings.
func (s *State) Settings() cluster.Settings { return s.binding.Settings }

// Binding returns what the cluster's nodes store about it.
func (s *State) Binding() cluster.Binding { return s.binding }

// Level returns the level in force.
func (s *State) Level() release.Level { return s.levels.InForce }

// Levels returns that level and the pinned one.
func (s *State) Levels() release.Levels { return s.levels }

// Placed reports whether the shards have been given to nodes. Until then the
// cluster has no data, and a rebuild may turn it into another.
func (s *State) Placed() bool { return len(s.Shard(0).Home) > 0 }

// Behind reports whether a node has shown that the state is out of date.
func (s *State) Behind() bool { return s.behind != "" }

// Version returns the version of the map, which each Apply that changes it raises by one.
func (s *State) Version() cluster.MapVersion { return s.version }

// Shard returns a shard's record, or nil if there is no such shard.
func (s *State) Shard(id cluster.ShardID) *ShardRecord { return s.shards.get(id) }

// Node returns a node's record, or nil if there has never been one.
func (s *State) Node(name cluster.NodeName) *NodeRecord { return s.nodes.get(name) }

// NodesAfter returns the nodes' records that have changed after that version, in the order of their changes.
func (s *State) NodesAfter(since cluster.MapVersion) []*NodeRecord {
	return s.nodes.recordsAfter(since)
}

// ShardsAfter is NodesAfter for the shards.
func (s *State) ShardsAfter(since cluster.MapVersion) []*ShardRecord {
	return s.shards.recordsAfter(since)
}

// Past returns a shard's latest epochs and seals. The next Apply may change them.
func (s *State) Past(id cluster.ShardID) Past { return s.pasts[id] }

// Clock returns the service's own clock, as the last change has recorded it.
func (s *State) Clock() time.Duration { return s.clock }

// WhyBehind says how a node has shown that the state is out of date, or is empty.
func (s *State) WhyBehind() string { return s.behind }

// Forked lists in order the shards that a halted service has closed.
func (s *State) Forked() []cluster.ShardID { return s.forked }

// Standbys lists in order the archives that a standby follows.
func (s *State) Standbys() []string { return s.standbys }

// Apply makes the change, or returns an error and changes nothing.
func (s *State) Apply(c *Change) error {
	if err := CheckFormat("change", c.Format); err != nil {
		return err
	}
	if c.Base != s.version {
		return fmt.Errorf("%w: %d, not %d", ErrOutdated, c.Base, s.version)
	}
	if slices.Contains(c.Nodes, nil) || slices.Contains(c.Shards, nil) {
		return errors.New("the change holds an empty record")
	}
	if c.Rebuild == nil && s.behind != "" {
		if len(c.Forked) <= len(s.forked) {
			return ErrBehind
		}
		// The version stays, since a node with a higher one knows better.
		s.forked = c.Forked
		return nil
	}
	for _, r := range c.Shards {
		old := s.Shard(r.Config.Shard)
		if added := old == nil && int(r.Config.Shard) < r.Config.Count; !added && (old == nil || r.Config.Epoch < old.Config.Epoch) {
			return fmt.Errorf("shard %d cannot go to epoch %d", r.Config.Shard, r.Config.Epoch)
		}
	}
	if s.clock = max(s.clock, c.Clock); c.OnlyClock() {
		return nil
	}
	s.version, s.behind, s.forked = s.version+1, c.Behind, c.Forked
	if c.Rebuild != nil {
		*s = State{binding: *c.Rebuild, version: c.Rebuild.Generation.FirstVersion(), standbys: s.standbys}
	}
	if c.Standbys != nil {
		s.standbys = *c.Standbys
	}
	s.levels = s.levels.Join(c.Levels)
	for _, n := range c.Nodes {
		if s.putNode(n, s.version); c.isOrder() {
			noteTurn(&s.turns.nodes, n.Name, s.version)
		}
	}
	for _, r := range c.Shards {
		s.putShard(r.upgraded(c.Format), s.version)
	}
	return nil
}

// putNode gives a run to a node that was removed without one, also if an earlier release has recorded that.
func (s *State) putNode(r *NodeRecord, v cluster.MapVersion) {
	if r.Removed && r.Run == 0 {
		r = new(*r)
		r.Run = s.binding.Generation.EarlierRuns()
	}
	if r.TurnsFrom(s.nodes.get(r.Name)) {
		noteTurn(&s.turns.nodes, r.Name, v)
	}
	s.nodes.put(r.Name, r, v)
}

func (s *State) putShard(r *ShardRecord, v cluster.MapVersion) {
	id := r.Config.Shard
	if r.turnsFrom(s.Shard(id)) {
		noteTurn(&s.turns.shards, id, v)
	}
	s.shards.put(id, r, v)
	if s.pasts == nil {
		s.pasts = map[cluster.ShardID]Past{}
	}
	if p := s.pasts[id].with(&r.Config, max(s.Settings().Shards, r.Config.Count)); len(p) > 0 {
		s.pasts[id] = p
	}
}

// Delta returns what changed after since, at a cost in step with its size. The
// result is never changed later, so it may be handed to other goroutines.
func (s *State) Delta(since cluster.MapVersion) *cluster.Delta {
	d := &cluster.Delta{Cluster: s.Cluster(), Version: s.version, Settings: s.Settings(), Levels: s.levels}
	for _, n := range s.nodes.after(since) {
		if n.Record.Removed {
			d.Removed = append(d.Removed, n.Record.Name)
		} else {
			d.Nodes = append(d.Nodes, n.Record.Node)
		}
		d.RemovedRuns = d.RemovedRuns.With(n.Record.Name, n.Record.RemovedRuns())
	}
	for _, r := range s.shards.after(since) {
		d.Shards = append(d.Shards, &r.Record.Config)
	}
	return d
}

// Preview returns the part of the map that a node needs to act on these shards:
// their configurations, the nodes that they concern, and its own record.
func (s *State) Preview(name cluster.NodeName, shards []cluster.ShardID) *cluster.Delta {
	d := &cluster.Delta{Cluster: s.Cluster(), Version: s.version, Settings: s.Settings(), Levels: s.levels}
	names := []cluster.NodeName{name}
	for _, id := range shards {
		r := s.Shard(id)
		d.Shards, names = append(d.Shards, &r.Config), r.appendConcerned(names)
	}
	for _, name := range sortedSet(names) {
		if n := s.nodes.get(name); n != nil && !n.Removed {
			d.Nodes = append(d.Nodes, n.Node)
		}
	}
	return d
}

// Awaits reports whether a chain may stand still until the node has this record. An open one needs only its tail to know that.
func (s *State) Awaits(r *ShardRecord, name cluster.NodeName) bool {
	if full := r.Config.FullMembers(); r.Config.Open && len(full) > 0 {
		return full[len(full)-1].Node == name
	}
	n := s.Node(name)
	return n == nil || n.State != cluster.NodeDown
}

// Missed reports whether a node with these reports may lack news of the shards that a chain waits for.
func (s *State) Missed(shards []cluster.ShardID, reports []cluster.Report) bool {
	settled := make(map[cluster.ShardID]cluster.Epoch, len(reports))
	for _, r := range reports {
		if !r.WantOpen {
			settled[r.Shard] = r.Epoch
		}
	}
	return slices.ContainsFunc(shards, func(id cluster.ShardID) bool {
		c := &s.Shard(id).Config
		return !c.Open || settled[id] != c.Epoch
	})
}

// RemovedAt returns the version that has the removal of the last node of this name, or zero.
func (s *State) RemovedAt(name cluster.NodeName) cluster.MapVersion {
	if r := s.nodes.get(name); r == nil || !r.Removed {
		return 0
	}
	return s.nodes.log[s.nodes.latest[name]].Version
}

// NodeCount counts the nodes, removed ones included.
func (s *State) NodeCount() int { return len(s.nodes.latest) }

// ShardCount counts the founders and the shards that were added.
func (s *State) ShardCount() int {
	if first := s.Shard(0); first != nil {
		return max(s.Settings().Shards, first.Config.Count)
	}
	return s.Settings().Shards
}

// ErrBehind refuses everything but a rebuild, once a node has known more than the service.
var ErrBehind = errors.New("the membership service is older than the nodes' folders, and orders nothing until an operator runs `catena rebuild-membership`")

// Found gives a state the settings that its cluster was founded with, unless a rebuild has given it the nodes'.
// A snapshot of protocol 2 or earlier may have the AwaitRestore of whichever member wrote it.
func (s *State) Found(settings cluster.Settings) {
	if s.binding.Generation == 0 {
		s.binding.Settings = settings
	}
}

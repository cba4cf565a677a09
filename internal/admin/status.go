// Package admin holds the operator's view of a cluster and a client for the
// operator's calls. Every storage node and every member of the membership
// service answers all of them. It imports neither Raft nor a database.
package admin

import (
	"fmt"
	"maps"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
)

// StatusPath is where a Status is served as JSON.
const StatusPath = "/v1/status"

// Unreachable is the problem of a status that is not current.
const Unreachable = noQuorum + orRebuild

const (
	noQuorum  = "the membership service is unreachable or has no quorum, so this is the last known state; healthy chains carry on, but none can be repaired"
	orRebuild = ". If most members are lost for good or have new addresses, start all members with empty folders and run `catena rebuild-membership`"
)

// Status describes a cluster.
type Status struct {
	Cluster  cluster.ID         `json:"cluster"`
	Version  cluster.MapVersion `json:"version"`
	Settings cluster.Settings   `json:"settings"`
	// Level is the one in force. Upgrade is set while a process knows a higher one, if the status is current.
	Level   release.Level `json:"level"`
	Upgrade *Upgrade      `json:"upgrade,omitempty"`
	// Current is set when the membership leader answered. Otherwise this is the
	// last state that the answering process knew, and Problem says so.
	Current bool `json:"current"`
	// Ready says that the status is current and every shard is available.
	Ready bool `json:"ready"`
	// Whole says that the status is current, every shard is whole and no range is lost.
	Whole bool `json:"whole"`
	// LostRanges has the hashes that a forced recovery has left without a shard.
	LostRanges []cluster.HashRange `json:"lost_ranges,omitempty"`
	// NoneToSpare says why the stop of a node closes shards even while all is well, if it does.
	NoneToSpare string `json:"none_to_spare,omitempty"`
	// Standbys lists the archives that a standby follows, and AwaitedArchives those for whose archivers a shard stays sealed.
	Standbys        []string `json:"standby_archives,omitempty"`
	AwaitedArchives []string `json:"awaited_archives,omitempty"`
	// Problem says in plain words what is wrong with the cluster, if anything.
	Problem    string          `json:"problem,omitempty"`
	Membership []ServiceMember `json:"membership"`
	Nodes      []Node          `json:"nodes"`
	Shards     []Shard         `json:"shards"`
	// Removed lists the nodes that an operator has removed, and that have not returned empty.
	Removed []cluster.NodeName `json:"removed,omitempty"`
	// Rebuild is set while the service waits to be rebuilt. Only a node then lists nodes and shards, as it last knew them.
	Rebuild *RebuildNeed `json:"rebuild,omitempty"`
}

// HeadAddress returns where a shard's head listens, or "" if it has none.
func (s *Status) HeadAddress(shard cluster.ShardID) string {
	members := s.Shards[shard].Members
	for _, n := range s.Nodes {
		if len(members) > 0 && n.Name == members[0].Node {
			return n.Address
		}
	}
	return ""
}

// Releases says how many of the nodes run each release, as far as that is known.
func (s *Status) Releases() (counted []string) {
	counts := map[string]int{}
	for _, n := range s.Nodes {
		if n.Release != "" {
			counts[n.Release]++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		counted = append(counted, fmt.Sprintf("%s on %d of %d nodes", name, counts[name], len(s.Nodes)))
	}
	return counted
}

// ServiceMember is one process of the membership service.
type ServiceMember struct {
	Name    string       `json:"name"`
	Address string       `json:"address"`
	PID     int          `json:"pid,omitzero"`
	Dir     string       `json:"dir"`
	Release string       `json:"release,omitempty"`
	Leader  bool         `json:"leader"`
	State   ServiceState `json:"state"`
	Problem string       `json:"problem,omitempty"`
	// Knows is the highest level of its program, and Level the one that its folder has pinned. Both need its answer.
	Knows release.Level `json:"knows_level,omitzero"`
	Level release.Level `json:"level,omitzero"`
	// Misses has the addresses of the members that did not answer its own last question.
	Misses []string `json:"misses,omitempty"`
}

// ServiceState is the condition of a ServiceMember.
type ServiceState string

// A waiting member must hear from the others after a start, or needs space on its disk, before it takes part.
// An incompatible one is running, but speaks another protocol than the process that answered.
const (
	ServiceUp           ServiceState = "up"
	ServiceWaiting      ServiceState = "waiting"
	ServiceDown         ServiceState = "down"
	ServiceIncompatible ServiceState = "incompatible"
)

// Node is one storage node.
type Node struct {
	Name     cluster.NodeName  `json:"name"`
	Address  string            `json:"address"`
	Rack     string            `json:"rack"`
	Host     string            `json:"host"`
	PID      int               `json:"pid,omitzero"`
	Dir      string            `json:"dir"`
	State    cluster.NodeState `json:"state"`
	Draining bool              `json:"draining"`
	// Release is that of the node's latest run. It is empty if the answering process does not know it.
	Release string `json:"release,omitempty"`
	// Knows is the highest level of its program, and Level the one that it has in force. Both need its contact with the leader.
	Knows release.Level `json:"knows_level,omitzero"`
	Level release.Level `json:"level,omitzero"`
	// Replicas counts the chains that the node is a member of.
	Replicas int `json:"replicas"`
	// NeededBy counts the shards that keep the node from being removed. That includes
	// those that have no chain, or a stand-in in its place. Only a current status knows it.
	NeededBy int  `json:"needed_by"`
	Disk     Disk `json:"disk,omitzero"`
	// SlowCause is set for a node that is slow, or is up and far slower than the best of its peers: "cpu", "loss", "network", "sync" or "read".
	SlowCause string `json:"slow_cause,omitempty"`
	// Problem says in plain words why the node is not up or not used.
	Problem string `json:"problem,omitempty"`
	// Obstacle says why its drain does not end, or why it is not given its share of the shards.
	Obstacle string `json:"obstacle,omitempty"`
}

// Shard is one chain.
type Shard struct {
	ID    cluster.ShardID `json:"id"`
	Epoch cluster.Epoch   `json:"epoch"`
	// Members lists the chain, head first. It is empty while the shard is sealed.
	Members []Member `json:"members"`
	// Open says that the epoch may commit.
	Open bool `json:"open"`
	// Available says that it is open and none of its members is known to have failed.
	Available bool `json:"available"`
	// Whole says that it is open with all its full members, in enough racks, and no joiner.
	Whole  bool `json:"whole"`
	Sealed bool `json:"sealed"`
	// Benched is a node that has held the chain up, and has a stand-in or is catching up, if the shard lacks nothing else. It has not restarted since.
	Benched cluster.NodeName `json:"benched,omitempty"`
	// StopRisk is set if the stop of one more node would leave it one full copy, or with StopCloses, would close it.
	StopRisk   string `json:"stop_risk,omitempty"`
	StopCloses bool   `json:"stop_closes,omitempty"`
	// Access is set while the shard turns calls away on an operator's word. It may be available and whole all the same.
	Access cluster.Access `json:"access,omitempty"`
	// Backlog says that it keeps changes for an archive which is behind, and Archive is the ID of that, if it is known.
	Backlog bool   `json:"backlog,omitempty"`
	Archive string `json:"backlog_archive,omitempty"`
	// Unchecked says why the shard has yet to learn what its guests applied before a forced recovery. Some of its calls wait until then.
	Unchecked string `json:"unchecked,omitempty"`
	// Forced says that it has had a forced recovery.
	Forced bool `json:"forced,omitempty"`
	// LastFrozen says that the last of its freezes and thaws was a freeze, even if it has lost that with its data.
	LastFrozen bool `json:"last_frozen,omitempty"`
	// Switches counts those that the service has stored.
	Switches uint64 `json:"switches,omitzero"`
	// Cessions are the promotions that the service knows the cluster to have ceded to.
	Cessions cluster.Cessions `json:"cessions,omitempty"`
	// Ranges has those that have come to the shard or gone from it.
	Ranges cluster.RangeTable `json:"ranges,omitempty"`
	// Moving says that ranges may be changing hands, so that Ranges can be behind.
	Moving bool `json:"moving,omitempty"`
	Spread
	// Problem says in plain words what the shard waits for, if anything.
	Problem  string             `json:"problem,omitempty"`
	WaitsFor []cluster.NodeName `json:"waits_for,omitempty"`
	// RecoversWithout lists the absent nodes that Client.RecoverWithout would end the wait for.
	RecoversWithout []cluster.NodeName `json:"recovers_without,omitempty"`
	// Unsure is set while a rebuilt service cannot tell which chain was the last. It may be among the absent nodes.
	Unsure bool `json:"unsure,omitempty"`
	// Lapsed says that an operator's word has lapsed, since what it was given for is out of reach.
	Lapsed bool `json:"lapsed,omitempty"`
	// KeptBy lists the nodes that keep a copy with writes which the chain lacks.
	KeptBy []cluster.NodeName `json:"kept_by,omitempty"`
	// TooOld lists those among them whose copies are too old to tell. The chain may have all their writes.
	TooOld []cluster.NodeName `json:"too_old,omitempty"`
	// RowsKeptBy names one of the replicas, if they keep the rows of a range that the shard has given up.
	RowsKeptBy cluster.NodeName `json:"rows_kept_by,omitempty"`
}

// Member is a node's place in a chain.
type Member struct {
	Node cluster.NodeName `json:"node"`
	// State is cluster.Full or cluster.Joiner.
	State   cluster.Role `json:"state"`
	StandIn bool         `json:"stand_in"`
}

// Role tells a stand-in from other joiners.
func (m Member) Role() cluster.Role {
	if m.StandIn {
		return cluster.StandIn
	}
	return m.State
}

// Describe returns all of a Status that a map alone can tell. A nil map is empty.
func Describe(m *cluster.Map) *Status {
	s := &Status{Membership: []ServiceMember{}, Nodes: []Node{}, Shards: []Shard{}}
	if m == nil {
		return s
	}
	s.Cluster, s.Version, s.Settings, s.Level = m.Cluster, m.Version, m.Settings, m.Levels.InForce
	replicas := map[cluster.NodeName]int{}
	for _, c := range m.Shards {
		s.Shards = append(s.Shards, describeShard(c, m.Settings.Replicas))
		for _, member := range c.Members {
			replicas[member.Node]++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(m.Nodes)) {
		n := m.Nodes[name]
		s.Nodes = append(s.Nodes, Node{Name: name, Address: n.Address, Rack: n.Rack, Host: n.Host, State: n.State, Replicas: replicas[name]})
	}
	return s
}

func describeShard(c *cluster.Config, replicas int) Shard {
	s := Shard{ID: c.Shard, Epoch: c.Epoch, Members: []Member{}, Open: c.Open, Available: c.Open, Sealed: c.Recovery != nil, Forced: c.LostIn != 0, LastFrozen: c.LastFrozen, Cessions: c.Cessions}
	s.Whole, s.Ranges, s.Moving = c.Whole(replicas), c.Ranges, c.Spell.Moving()
	s.Switches = c.Switches
	for _, m := range c.Members {
		member := Member{Node: m.Node, State: m.Role}
		if m.Role == cluster.StandIn {
			member.State, member.StandIn = cluster.Joiner, true
		}
		s.Members = append(s.Members, member)
	}
	return s
}

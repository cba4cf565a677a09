package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/catena/internal/base/protocol/release"
)

// MapPath is where every storage node serves a Delta as JSON. The parameter
// "since" is the version that the caller has; without it the delta is whole.
const MapPath = "/v1/map"

// Settings are fixed when a cluster is bootstrapped.
type Settings struct {
	// Shards is the number of founders. More may be in use.
	Shards    int           `json:"shards"`
	Replicas  int           `json:"replicas"`
	MinCopies int           `json:"min_copies"`
	IDWindow  time.Duration `json:"id_window_ns"`
	// AwaitRestore closes the shards until a restore has filled them.
	AwaitRestore bool `json:"await_restore,omitempty"`
}

// Closes reports whether a shard awaits a restore while it is empty. No restore fills one that was added.
func (s Settings) Closes(shard ShardID) bool { return s.AwaitRestore && int(shard) < s.Shards }

// MapVersion rises with each change to the map, and means the same on every node.
type MapVersion uint64

// Map is the published state of a cluster. It is never changed once it is made.
type Map struct {
	Cluster     ID
	Version     MapVersion
	Settings    Settings
	Levels      release.Levels
	Nodes       map[NodeName]Node
	RemovedRuns RemovedRuns
	// Shards is indexed by ShardID, and holds no nil. It has all that are in use, and never fewer than an earlier map.
	Shards []*Config
	// moved has the latest word of the shards' tables.
	moved RangeTable
}

// Count returns the Config.Count of its shards.
func (m *Map) Count() int {
	if len(m.Shards) == 0 {
		return 0
	}
	return m.Shards[0].Count
}

// Owners returns where partitions were last known to be.
func (m *Map) Owners() Owners { return Owners{m.Settings.Shards, m.moved} }

// Locate returns the shard to ask for a partition. That is a hint: only the shard knows what it owns.
func (m *Map) Locate(partition string) ShardID { return m.Owners().Locate(HashOf(partition)) }

// Heralds is about how many nodes the clients of a large cluster ask for the map.
// Any node serves it, but each that is being asked must be sent every change at once.
const Heralds = 128

// IsHerald reports whether a node is one of those. In a small cluster all are.
func (m *Map) IsHerald(name NodeName) bool {
	return (xxh3.HashString(string(name))>>32)*uint64(len(m.Nodes))>>32 < Heralds
}

// Delta holds what changed in a map after some version.
type Delta struct {
	Cluster  ID         `json:"cluster"`
	Version  MapVersion `json:"version"`
	Settings Settings   `json:"settings"`
	// Levels are in every delta, changed or not.
	Levels  release.Levels `json:"levels,omitzero"`
	Nodes   []Node         `json:"nodes,omitempty"`
	Removed []NodeName     `json:"removed,omitempty"`
	// RemovedRuns has all those of the names in Nodes and Removed.
	RemovedRuns RemovedRuns `json:"removed_runs,omitempty"`
	Shards      []*Config   `json:"shards,omitempty"`
}

// With returns the map after d, leaving m as it is. A nil m is the empty map.
// A delta that is no newer than m changes nothing, and one of a later generation replaces all. Most deltas change no node,
// and then both maps share Nodes.
func (m *Map) With(d *Delta) *Map {
	if m != nil && d.Version <= m.Version {
		return m
	}
	next := &Map{Cluster: d.Cluster, Version: d.Version, Settings: d.Settings, Levels: d.Levels, Nodes: map[NodeName]Node{}, RemovedRuns: RemovedRuns{}}
	shards := d.Settings.Shards
	if m != nil {
		shards = max(shards, len(m.Shards))
	}
	if m != nil && m.Version.Generation() == d.Version.Generation() {
		next.Nodes, next.RemovedRuns, next.Shards = m.Nodes, m.RemovedRuns, slices.Clone(m.Shards)
		next.Levels, next.moved = m.Levels.Join(d.Levels), m.moved
	}
	next.grow(shards)
	if len(d.Removed) > 0 || slices.ContainsFunc(d.Nodes, func(n Node) bool { return next.Nodes[n.Name] != n }) {
		next.Nodes, next.RemovedRuns = maps.Clone(next.Nodes), maps.Clone(next.RemovedRuns)
		for _, name := range d.Removed {
			delete(next.Nodes, name)
		}
		for _, n := range d.Nodes {
			next.Nodes[n.Name] = n
			delete(next.RemovedRuns, n.Name)
		}
		maps.Copy(next.RemovedRuns, d.RemovedRuns)
	}
	next.configure(d.Shards)
	return next
}

// configure is part of making a map.
func (m *Map) configure(changed []*Config) {
	rangesChanged := false
	for _, c := range changed {
		if c != nil && c.Shard < MaxShards {
			m.grow(int(c.Shard) + 1)
			rangesChanged = rangesChanged || !slices.Equal(c.Ranges, m.Shards[c.Shard].Ranges)
			m.Shards[c.Shard] = c
		}
	}
	if !rangesChanged {
		return
	}
	tables := make([]RangeTable, len(m.Shards))
	for i, c := range m.Shards {
		tables[i] = c.Ranges
	}
	m.moved = Latest(tables)
	// A preview has only some shards' configurations, and their tables may name others.
	for _, o := range m.moved {
		m.grow(int(o.Shard) + 1)
	}
}

func (m *Map) grow(shards int) {
	for len(m.Shards) < shards {
		m.Shards = append(m.Shards, &Config{Shard: ShardID(len(m.Shards))})
	}
}

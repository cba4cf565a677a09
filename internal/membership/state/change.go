package state

import (
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
)

// OnlyClock reports whether c leaves the map, and so its version, as they are.
func (c *Change) OnlyClock() bool {
	return c.Clock > 0 && len(c.Nodes)+len(c.Shards) == 0 && c.Behind == "" && c.Rebuild == nil && c.Levels.Pinned == 0
}

// RaiseLevels has the change raise the levels to l, and gives it a format at which any member that does not know the level stops.
func (c *Change) RaiseLevels(l release.Levels) {
	c.Levels = c.Levels.Join(l)
	c.Format = formatAt(c.Levels.Pinned)
}

// Change is everything that was decided in one step.
type Change struct {
	Format int `json:"format"`
	// Base is the version that the decisions were made from.
	Base   cluster.MapVersion `json:"base"`
	Nodes  []*NodeRecord      `json:"nodes,omitempty"`
	Shards []*ShardRecord     `json:"shards,omitempty"`
	// Clock is the service's own, on which grace periods run.
	Clock time.Duration `json:"clock_ns,omitempty"`
	// Behind, if not empty, says how a node has shown that the state is out of date.
	Behind string `json:"behind,omitempty"`
	// Forked, if not nil, lists in order all shards that a halted service closes. It needs level 2.
	Forked []cluster.ShardID `json:"forked,omitempty"`
	// Rebuild, if not nil, begins a generation. Nodes and Shards are then all that there is.
	Rebuild *cluster.Binding `json:"rebuild,omitempty"`
	// Levels raise the state's, where they are higher.
	Levels release.Levels `json:"levels,omitzero"`
	// Standbys, if not nil, replaces State.Standbys. It needs level 4.
	Standbys *[]string `json:"standbys,omitempty"`
}

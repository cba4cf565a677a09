package plan

import (
	"cmp"
	"time"

	"example.com/catena/internal/base/cluster"
)

// Options tune a Planner. A zero field takes its default.
type Options struct {
	// Heartbeat is how often a node of a small cluster reports its health.
	Heartbeat time.Duration
	// HeartbeatRate bounds the heartbeats that a leader gets in a second. Its
	// network must have room left for the reports and updates of a large repair.
	HeartbeatRate int
	// Silence is how long a node may go unheard before a neighbour's word is
	// enough to declare it failed.
	Silence time.Duration
	// Stall is the Health.DiskWait at which a node is replaced.
	Stall time.Duration
	// Patience is how long the planner waits where it has no evidence and a
	// wrong guess is costly: for nodes to find a new leader, or before a seal.
	Patience time.Duration
	// StandInGrace is how long a shard waits for a node to return before it is
	// rebuilt elsewhere.
	StandInGrace time.Duration
	// Backoff is how long a node is kept out after its second failure in a row.
	// It doubles with each further one, up to MaxBackoff after a cut between live
	// nodes, and otherwise a third of that.
	Backoff    time.Duration
	MaxBackoff time.Duration
	// FirstNodes is how many nodes the first placement waits for. With zero, or
	// if some never come, it waits until nodes have stopped arriving.
	FirstNodes int
	// Rebuilds is how many copies a node may receive at once.
	Rebuilds int
}

// WithDefaults returns o with its zero fields filled in.
func (o Options) WithDefaults() Options {
	o.Heartbeat = cmp.Or(o.Heartbeat, 50*time.Millisecond)
	o.HeartbeatRate = cmp.Or(o.HeartbeatRate, 2500)
	o.Silence = cmp.Or(o.Silence, 250*time.Millisecond)
	o.Stall = cmp.Or(o.Stall, cluster.Stall)
	o.Patience = cmp.Or(o.Patience, time.Second)
	o.StandInGrace = cmp.Or(o.StandInGrace, 5*time.Minute)
	o.Backoff = cmp.Or(o.Backoff, 500*time.Millisecond)
	o.MaxBackoff = cmp.Or(o.MaxBackoff, 30*time.Second)
	o.Rebuilds = cmp.Or(o.Rebuilds, 2)
	return o
}

// HeartbeatEvery returns the longest gap between one node's heartbeats in a
// cluster of that many nodes, or of those that are expected. A node also sends
// one when it is probed, and whenever its health changes.
func (o Options) HeartbeatEvery(nodes int) time.Duration {
	o = o.WithDefaults()
	return max(o.Heartbeat, time.Duration(max(nodes, o.FirstNodes))*time.Second/time.Duration(o.HeartbeatRate))
}

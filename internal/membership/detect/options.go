package detect

import (
	"cmp"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// Options tune a Detector. A zero field takes its default. journal/failure-detector.md has the trials behind them.
type Options struct {
	// Heartbeat is how often a node of a small cluster reports its health.
	Heartbeat time.Duration
	// HeartbeatRate bounds the heartbeats that a leader gets in a second. Its
	// network must have room left for the reports and updates of a large repair.
	HeartbeatRate int
	// Silence is how long a node may go unheard before a neighbour's word is enough to declare it failed,
	// and Stall is the Health.DiskWait at which it is stalled. An overload raises both.
	// If they are left at zero, a cluster that has been calm lowers them too.
	Silence, Stall time.Duration
	// SlowFrom is the least lasting wait for which a node can count as slow.
	SlowFrom time.Duration
	// Patience is how long to wait where there is no evidence and a wrong
	// guess is costly: for nodes to find a new leader, or before a seal.
	Patience time.Duration
	// Backoff is how long a node is kept out after its second failure in a row.
	// It doubles with each further one, up to MaxBackoff after a cut between live
	// nodes, and otherwise a third of that.
	Backoff, MaxBackoff time.Duration

	// leastSilence and leastStall are the limits in a calm cluster.
	leastSilence, leastStall time.Duration
}

// WithDefaults returns o with its zero fields filled in.
func (o Options) WithDefaults() Options {
	o.Heartbeat = cmp.Or(o.Heartbeat, 50*time.Millisecond)
	o.HeartbeatRate = cmp.Or(o.HeartbeatRate, 2500)
	o.leastSilence = cmp.Or(o.leastSilence, o.Silence, 100*time.Millisecond)
	o.Silence = cmp.Or(o.Silence, 250*time.Millisecond)
	o.leastStall = cmp.Or(o.leastStall, o.Stall, 75*time.Millisecond)
	o.Stall = cmp.Or(o.Stall, cluster.Stall)
	o.SlowFrom = cmp.Or(o.SlowFrom, 10*time.Millisecond)
	o.Patience = cmp.Or(o.Patience, time.Second)
	o.Backoff = cmp.Or(o.Backoff, 500*time.Millisecond)
	o.MaxBackoff = cmp.Or(o.MaxBackoff, 30*time.Second)
	return o
}

// HeartbeatEvery returns the longest gap between one node's heartbeats in a cluster of that many
// nodes. A node also sends one when it is probed, and whenever its health changes.
func (o Options) HeartbeatEvery(nodes int) time.Duration {
	o = o.WithDefaults()
	return max(o.Heartbeat, time.Duration(nodes)*time.Second/time.Duration(o.HeartbeatRate))
}

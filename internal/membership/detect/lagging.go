package detect

import (
	"cmp"
	"time"

	"example.com/catena/internal/base/cluster"
)

// A node whose load explains its queues keeps its places. But it has no room for more work, and had better
// do less (journal/weak-machines.md). It looks well as soon as it does, so it counts as lagging for usualMemory.

// lagging is how a node's queues compare with its peers'.
type lagging struct {
	lags bool
	// queuedAt is since when they have been far longer, or zero.
	queuedAt, lagsTill time.Duration
}

// Lags reports whether n has lately had far longer queues than its peers.
func (n *Node) Lags() bool { return n.lags }

func (d *Detector) weighLag(n *Node) {
	if d.queuesUp(n) {
		n.queuedAt = cmp.Or(n.queuedAt, d.now)
	} else {
		n.queuedAt = 0
	}
	// The pause lets a faulty node be found slow first. A change of its roles would only hold up its replacement.
	if n.queuedAt != 0 && (n.slow || d.now-n.queuedAt >= d.heartbeatEvery()+wellFor/2) || n.lags && n.slow {
		n.lagsTill = d.now + usualMemory
	}
	if lags := d.now < n.lagsTill; lags != n.lags {
		n.lags = lags
		d.cluster.Changed(n.peer.Node)
	}
}

// queuesUp goes by round trips, which wait for the node's cores as well as for its links. In a bulk load every role has the same work.
func (d *Detector) queuesUp(n *Node) bool {
	own := n.reading(cluster.Trip).Least
	if seconds(own) <= max(margin*d.options.SlowFrom, d.usualTrips) || d.callTime() > d.options.leastStall {
		return false
	}
	peers, comparable := d.peersReading(n, cluster.Trip)
	return comparable && float64(own) > 2*peers
}

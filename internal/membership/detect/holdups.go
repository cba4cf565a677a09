package detect

import (
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// Both ends of a bad link measure the same. Only their heartbeats tell which of them the cluster can better do without.

// manyHoldUps is more than one mishap explains.
const manyHoldUps = 3

// noteHoldUp counts a late heartbeat, unless n's own load explains it.
func (d *Detector) noteHoldUp(n *Node, late time.Duration) {
	if late > d.options.Heartbeat && late > max(time.Duration(margin*n.coreWaits.left(d.now)), d.excuse(n)) {
		n.holdUps.note(d.now, n.holdUps.left(d.now)+1, overloadMemory)
	}
}

// HoldUps returns how many of n's heartbeats the network has lately held up. One that is overdue counts too.
func (d *Detector) HoldUps(n *Node) float64 {
	if d.now-n.dueAt > d.options.Heartbeat {
		return n.holdUps.left(d.now) + 1
	}
	return n.holdUps.left(d.now)
}

// rackLoses reports whether n loses packets, and the heartbeats of most of its rack keep being held up while those of most other
// nodes are not. It notes the cause. A heavy loss silences links, and their gauge then shows none, so an earlier reading counts.
func (d *Detector) rackLoses(n *Node) bool {
	loss, often := n.lasting[cluster.Loss].left(d.now), float64(manyHoldUps)
	if n.cause != nil && n.cause.WithRack {
		loss, often = n.cause.Own, 1
	} else if n.holdUps.left(d.now) <= 1 || loss <= d.ownSlowFrom(n, cluster.Loss).Seconds() {
		return false
	}
	var mates, heldUp, others, prompt int
	for _, o := range d.nodes {
		switch count := o.holdUps.left(d.now); {
		case o.rack == n.rack && o.Connected():
			if mates++; count > often {
				heldUp++
			}
		case o.State.InContact():
			if others++; count <= 1 {
				prompt++
			}
		}
	}
	if 2*heldUp <= mates || 2*prompt <= others || others < mates {
		return false
	}
	n.cause = &Cause{Gauge: cluster.Loss, Own: loss, WithRack: true}
	return true
}

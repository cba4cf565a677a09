package detect

import (
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// Stuck reports whether n's replica of the shard has made no progress for longer than a load or a stalled disk explains.
func (n *Node) Stuck(shard cluster.ShardID) bool { return slices.Contains(n.stuck, shard) }

func (d *Detector) stuckLimit(n *Node) time.Duration {
	return max(2*d.Patience(), margin*d.stallLimit(n))
}

func (d *Detector) noteStuck(n *Node, replicas []cluster.StuckReplica) {
	var stuck []cluster.ShardID
	for _, r := range replicas {
		if n.Stuck(r.Shard) || r.For >= d.stuckLimit(n) && n.health.DiskWait < d.options.Stall {
			stuck = append(stuck, r.Shard)
		}
	}
	if !slices.Equal(stuck, n.stuck) {
		n.stuck = stuck
		d.cluster.Changed(n.peer.Node)
	}
}

package detect

import (
	"cmp"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// A node whose load explains its queues keeps its places. But it has no room for more work, and had better
// do less (journal/weak-machines.md). It looks well as soon as it does, so it counts as lagging for usualMemory.

// leastLag is a round trip with which a commit takes about as long as a failover.
const leastLag = 50 * time.Millisecond

// lagging is how a node's queues compare with its peers'.
type lagging struct {
	lags, overworked verdict
	// queuedAt is since when they have been far longer, or zero. inRepair says that one of its chains has not been whole meanwhile.
	queuedAt time.Duration
	inRepair bool
}

// verdict holds until some time after its last proof.
type verdict struct {
	holds bool
	till  time.Duration
}

// Lags reports whether n has lately had far longer queues than its peers.
func (n *Node) Lags() bool { return n.lags.holds }

// Overworked reports whether it had them with no more than its ordinary work.
func (n *Node) Overworked() bool { return n.overworked.holds }

// beyondRelief reports whether n's queues have stayed far longer than its peers' although it has had the time to
// give its clients up. The cluster's strain is then not their cause.
func (d *Detector) beyondRelief(n *Node) bool {
	return n.Overworked() && n.queuedAt != 0 && d.now-n.queuedAt >= usualMemory/3
}

func (d *Detector) weighLag(n *Node) {
	if d.queuesUp(n) {
		n.queuedAt, n.inRepair = cmp.Or(n.queuedAt, d.now), n.inRepair || !d.cluster.Whole(n.peer.Node)
	} else {
		n.queuedAt, n.inRepair = 0, false
	}
	// The pause lets a faulty node be found slow first. A change of its roles would only hold up its replacement.
	proven := n.queuedAt != 0 && (n.slow || d.now-n.queuedAt >= d.heartbeatEvery()+wellFor/2)
	d.renew(n, &n.lags, proven)
	d.renew(n, &n.overworked, proven && (!n.inRepair || n.Overworked()))
}

func (d *Detector) renew(n *Node, v *verdict, proven bool) {
	if proven || v.holds && n.slow {
		v.till = d.now + usualMemory
	}
	if holds := d.now < v.till; holds != v.holds {
		v.holds = holds
		d.cluster.Changed(n.peer.Node)
	}
}

// queuesUp goes by round trips, which wait for the node's cores as well as for its links.
func (d *Detector) queuesUp(n *Node) bool {
	own := n.reading(cluster.Trip).Least
	if seconds(own) <= max(leastLag, d.usualTrips) || d.bytesQueue(n) {
		return false
	}
	peers, comparable := d.peersReading(n, cluster.Trip)
	return comparable && float64(own) > 2*peers
}

// bytesQueue reports whether n's load is one of bytes more than of calls. No other role would spare it those.
func (d *Detector) bytesQueue(n *Node) bool {
	c := &n.carrying[network]
	return d.callTime() > d.options.leastStall || d.queueIn(n, network) > 0 && d.calls <= mostGrowth*c.easyCalls
}

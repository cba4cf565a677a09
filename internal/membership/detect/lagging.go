package detect

import (
	"cmp"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// A node whose load explains its queues keeps its places. But it has no room for more work, and had better
// do less (journal/weak-machines.md). It looks well as soon as it does, so it counts as lagging for usualMemory.

const (
	// lagMargin is how many times its peers' worst round trip a node may take without lagging.
	lagMargin = 2
	// A node that does less has reliefTime to recover, and in a strained cluster reliefStrains times the wait that this explains.
	reliefTime    = 5 * time.Second
	reliefStrains = 10
	// lastingLag is a round trip with which a commit takes about as long as a failover. Only a
	// node that shows one after it has lost its places will still lag when it has them back.
	lastingLag = 50 * time.Millisecond
	// A node that is replaced again for its queues stays out for firstBench, and then twice as long each time, up to longestBench.
	firstBench, longestBench = usualMemory / 2, 8 * usualMemory
)

// lagging is how a node's queues compare with its peers'.
type lagging struct {
	lags, overworked verdict
	// queuedAt is since when they have been far longer, or zero. inRepair says that one of its chains has not been whole meanwhile.
	queuedAt time.Duration
	inRepair bool
	// benchedTill is the earliest end of its present spell as a slow node, and nextBench the least length of the next.
	benchedTill, nextBench time.Duration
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
	return n.Overworked() && n.queuedAt != 0 && d.now-n.queuedAt >= max(reliefTime, reliefStrains*d.strain)
}

// BenchedFor returns for how much longer n stays slow, however well it looks.
func (d *Detector) BenchedFor(n *Node) time.Duration { return max(n.benchedTill-d.now, 0) }

// bench begins a slow spell. A node that is too weak for its work looks well as soon as it has none,
// and each return costs its chains the time that it takes to find that out again.
func (d *Detector) bench(n *Node) {
	if !n.Overworked() {
		n.nextBench = 0
		return
	}
	n.benchedTill, n.nextBench = d.now+n.nextBench, min(max(2*n.nextBench, firstBench), longestBench)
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
	if seconds(own) <= d.usualTrips || n.slow && seconds(own) <= lastingLag || d.bytesQueue(n) {
		return false
	}
	peers, comparable := d.peersReading(n, cluster.Trip)
	// A rack's distance is no queue.
	return comparable && float64(own) > lagMargin*peers && !d.rackShares(n, cluster.Trip, float64(own))
}

// bytesQueue reports whether n's load is one of bytes more than of calls. No other role would spare it those.
func (d *Detector) bytesQueue(n *Node) bool {
	c := &n.carrying[network]
	return d.callTime() > d.options.leastStall || d.queueIn(n, network) > 0 && d.calls <= mostGrowth*c.easyCalls
}

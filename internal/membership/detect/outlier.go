package detect

import (
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// A node's gauge of round trips leaves out its slowest links, so that a bad peer does not make it look bad. One link is
// slow if both ends say that it is far slower than all their others. A slow node or a distant rack has more than one.

// slowLinkLasts is how long a link stays slow after the last word of that. A hiccup on any other link hides it for a second or two.
const slowLinkLasts = 3 * wellFor

// slowLink is the one that a node may have.
type slowLink struct {
	to    *Node
	till  time.Duration
	cause Cause
}

// SlowTo returns the other end of n's slow link, and what shows that. The name is empty if there is none.
func (n *Node) SlowTo() (cluster.NodeName, Cause) {
	if n.slowLink.to == nil {
		return "", Cause{}
	}
	return n.slowLink.to.peer.Node, n.slowLink.cause
}

// FarFrom reports whether the link between n and other is slow.
func (n *Node) FarFrom(other *Node) bool { return n.slowLink.to == other || other.slowLink.to == n }

func (n *Node) outlier() *cluster.Outlier {
	if n.health.Pace == nil || n.State != Up {
		return nil
	}
	return n.health.Pace.Outlier
}

// weighOutlier takes the slowest link of n's new pace.
func (d *Detector) weighOutlier(n *Node) {
	was := n.slowLink.to
	if other, cause := d.slowLinkOf(n); other != nil {
		n.slowLink = slowLink{other, d.now + slowLinkLasts, cause}
	} else if was != nil && (d.stillSlow(n, was) || d.stillSlow(was, n)) {
		n.slowLink.till = d.now + slowLinkLasts
	} else if d.now >= n.slowLink.till {
		n.slowLink = slowLink{}
	}
	for _, end := range [...]*Node{n, was, n.slowLink.to} {
		if end != nil && was != n.slowLink.to {
			d.cluster.Changed(end.peer.Node)
		}
	}
}

// stillSlow asks for less proof than it takes to find a link slow, so that its ends do not keep parting and meeting.
func (d *Detector) stillSlow(n, to *Node) bool {
	o := n.outlier()
	return o != nil && o.To == to.peer.Node && seconds(o.Trip) > d.options.SlowFrom
}

func (d *Detector) slowLinkOf(n *Node) (*Node, Cause) {
	ours := n.outlier()
	if ours == nil || d.byName[ours.To] == nil {
		return nil, Cause{}
	}
	other := d.byName[ours.To]
	theirs := other.outlier()
	if theirs == nil || theirs.To != n.peer.Node {
		return nil, Cause{}
	}
	cause := Cause{Gauge: cluster.Trip, Own: float64(min(ours.Trip, theirs.Trip)), Peers: float64(max(ours.Next, theirs.Next))}
	limit := max(margin*cause.Peers, d.slowFrom(n, cluster.Trip).Seconds(), d.slowFrom(other, cluster.Trip).Seconds())
	// A link that carries a hot shard has a queue of its own, and in an overload some link is the first to fill up.
	flooded := d.queueAhead(n, cluster.Trip)+d.queueAhead(other, cluster.Trip) > 0
	if _, usualLoad := d.peersReading(n, cluster.Sync); cause.Own <= limit || !usualLoad || flooded {
		return nil, Cause{}
	}
	return other, cause
}

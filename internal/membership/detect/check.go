package detect

import (
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// Only neighbours report a cut, and they find it by stopping their chain. A check
// finds it without: one node tries the link, and lists the other while both directions work.

// Reach is what a check has shown.
type Reach int

const (
	// Reached works in both directions.
	Reached Reach = iota
	// Checking has not had its time yet.
	Checking
	// Unreached has had it. The check goes on, and may still pass.
	Unreached
)

// A node tries a link for five seconds from each probe that names it. So a check
// is ordered again after this long, and ends when nobody has asked for it for as long.
const renewCheck = 2 * time.Second

// checking is a node's part in the checks. Each belongs to the end that was added first.
type checking struct {
	checks []check
	// orderedAt is when the node was last sent its checks, and orderDue is set until that probe has gone.
	orderedAt time.Duration
	orderDue  bool
}

type check struct {
	to      *Node
	run     cluster.RunID
	verdict Reach
	// wantedAt is when the verdict was last asked for, and dueAt when one that is Checking fails.
	wantedAt, dueAt time.Duration
}

func (d *Detector) checkTime() time.Duration { return d.options.Patience/2 + d.Leeway() }

func (d *Detector) wanted(c *check) bool { return d.now-c.wantedAt < renewCheck }

func checkOf(a, b *Node) *check {
	if a.index > b.index {
		a, b = b, a
	}
	for i := range a.checks {
		if c := &a.checks[i]; c.to == b && c.run == b.peer.Run {
			return c
		}
	}
	return nil
}

// Check has the link between two nodes tried, and returns what is known so far. Cluster.Changed tells when that changes.
func (d *Detector) Check(a, b *Node) Reach {
	if a.index > b.index {
		a, b = b, a
	}
	c := checkOf(a, b)
	if c == nil {
		a.checks = append(a.checks, check{to: b, run: b.peer.Run, verdict: Checking, dueAt: d.now + d.checkTime()})
		c = &a.checks[len(a.checks)-1]
		d.order(a)
	} else if !d.wanted(c) {
		d.order(a)
	}
	if c.wantedAt = max(c.wantedAt, d.now); a.Apart(b) {
		return Unreached
	}
	return c.verdict
}

// CheckFor is Check for a caller that may take this long to ask again.
func (d *Detector) CheckFor(a, b *Node, pause time.Duration) Reach {
	verdict := d.Check(a, b)
	checkOf(a, b).wantedAt = d.now + pause
	return verdict
}

// order has n probed, even if it has been: that probe named other checks.
func (d *Detector) order(n *Node) {
	if n.orderedAt = d.now; n.registered && !n.closed && !n.orderDue {
		n.orderDue, d.probes = true, append(d.probes, n)
	}
}

// Checks returns the peers that a probe of n must name.
func (d *Detector) Checks(n *Node) (peers []cluster.Peer) {
	for i := range n.checks {
		if c := &n.checks[i]; d.wanted(c) && c.run == c.to.peer.Run {
			peers = append(peers, c.to.peer)
		}
	}
	return peers
}

// Unreachable reports whether the last check between n and other has failed.
func (n *Node) Unreachable(other *Node) bool {
	c := checkOf(n, other)
	return c != nil && c.verdict == Unreached
}

func (d *Detector) noteReached(n *Node, peers []cluster.Peer) {
	for i := range n.checks {
		switch c := &n.checks[i]; {
		case c.run == c.to.peer.Run && slices.Contains(peers, c.to.peer):
			d.conclude(n, c, Reached)
		case c.verdict == Reached:
			c.dueAt = d.now + d.checkTime()
			d.conclude(n, c, Checking)
		}
	}
}

func (d *Detector) conclude(n *Node, c *check, verdict Reach) {
	if c.verdict != verdict {
		c.verdict = verdict
		d.cluster.Changed(n.peer.Node)
		d.cluster.Changed(c.to.peer.Node)
	}
}

// weighChecks fails those that are overdue, and forgets those that nobody wants. One that failed is remembered for as long as a parting.
func (d *Detector) weighChecks(n *Node) {
	n.checks = slices.DeleteFunc(n.checks, func(c check) bool {
		return c.run != c.to.peer.Run || !d.wanted(&c) && (c.verdict != Unreached || d.now-c.wantedAt >= d.cluster.PartedFor)
	})
	for i := range n.checks {
		c := &n.checks[i]
		if d.wanted(c) && d.now-n.orderedAt >= renewCheck {
			d.order(n)
		}
		if c.verdict == Checking && d.now >= c.dueAt {
			d.conclude(n, c, Unreached)
		}
	}
}

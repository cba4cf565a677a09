package plan

import (
	"slices"
	"time"

	"example.com/catena/internal/base/cluster"
)

// status is what shards need to know of a node. When it changes, all the node's
// shards are decided again.
type status struct {
	// contact is set while the node's session is open and its heartbeats come.
	contact bool
	// failed is set when contact is lost and a neighbour has lost it too. The
	// leader's word alone is not enough: its own network may be what failed.
	failed bool
	// absent is set when contact has been lost for the planner's patience.
	absent bool
	// down is what the map shows: failed, or absent with nobody to vouch for it.
	down    bool
	stalled bool
	leaving bool
	// held is set while a node that flaps, or whose disk is unproven, is given no new place.
	held bool
}

// suspicion is the evidence against a node.
type suspicion struct {
	failed bool
	// cuts lists the neighbours that this node cannot reach.
	cuts []cut
	// accused is set while a steady neighbour cannot reach this node.
	accused bool
	// quarrels counts the cuts, either way, between this node and live ones.
	quarrels int
	// parted lists the nodes from which a cut has separated this one lately, oldest first.
	parted []cut

	// slowTill is when the node's last stall stops counting towards a shared one.
	slowTill time.Duration

	strikes        int
	struckAt       time.Duration
	hold, heldTill time.Duration
}

type cut struct {
	to    *node
	run   cluster.RunID
	since time.Duration
}

func (p *Planner) noteCuts(n *node, peers []cluster.Peer) {
	var cuts []cut
	news := false
	for _, peer := range peers {
		to := p.nodes[peer.Node]
		if to == nil || to == n || to.Run != peer.Run {
			continue
		}
		c, known := n.cutTo(to)
		if !known {
			c, news = cut{to: to, run: peer.Run, since: p.now}, true
		}
		cuts = append(cuts, c)
	}
	if news || len(cuts) != len(n.cuts) {
		p.touchNode(n)
	}
	n.cuts = cuts
}

func (n *node) cutTo(to *node) (cut, bool) {
	for _, c := range n.cuts {
		if c.to == to && c.run == to.Run {
			return c, true
		}
	}
	return cut{}, false
}

// sweep weighs the neighbours' reports and the passing of time.
func (p *Planner) sweep() {
	p.weighLoad()
	p.slowNodes = 0
	for _, n := range p.ring {
		if n.status.contact && n.health.DiskWait >= p.options.Stall {
			n.slowTill = p.now + sharedStall*p.options.Stall
		}
		if p.now < n.slowTill || n.status.contact && n.health.Unproven {
			p.slowNodes++
		}
		n.accused, n.quarrels = false, 0
		if len(n.parted) > 0 && p.now-n.parted[0].since >= p.options.StandInGrace {
			n.parted = n.parted[1:]
			p.touchNode(n)
		}
	}
	for _, n := range p.ring {
		if len(n.cuts) == 0 || !n.status.contact {
			continue
		}
		// A node that has just come back still lists the neighbours it lost.
		if steady := n.steadyAt + 2*p.options.Heartbeat; n.heardAt < steady {
			if p.now >= steady {
				p.ask(n)
			}
			continue
		}
		for _, c := range n.cuts {
			if c.run != c.to.Run {
				continue
			}
			c.to.accused = true
			if c.to.status.contact {
				n.quarrels++
				c.to.quarrels++
			}
		}
	}
	for _, n := range p.ring {
		if n.accused && p.now-n.heardAt >= p.options.Silence-2*p.options.Heartbeat {
			p.ask(n)
		}
		// A healthy node that is not overdue has nothing to run out.
		if n.status != (status{contact: true}) || p.now >= n.dueAt {
			p.judge(n)
		}
	}
}

// judge works out n's status.
func (p *Planner) judge(n *node) {
	// overdue is the node's silence, had it been heard as often as in a small cluster.
	overdue, silence := p.now-n.dueAt+p.options.Heartbeat, p.options.Silence+p.leeway
	lost := n.closed || overdue >= silence || n.accused && p.ignores(n) && p.now-n.heardAt >= silence
	next := status{contact: n.session > 0 && !lost}
	if next.contact {
		next.stalled, next.leaving = n.health.DiskWait >= p.stallLimit(), n.health.Leaving
	}
	if lost && n.accused && !n.failed {
		n.failed = true
		if !n.health.Leaving && !n.status.stalled {
			p.strike(n, 0)
		}
	}
	if next.stalled && !n.status.stalled {
		p.strike(n, 0)
	}
	if n.failed || next.stalled {
		n.hold = min(n.hold, p.options.MaxBackoff/3)
		n.heldTill = p.now + n.hold
	}
	next.failed = n.failed
	next.absent = !next.contact && overdue >= p.patience()
	next.down = next.failed || next.absent && (n.status.down || !p.vouched(n))
	next.held = p.now < n.heldTill || n.health.Unproven && !p.disksShareACause()
	if next != n.status {
		if !n.welcome() {
			n.welcomeAt = p.now
		}
		n.status = next
		p.save(n)
		p.touchNode(n)
	}
}

// vouched reports whether a neighbour is in contact, and so could have accused n.
func (p *Planner) vouched(n *node) bool {
	return slices.ContainsFunc(n.shards, func(id cluster.ShardID) bool {
		s := p.shards[id]
		return s.record.Config.Index(n.Peer) >= 0 &&
			slices.ContainsFunc(s.members, func(m *node) bool { return m != n && m.status.contact })
	})
}

// strike counts a failure. The first in a while costs only floor, so that a
// restarted node rejoins at once. One during a hold only prolongs that hold: a
// disk that flickers for some seconds has failed once, not a dozen times. One
// in an overload may be no fault of the node's, and is not held against it.
func (p *Planner) strike(n *node, floor time.Duration) {
	if p.now < n.heldTill {
		n.heldTill = p.now + n.hold
		return
	}
	if p.now-max(n.struckAt, n.heldTill) > 4*p.options.MaxBackoff || p.overloaded() {
		n.strikes = 0
	}
	n.strikes++
	n.struckAt = p.now
	if n.strikes == 1 {
		n.hold = floor
	} else {
		n.hold = min(max(2*n.hold, p.options.Backoff, floor), p.options.MaxBackoff)
	}
	n.heldTill = p.now + n.hold
}

// severed reports whether a cannot reach b although both are alive.
func (p *Planner) severed(s *shard, a, b *node) bool {
	c, listed := a.cutTo(b)
	if !listed {
		return false
	}
	since := max(c.since, a.steadyAt, b.steadyAt, s.epochAt)
	switch provenAt := since + p.proof(s); {
	case a.heardAt >= provenAt && b.heardAt > since:
		return true
	case p.until(s, provenAt):
	case b.heardAt <= since:
		p.await(s, b)
	default:
		p.await(s, a)
	}
	return false
}

// guilt ranks the two ends of a cut. Either report may be wrong, but a node
// with a bad network, or one that complains wrongly, has trouble with others too.
func (n *node) guilt() int { return n.quarrels + len(n.parted) }

// part records that n was taken out of a chain for its cut from other. They may
// then stop being neighbours, and nobody would report the cut any more.
func (p *Planner) part(n, other *node) {
	for _, pair := range [][2]*node{{n, other}, {other, n}} {
		a, b := pair[0], pair[1]
		a.parted = append(slices.DeleteFunc(a.parted, func(c cut) bool { return c.to == b }), cut{to: b, since: p.now})
	}
	if p.now >= n.heldTill {
		p.strike(n, p.options.Patience)
		p.judge(n)
	}
}

// partedFrom reports whether a cut has lately separated n from one of others.
func (n *node) partedFrom(others []*node) bool {
	return slices.ContainsFunc(n.parted, func(c cut) bool { return slices.Contains(others, c.to) })
}

// cutFrom reports whether n is believed not to reach one of others right now.
func (n *node) cutFrom(others []*node) bool {
	return n.status.held && n.partedFrom(others) || slices.ContainsFunc(others, func(o *node) bool {
		_, out := n.cutTo(o)
		_, in := o.cutTo(n)
		return out || in
	})
}

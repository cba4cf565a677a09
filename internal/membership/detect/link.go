package detect

import (
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// LinkState is how one node's way to another is doing.
type LinkState int

const (
	// Sound is a link of which there is no complaint.
	Sound LinkState = iota
	// Silent has been reported, but either end may have failed, or it may be a hiccup.
	Silent
	// Cut has stayed silent while both ends were heard.
	Cut
)

// Link is a link's state, and for a silent one what would make it a cut.
type Link struct {
	State LinkState
	// ProvenAt is when it will have been silent for long enough. Awaits must be heard after that.
	ProvenAt time.Duration
	Awaits   *Node
}

// links is what a node says of its neighbours, and they of it.
type links struct {
	// cuts lists the neighbours that this node cannot reach.
	cuts []cut
	// hearsay has what its neighbours have told it in place of the service.
	hearsay []cluster.Hearsay
	// accused is set while a steady neighbour cannot reach this node, or passes on that it holds a chain up.
	accused bool
	// longMissed is set if that neighbour said so in its first word to this leader, and the node has not registered.
	longMissed bool
	// saidToAil lasts until the node is heard again.
	saidToAil bool
	// quarrels counts the cuts, either way, between this node and live ones.
	quarrels int
	// parted lists the nodes from which a cut has separated this one lately, or still does.
	parted []parting
	// waryTill is a moment after the last proof of a cut in one of its chains.
	waryTill time.Duration
	slowLink slowLink
	checking
}

type parting struct {
	from *Node
	// at is when the cut was last known to stand, and mended is set once a check has passed.
	at     time.Duration
	mended bool
}

type cut struct {
	to    *Node
	run   cluster.RunID
	since time.Duration
	// early is how much sooner it was reported than Options.Silence would have had it.
	early time.Duration
}

// Accused reports whether a steady neighbour cannot reach the node.
func (n *Node) Accused() bool { return n.accused }

// SaidToAil reports whether the node, which the leader does not hear, has told a neighbour that it is slow or out of room.
func (n *Node) SaidToAil() bool { return n.saidToAil }

func (d *Detector) noteCuts(n *Node, peers []cluster.Peer) {
	var cuts []cut
	news := false
	for _, peer := range peers {
		to := d.byName[peer.Node]
		if to == nil || to == n || to.peer != peer {
			continue
		}
		c, known := n.cutTo(to)
		if !known {
			c, news = cut{to: to, run: peer.Run, since: d.now, early: reportAfter(d.options.Silence) - d.ReportAfter()}, true
		}
		cuts = append(cuts, c)
	}
	news = news || len(cuts) != len(n.cuts)
	if n.cuts = cuts; news {
		d.cluster.Changed(n.peer.Node)
	}
}

func (n *Node) cutTo(to *Node) (cut, bool) {
	for _, c := range n.cuts {
		if c.to == to && c.run == to.peer.Run {
			return c, true
		}
	}
	return cut{}, false
}

// weighCuts works out who is accused.
func (d *Detector) weighCuts() {
	cutOff := 0
	for _, n := range d.nodes {
		n.accused, n.longMissed, n.quarrels = false, false, 0
		d.weighPartings(n)
		d.weighChecks(n)
		if n.State.InContact() && n.CutOff() {
			cutOff++
		}
	}
	d.cutsStand = cutOff > len(d.nodes)/(2*fewShare)
	for _, n := range d.nodes {
		if len(n.cuts)+len(n.hearsay) == 0 || !n.State.InContact() {
			continue
		}
		// A node that has just come back still lists the neighbours it lost.
		if steady := n.steadyAt + 2*d.options.Heartbeat; n.heardAt < steady {
			if d.now >= steady {
				d.Ask(n)
			}
			continue
		}
		for _, c := range n.cuts {
			if c.run != c.to.peer.Run {
				continue
			}
			c.to.accused = true
			c.to.longMissed = c.to.longMissed || !c.to.registered && c.since <= n.firstHeardAt
			if c.to.State.InContact() {
				n.quarrels++
				c.to.quarrels++
			}
		}
		for _, h := range n.hearsay {
			d.weighHearsay(h)
		}
	}
}

// weighHearsay accuses a node that has lost the service, and has halted or lost a neighbour too. Its chain has stopped, and
// it could take part in no repair. A neighbour that has failed, or has only just come back, is not held against it.
func (d *Detector) weighHearsay(h cluster.Hearsay) {
	n := d.byName[h.From.Node]
	if n == nil || n.peer != h.From || n.accused || n.State != Absent && n.State != Lost {
		return
	}
	if ails := h.Trouble.OutOfRoom || seconds(h.Trouble.Slowness) > d.slowFrom(n, cluster.Sync); ails && !n.saidToAil {
		n.saidToAil = true
		d.cluster.Changed(n.peer.Node)
	}
	n.accused = h.Trouble.Halt >= d.stuckLimit(n) || slices.ContainsFunc(d.cluster.Neighbours(n.peer.Node), func(o *Node) bool {
		steady := o.State.InContact() && d.now-o.steadyAt >= d.Patience()
		return slices.Contains(h.Cut, o.peer.Run) && (steady || o.State == Absent || o.State == Lost)
	})
}

// Link returns the state of a's way to b. To be a cut, a silence must go on for proof after both its report and from.
func (d *Detector) Link(a, b *Node, from, proof time.Duration) Link {
	c, listed := a.cutTo(b)
	if !listed {
		return Link{}
	}
	since := max(c.since, a.steadyAt, b.steadyAt, from)
	l := Link{State: Silent, ProvenAt: max(since, c.since+c.early) + proof + max(d.hiccupLeeway, d.excuse(a), d.excuse(b)), Awaits: a}
	if b.heardAt <= since {
		l.Awaits = b
	} else if a.heardAt >= l.ProvenAt {
		l.State = Cut
	}
	return l
}

// excuse returns for how long n's own work may silence one of its links.
func (d *Detector) excuse(n *Node) time.Duration { return max(d.pauseFor(n), d.stallFor(n)) }

// Guilt ranks the two ends of a cut. Either report may be wrong, but a node
// with a bad network, or one that complains wrongly, has trouble with others too.
func (n *Node) Guilt() int { return n.quarrels + len(n.parted) }

// Separate records that a cut keeps two nodes from sharing a chain. They are then no neighbours, and nobody would report it.
func (d *Detector) Separate(n, other *Node) {
	for _, pair := range [][2]*Node{{n, other}, {other, n}} {
		a, b := pair[0], pair[1]
		a.parted = append(slices.DeleteFunc(a.parted, func(c parting) bool { return c.from == b }), parting{from: b, at: d.now})
	}
}

// Part is Separate for a cut that has stopped a chain, out of which n was taken.
func (d *Detector) Part(n, other *Node) {
	again := n.wasParted(other)
	d.Separate(n, other)
	if d.now < n.heldTill {
		return
	}
	// The evictions for cuts look like an overload. That must not excuse a link which passes its checks and fails in every chain.
	if again {
		d.count(n, d.options.Patience)
	} else {
		d.strike(n, d.options.Patience)
	}
	d.Judge(n)
}

// weighPartings has each cut checked until it is mended, and forgets it some time after that.
func (d *Detector) weighPartings(n *Node) {
	for i := range n.parted {
		switch c := &n.parted[i]; {
		case c.mended || !n.State.InContact() || !c.from.State.InContact():
		case d.Check(n, c.from) == Reached:
			c.mended = true
			d.cluster.Changed(n.peer.Node)
		default:
			c.at = d.now
		}
	}
	had := len(n.parted)
	if n.parted = slices.DeleteFunc(n.parted, func(c parting) bool { return d.now-c.at >= d.cluster.PartedFor }); len(n.parted) < had {
		d.cluster.Changed(n.peer.Node)
	}
}

// Alert says that one of n's chains has a cut.
func (d *Detector) Alert(n *Node) { n.waryTill = d.now + d.Patience() }

// Wary reports whether n's links may be cut although nobody says so: it has a cut, one of its chains has just had one, or more than
// a few nodes have. A large cluster is seldom without one, and checks for all chains of a failed rack are thousands of handshakes.
func (d *Detector) Wary(n *Node) bool { return d.cutsStand || n.CutOff() || d.now < n.waryTill }

// CutOff reports whether a cut still parts n from a live node.
func (n *Node) CutOff() bool {
	return slices.ContainsFunc(n.parted, func(c parting) bool { return !c.mended && c.from.State.InContact() })
}

func (n *Node) wasParted(other *Node) bool {
	return slices.ContainsFunc(n.parted, func(c parting) bool { return c.from == other })
}

// PartedFrom reports whether a cut has lately separated n from other, or a slow link does.
func (n *Node) PartedFrom(other *Node) bool {
	return n.FarFrom(other) || n.wasParted(other) || n.Unreachable(other)
}

// HeldFrom reports whether n's back-off is, or may be, for a cut from other.
func (n *Node) HeldFrom(other *Node) bool { return n.Held && n.wasParted(other) }

// Apart reports whether one of the two says that it does not hear the other.
func (n *Node) Apart(other *Node) bool {
	_, out := n.cutTo(other)
	_, in := other.cutTo(n)
	return out || in
}

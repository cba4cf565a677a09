package plan

import (
	"slices"
	"time"

	"example.com/catena/internal/base/cluster"
)

// space is what the leader knows of the room on a node's disk.
type space struct {
	disk cluster.Disk
	// incoming is the bytes of the copies that the node is yet to get. largest is the size of its largest
	// copy, and largestSoon that with those. They count only while incomingKnown.
	incoming, largest, largestSoon int64
	incomingKnown                  bool
}

// fit says how well a shard would fit on a node. A higher one is worse.
type fit int

const (
	// roomy leaves the disk short of being low. Only such a move is made by choice, so none is undone by the next.
	roomy fit = iota
	tight
	// filling has room for the copy, but not for its merge, so the disk would be full. Only a repair is worth that.
	filling
	noFit
)

// ReportDisk takes a node's account of its disk. One from a run that is not registered is ignored.
func (p *Planner) ReportDisk(now time.Duration, peer cluster.Peer, d cluster.Disk) {
	p.advance(now)
	n := p.registered(peer)
	if n == nil {
		return
	}
	if d.State != n.disk.State || !slices.Equal(d.Refused, n.disk.Refused) {
		p.touchNode(n)
	}
	n.space = space{disk: d}
}

// outOfRoom reports whether the node's chains refuse growing writes.
func (n *node) outOfRoom() bool { return n.disk.State >= cluster.DiskFull }

func (n *node) lowOnRoom() bool { return n.disk.State >= cluster.DiskLow }

func (s *shard) fullNodes() []*node { return s.members[:len(s.record.Config.FullMembers())] }

// lacks returns the bytes that a full copy of s would add to n.
func (s *shard) lacks(n *node) int64 {
	var size int64
	for _, source := range s.fullNodes() {
		if source == n {
			return 0
		}
		size = max(size, source.disk.Shards[s.id])
	}
	return max(size-n.disk.Shards[s.id], 0)
}

// sizeOn returns the bytes that a full copy of s would take on n.
func (s *shard) sizeOn(n *node) int64 { return n.disk.Shards[s.id] + s.lacks(n) }

// expects reports whether n has or may be about to get a copy of s.
func (s *shard) expects(n *node) bool {
	return slices.Contains(s.home, n) || slices.Contains(s.members, n)
}

// forgetIncoming follows each change to the nodes that s expects.
func (s *shard) forgetIncoming() {
	for _, n := range slices.Concat(s.home, s.members) {
		n.incomingKnown = false
	}
}

// fit counts all the copies that n has been promised. A stand-in's count too, since it may have to fill its gap.
func (p *Planner) fit(s *shard, n *node) fit {
	if n.outOfRoom() || slices.Contains(n.disk.Refused, s.id) {
		return noFit
	}
	if n.disk.Size == 0 {
		return roomy
	}
	if !n.incomingKnown {
		n.incoming, n.largest, n.incomingKnown = 0, 0, true
		for _, size := range n.disk.Shards {
			n.largest = max(n.largest, size)
		}
		n.largestSoon = n.largest
		for _, id := range n.shards {
			if other := p.shards[id]; other.expects(n) {
				n.incoming += other.lacks(n)
				n.largestSoon = max(n.largestSoon, other.sizeOn(n))
			}
		}
	}
	left := n.disk.Room - n.incoming
	if !s.expects(n) {
		left -= s.lacks(n)
	}
	// A copy that becomes the node's largest also takes the room for its merge. It can be made without that.
	merge := min(max(n.largestSoon, s.sizeOn(n)), n.disk.MergeLimit) - min(n.largest, n.disk.MergeLimit)
	switch {
	case left <= 0:
		return noFit
	case left <= merge:
		return filling
	case left-merge < n.disk.Margin:
		return tight
	}
	return roomy
}

// roomyHome returns a further home of s beside others that has room to spare, or nil.
func (p *Planner) roomyHome(s *shard, others []*node) *node {
	return p.pick(others, nil, func(n *node) (cost, bool) {
		return p.homeCost(s, n, others), p.suits(s, n, others) && p.fit(s, n) == roomy
	})
}

// outgrown reports whether a home node that lacks a full copy has no room for one, while another node has.
func (p *Planner) outgrown(s *shard, n *node) bool {
	if !n.inContact() || p.fit(s, n) != noFit {
		return false
	}
	p.retry(s, p.options.Patience)
	return p.roomyHome(s, s.home) != nil
}

// relieve replaces a member that is out of room at once, if that lets the chain take all writes again.
// Otherwise the chain keeps all its copies, and the shard leaves the node by a planned move.
func (d *draft) relieve() {
	p, nodes := d.p, d.p.nodesOf(d.members)
	i := slices.IndexFunc(nodes, (*node).outOfRoom)
	if i < 0 {
		return
	}
	// Another node may gain room at any time, which would not have the shard decided again.
	p.retry(d.s, p.options.Patience)
	p.unbalanced = true
	rest := draft{p: p, s: d.s, members: slices.Delete(slices.Clone(d.members), i, i+1)}
	if rest.urgent() || slices.ContainsFunc(without(nodes, nodes[i]), (*node).lowOnRoom) {
		return
	}
	if rest.short() {
		n := rest.spare()
		if n == nil || !n.welcome() || p.doubts(d.s, n) || p.fit(d.s, n) != roomy {
			return
		}
		rest.add(n.Peer, cluster.StandIn)
	}
	d.members = rest.members
}

// shuns reports whether n would only stop the writes of a chain that has all its members without it.
func (d *draft) shuns(n *node) bool {
	return n.outOfRoom() && !d.urgent() && len(d.members) >= d.p.settings.Replicas &&
		!slices.ContainsFunc(d.p.nodesOf(d.members), (*node).outOfRoom)
}

// whyNoRoom describes a disk that is at least low.
func whyNoRoom(d *cluster.Disk) string {
	switch d.State {
	case cluster.DiskExhausted:
		return "its disk is full and its reserve is used up: free some space on it"
	case cluster.DiskFull, cluster.DiskOverfull:
		return "its disk is full"
	}
	return "its disk is low on room"
}

// explainRefusals names the members that cannot copy the shard.
func (s *shard) explainRefusals(e *Explanation) {
	for _, n := range s.members[len(s.fullNodes()):] {
		if slices.Contains(n.disk.Refused, s.id) {
			e.note("%s has no room for a copy: add space or a node", n.Node)
		}
	}
}

// noteNoRoom names the full disks that a recovery waits for, and reports whether that is all
// to be said. Their data is still there, so nobody may be told to accept its loss.
func (e *Explanation) noteNoRoom(t *tally, absent []*node) bool {
	waiting := slices.DeleteFunc(slices.Clone(absent), func(n *node) bool { return !n.outOfRoom() })
	if len(waiting) > 0 {
		e.note("the disk of %s is full: free some space on it, and start the node if it is down", e.waitFor(waiting...))
	}
	// A node that is merely silent may have died with a full disk, and the usual advice on silent nodes holds.
	inContact := slices.ContainsFunc(waiting, func(n *node) bool { return n.inContact() })
	return inContact || len(waiting) > 0 && (len(t.silent) == 0 || t.survivor)
}

package plan

import (
	"cmp"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/detect"
)

// proposal is the member list of an epoch in the making.
type proposal struct {
	job     *repairer
	s       *shard
	members []cluster.Member
	// founding is set for a shard that has never been open. It is empty, so
	// every member with a sound database is full from the start.
	founding bool
	// anew is set if the chain builds on a copy that is not a full member's.
	anew bool
	// out lists the members that are left on the other side of a cut.
	out []*node
	// checking and thwarted are set if a node was not taken because its check is under way, or has failed.
	checking, thwarted bool
}

// compose returns the chain that s should have next, which may be the one it has.
func (j *repairer) compose(s *shard, t *triage) *proposal {
	d := &proposal{job: j, s: s}
	config := &s.record.Config
	for i, m := range config.Members {
		switch claim := s.claim(s.members[i], m.Peer); {
		case t.of[i] == damaged:
			d.add(m.Peer, cluster.Joiner)
		case t.of[i] == severed:
			d.out = append(d.out, s.members[i])
		case t.of[i] != sound:
		case config.Open && claim.CaughtUp && !claim.Damaged:
			d.add(m.Peer, cluster.Full)
		default:
			d.add(m.Peer, m.Role)
		}
	}
	d.keepFull(t, func(c condition) bool { return c == stalled || c == leaving })
	d.keepFull(t, func(c condition) bool { return c == stuck })
	d.dropStranded()
	d.fill()
	d.relieve()
	d.dropSlow()
	// With nobody to take its place, a slow member is better than a short chain.
	for i, m := range config.Members {
		if !t.of[i].ailing() || d.has(m.Node) || !d.short() {
			continue
		}
		j.retry(s, j.options.Heartbeat)
		if t.of[i] == stalled && (m.Role == cluster.Full || !d.blockedBy(s.members[i])) {
			d.add(m.Peer, m.Role)
		}
	}
	d.finish()
	return d
}

// keepFull falls back on the full members in such a condition, if the proposal has none.
func (d *proposal) keepFull(t *triage, such func(condition) bool) {
	if countFull(d.members) > 0 {
		return
	}
	for i, m := range d.s.record.Config.FullMembers() {
		if such(t.of[i]) {
			d.add(m.Peer, m.Role)
		}
	}
}

// found gives a shard that has never been open a fresh chain.
func (j *repairer) found(s *shard) {
	// The first placement probes every node at once, so answers may be slow. Without
	// the wait, the few nodes that speak most often would be given all chains.
	late := func(n *node) bool { return n.health.Expected() }
	if s.record.Config.Epoch == 0 && slices.ContainsFunc(s.home, late) {
		j.retry(s, j.round())
		return
	}
	d := proposal{job: j, s: s, founding: true}
	d.fill()
	if !j.awaitsChecks(s, d.short() && d.checking) {
		j.publish(s, d.finish())
	}
}

func (d *proposal) add(peer cluster.Peer, role cluster.Role) {
	d.members = append(d.members, cluster.Member{Peer: peer, Role: role})
}

func (d *proposal) has(name cluster.NodeName) bool { return indexOf(d.members, name) >= 0 }

// short reports whether the chain lacks a member or a rack.
func (d *proposal) short() bool { return len(d.members) < d.job.settings.Replicas || d.narrow() }

// urgent reports whether the chain is down to one full copy or none. Then it
// waits for no grace period, back-off or throttle.
func (d *proposal) urgent() bool { return countFull(d.members) < min(2, d.job.settings.Replicas) }

// fill completes the chain. A newcomer may reach the members and no other node, so if
// cuts leave the chain short, it is tried without each of up to f newcomers in turn.
func (d *proposal) fill() {
	start := *d
	start.members = slices.Clone(d.members)
	d.fillInOrder()
	for last, tries := *d, 1; last.short() && last.thwarted && tries < d.job.settings.Replicas; tries++ {
		i := slices.IndexFunc(last.members, func(m cluster.Member) bool { return !start.has(m.Node) })
		if i < 0 {
			return
		}
		start.out = append(slices.Clip(start.out), d.job.node(last.members[i].Node))
		last = start
		last.members = slices.Clone(start.members)
		last.fillInOrder()
		if d.checking = d.checking || last.checking; last.length() > d.length() {
			d.members, d.out = last.members, last.out
		}
	}
}

// fillInOrder admits the home nodes, lets the surplus go, and adds stand-ins.
func (d *proposal) fillInOrder() {
	for _, n := range byStanding(d.s.home) {
		if !d.has(n.Node) && d.admits(n) {
			d.add(n.Peer, cluster.Joiner)
		}
	}
	// A stand-in leaves in the epoch that brings the home node back: nothing
	// commits in that epoch until the home node has logged it.
	for _, m := range slices.Backward(slices.Clone(d.members)) {
		if !d.s.record.IsHome(m.Node) && d.surplus(m) && !d.spans(m) {
			d.members = slices.DeleteFunc(d.members, func(o cluster.Member) bool { return o == m })
		}
	}
	for d.short() {
		n := d.spare()
		if n == nil {
			return
		}
		d.add(n.Peer, cluster.StandIn)
	}
}

// eligible reports whether n could work in the chain beside others.
func (d *proposal) eligible(n *node, others []*node) bool {
	if !n.usable() || slices.Contains(others, n) || slices.Contains(d.out, n) || d.s.record.Barred(n.Node) || d.blockedBy(n) {
		return false
	}
	// A link may pass its check and still fail a chain. Only a chain that must take the risk does so at once.
	if slices.ContainsFunc(others, func(o *node) bool { return n.health.HeldFrom(o.health) }) && !d.urgent() && d.length() > 0 {
		return false
	}
	// A damaged replica cannot be a founder, but it can copy from one.
	return (!d.founding || !d.s.damaged(n) || len(others) > 0) && !n.cutFrom(others)
}

// admits reports whether a home node joins now.
func (d *proposal) admits(n *node) bool {
	if !n.usable() || n.record.Draining || (n.health.Held || d.avoids(n)) && !d.needsWorse(n) || d.shuns(n) || d.s.wasStuck(n) {
		return false
	}
	if others := d.job.nodesOf(d.members); d.eligible(n, others) && !d.job.doubts(d.s, n) {
		return d.mayCopy(n) && d.reach(n, others) == detect.Reached
	}
	d.job.retry(d.s, d.job.options.Patience/4)
	return false
}

// mayCopy reports whether n may fill its gap now. A node that was full and has
// its disk needs only some log, so it does not queue with the copies, and it does
// not wait at all for a chain that is being repaired anyway.
func (d *proposal) mayCopy(n *node) bool {
	switch {
	case d.urgent():
		return true
	case d.s.lacksOnlyLog(n):
		if d.s.faulty != 0 || d.job.exposed(d.s) || d.job.mayReturn(n) {
			return true
		}
	case d.job.hasRoom(d.s, n):
		return true
	}
	d.job.retry(d.s, d.job.options.Patience/4)
	return false
}

// lacksOnlyLog reports whether n was a full member, and still has that disk.
func (s *shard) lacksOnlyLog(n *node) bool {
	wasFull := func(m cluster.Member) bool { return m.Node == n.Node && m.Role == cluster.Full && n.hasDisk(m.Run) }
	return slices.ContainsFunc(s.record.Former, wasFull) || slices.ContainsFunc(s.record.Config.Members, wasFull)
}

// awaitsReturn reports whether a node that lacks only some log is about to be the second full copy. A stand-in's
// snapshot would end later, and slow both that node and the last copy, which carries all the chain's calls.
func (d *proposal) awaitsReturn() bool {
	returns := func(n *node) bool {
		return !isFull(d.members, n.Node) && d.s.lacksOnlyLog(n) && !d.s.damaged(n) && (d.has(n.Node) || d.checking && n.usable())
	}
	return slices.ContainsFunc(d.s.home, returns) && d.job.until(d.s, d.s.faultAt+hiccupPatience*d.job.options.Patience)
}

// doubts reports whether n may have failed along with a member of s. Machines
// often fail together, and the leader knows it only of those that it has asked.
func (j *repairer) doubts(s *shard, n *node) bool {
	return !j.answered(s, n) && (n.health.Accused() || j.detector.Ignores(n.health) || s.faulty != 0 && len(s.courting) > 0 && j.now >= s.faultAt+j.round())
}

// finish decides the joiners' roles and the order.
func (d *proposal) finish() []cluster.Member {
	urgent := d.urgent()
	for i := range d.members {
		switch m := &d.members[i]; {
		case m.Role == cluster.Full || d.founding && !d.s.damaged(d.job.node(m.Node)):
			m.Role = cluster.Full
		case urgent && (m.Role == cluster.Joiner || !d.awaitsReturn()) || d.s.damaged(d.job.node(m.Node)):
			m.Role = cluster.Joiner
		case !d.s.record.IsHome(m.Node) && d.succeeds(*m):
			m.Role = cluster.Joiner
		case !d.s.record.IsHome(m.Node):
			m.Role = cluster.StandIn
		case m.Role == cluster.StandIn && d.mayCopy(d.job.node(m.Node)):
			m.Role = cluster.Joiner
		}
	}
	slices.SortStableFunc(d.members, func(a, b cluster.Member) int {
		return cmp.Or(cmp.Compare(d.rank(a), d.rank(b)), cmp.Compare(d.seniority(a), d.seniority(b)))
	})
	if full := d.members[:countFull(d.members)]; len(full) > 0 && full[0].Node != d.s.record.Home[0] {
		i := d.actingHead(full)
		head := full[i]
		copy(full[1:i+1], full[:i])
		full[0] = head
	}
	d.shelter(d.members[:countFull(d.members)])
	return d.members
}

// rank puts full members in home order, with others in the middle, and joiners last.
func (d *proposal) rank(m cluster.Member) int {
	home := d.s.record.Home
	if m.Role != cluster.Full {
		return 2 * len(home)
	}
	if i := slices.Index(home, m.Node); i >= 0 {
		return 2 * i
	}
	return 1
}

// seniority is m's place in the current chain. Newcomers sort last.
func (d *proposal) seniority(m cluster.Member) uint { return uint(d.s.record.Config.Index(m.Peer)) }

// actingHead picks the head while the home head is away. A head that is still
// there stays, since a change of head leaves requests in doubt.
func (d *proposal) actingHead(full []cluster.Member) int {
	old := d.s.record.Config.FullMembers()
	if len(old) > 0 && slices.Contains(full, old[0]) {
		return slices.Index(full, old[0])
	}
	nodes := d.job.nodesOf(full)
	best, lowest := 0, 0
	for i, head := range nodes {
		rest := without(nodes, head)
		if len(rest) == 0 {
			break
		}
		tail := rest[len(rest)-1]
		load := head.load.heads + tail.load.tails
		if len(old) > 0 && old[len(old)-1].Node == tail.Node {
			load--
		}
		if i == 0 || load < lowest {
			best, lowest = i, load
		}
	}
	return best
}

func (d *proposal) narrow() bool { return d.job.narrow(d.job.nodesOf(d.members)) }

// spans reports whether m gives the chain its second rack, for new writes or for the full copies.
func (d *proposal) spans(m cluster.Member) bool {
	members := slices.DeleteFunc(slices.Clone(d.members), func(o cluster.Member) bool {
		return m.Role == cluster.Full && o.Role != cluster.Full
	})
	nodes := d.job.nodesOf(members)
	return !d.job.narrow(nodes) && d.job.narrow(without(nodes, d.job.node(m.Node)))
}

// awaitsChecks reports whether s should wait for checks that are under way. In a large cluster some always are, so the wait is bounded.
func (j *repairer) awaitsChecks(s *shard, checking bool) bool {
	if !checking || s.checkingSince == 0 {
		s.checkingSince = 0
		if checking {
			s.checkingSince = j.now
		}
	}
	return checking && j.until(s, s.checkingSince+2*j.patience()+j.detector.Leeway())
}

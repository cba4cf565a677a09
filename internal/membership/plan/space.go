package plan

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/cluster"
)

// space is what the leader knows of the room on a node's disk.
type space struct {
	disk cluster.Disk
	// copies are those that the node has, and promised those with the ones that it is yet to get. They count only while summed.
	copies, promised cluster.Copies
	summed           bool
	// passedOver says that the last balance denied the node a part of its share for want of room.
	passedOver bool
	forecasts  map[cluster.ShardID]forecast
}

// forecast is the room that a node was expected to have left when it last became a home of a shard.
// Sizes are only estimates, so without this memory the same wrong one would start the same copy for ever.
type forecast struct {
	room int64
	// misses counts the times in a row that the shard had to leave the node again for want of room.
	misses   int
	missedAt time.Duration
	// diskSize is that of the disk at the last miss. The misses say nothing of a larger one.
	diskSize int64
}

// missesLast ends that memory, since the cause may pass.
const missesLast = 10 * time.Minute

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
	// The loads depend on what the node refuses.
	recounted := n.shards
	if slices.Equal(d.Refused, n.disk.Refused) {
		recounted = nil
	}
	for _, id := range recounted {
		p.shards[id].count(-1)
	}
	n.disk, n.summed = d, false
	for _, id := range recounted {
		p.shards[id].count(+1)
	}
	for _, id := range n.shards {
		p.shards[id].measure()
	}
}

// outOfRoom reports whether the node's chains refuse growing writes.
func (n *node) outOfRoom() bool { return n.disk.State >= cluster.DiskFull }

func (n *node) lowOnRoom() bool { return n.disk.State >= cluster.DiskLow }

func (s *shard) fullNodes() []*node { return s.members[:len(s.record.Config.FullMembers())] }

// measure takes the shard's size from its full members. A new one may not have told of its copy yet.
func (s *shard) measure() {
	var size int64
	for _, n := range s.fullNodes() {
		size = max(size, n.disk.Shards[s.id])
	}
	s.size = cmp.Or(size, s.size)
}

// sizeOn returns the bytes that a full copy of s takes on n, or would.
func (s *shard) sizeOn(n *node) int64 {
	held := n.disk.Shards[s.id]
	if held > 0 && slices.Contains(s.fullNodes(), n) {
		return held
	}
	return max(held, s.size)
}

// expects reports whether n has or may be about to get a copy of s.
func (s *shard) expects(n *node) bool {
	return slices.Contains(s.home, n) || slices.Contains(s.members, n)
}

// forgetIncoming follows each change to the nodes that s expects.
func (s *shard) forgetIncoming() {
	for _, n := range slices.Concat(s.home, s.members) {
		n.summed = false
	}
}

// estimate judges n's disk with s and all the other copies that it has been promised, and returns
// the room that would be left. A stand-in's copy counts too, since it may have to fill its gap.
func (p *Planner) estimate(s *shard, n *node) (cluster.Fit, int64) {
	if !n.summed {
		n.copies, n.summed = n.disk.Copies(), true
		n.promised = n.copies
		for _, id := range n.shards {
			if other := p.shards[id]; other.expects(n) {
				n.promised = n.promised.With(n.disk.Shards[id], other.sizeOn(n))
			}
		}
	}
	then := n.promised
	if !s.expects(n) {
		then = then.With(n.disk.Shards[s.id], s.sizeOn(n))
	}
	return n.disk.Fit(n.copies, then)
}

// fit is the estimate, unless the node has refused the copy, or earlier misses speak against giving it one again.
// They do not count against a home node: the room that its own copy takes would have it dropped, and its return would follow.
func (p *Planner) fit(s *shard, n *node) cluster.Fit {
	if n.disk.Size == 0 {
		return cluster.Roomy
	}
	fit, room := p.estimate(s, n)
	if slices.Contains(n.disk.Refused, s.id) || !slices.Contains(s.home, n) && p.forecast(s, n).rulesOut(room, s.size, &n.disk) {
		return cluster.NoFit
	}
	return fit
}

// rulesOut reports whether an estimate that leaves so much room is no better than those that have missed. Once may have been chance.
func (f forecast) rulesOut(room, size int64, d *cluster.Disk) bool {
	if f.misses < 2 {
		return false
	}
	// A wrong size seldom explains more than a copy, its merge and the slack, and another program may have caused the rest.
	// Each further miss doubles that, so misses end whatever their cause.
	doubted := max(2*size+d.Slack, 1)
	for i := 2; i < f.misses && doubted < f.room; i++ {
		doubted *= 2
	}
	return room <= min(f.room, doubted)+d.Leeway()
}

func (p *Planner) forecast(s *shard, n *node) forecast {
	f := n.forecasts[s.id]
	if p.now >= f.missedAt+missesLast || n.disk.Size > f.diskSize+n.disk.Leeway() {
		f.misses = 0
	}
	return f
}

// noteForecasts precedes a change of s's home.
func (p *Planner) noteForecasts(s *shard, home []*node) {
	for _, n := range slices.Concat(s.home, home) {
		f := p.forecast(s, n)
		switch leaves := !slices.Contains(home, n); {
		case !slices.Contains(s.home, n):
			_, f.room = p.estimate(s, n)
		case leaves && n.inContact() && p.fit(s, n) >= cluster.Filling:
			f.misses, f.missedAt, f.diskSize = f.misses+1, p.now, n.disk.Size
		case leaves:
			delete(n.forecasts, s.id)
			continue
		}
		if n.forecasts == nil {
			n.forecasts = map[cluster.ShardID]forecast{}
		}
		n.forecasts[s.id] = f
	}
}

// roomyHome returns a further home of s beside others that has room to spare, or nil.
func (p *Planner) roomyHome(s *shard, others []*node) *node {
	return p.pick(others, nil, func(n *node) (cost, bool) {
		return p.homeCost(s, n, others), p.suits(s, n, others) && p.fit(s, n) == cluster.Roomy
	})
}

// outgrown reports whether a home node that lacks a full copy has no room for one, while another node has.
// One that has refused the copy gives way to any node that would take it.
func (p *Planner) outgrown(s *shard, n *node) bool {
	if !n.inContact() || p.fit(s, n) != cluster.NoFit {
		return false
	}
	p.retry(s, p.options.Patience)
	other := p.pickHome(s, without(s.home, n))
	if other == nil {
		return false
	}
	fit := p.fit(s, other)
	return fit < cluster.Filling || fit == cluster.Filling && slices.Contains(n.disk.Refused, s.id)
}

// callOffMove gives a place in the home back to the full member that was leaving it, if its successor turns out to lack room.
func (p *Planner) callOffMove(s *shard) {
	leaver := slices.IndexFunc(s.fullNodes(), func(n *node) bool { return !slices.Contains(s.home, n) })
	if leaver < 0 {
		return
	}
	for i, n := range s.home {
		if slices.Contains(s.fullNodes(), n) || !n.inContact() || p.keepsMoving(s, n) {
			continue
		}
		home := slices.Clone(s.home)
		if home[i] = s.members[leaver]; !p.narrow(home) {
			p.setHome(s, home)
			return
		}
	}
}

// keepsMoving reports whether n is to go on with its copy of s. One that has begun is given up only on the node's own word.
func (p *Planner) keepsMoving(s *shard, n *node) bool {
	if slices.Contains(s.members, n) {
		return !n.outOfRoom() && !slices.Contains(n.disk.Refused, s.id)
	}
	return p.fit(s, n) < cluster.Filling
}

// relieve replaces a member that is out of room at once, if that lets the chain take all writes again.
// Otherwise the chain keeps all its copies, and the shard leaves the node by a planned move.
func (d *proposal) relieve() {
	i := slices.IndexFunc(d.p.nodesOf(d.members), (*node).outOfRoom)
	if i < 0 {
		return
	}
	// Another node may gain room at any time, which would not have the shard decided again.
	d.p.retry(d.s, d.p.options.Patience)
	d.p.unbalanced = true
	if members := d.relievedOf(i); members != nil {
		d.members = members
	}
}

// relievedOf returns the members that would take all writes without the one at i, or nil.
func (d *proposal) relievedOf(i int) []cluster.Member {
	p := d.p
	rest := proposal{p: p, s: d.s, members: slices.Delete(slices.Clone(d.members), i, i+1)}
	if rest.urgent() || slices.ContainsFunc(p.nodesOf(rest.members), (*node).lowOnRoom) {
		return nil
	}
	if rest.short() {
		n := rest.spare()
		if n == nil || !n.welcome() || p.doubts(d.s, n) || p.fit(d.s, n) != cluster.Roomy {
			return nil
		}
		rest.add(n.Peer, cluster.StandIn)
	}
	return rest.members
}

// Irreplaceable reports whether a node is short of room, and would stay in all its chains if its disk were full.
// Its heads then have no reason to hold writes back.
func (p *Planner) Irreplaceable(name cluster.NodeName) bool {
	n := p.nodes[name]
	return n != nil && n.lowOnRoom() && !slices.ContainsFunc(n.shards, func(id cluster.ShardID) bool {
		s := p.shards[id]
		d, i := proposal{p: p, s: s, members: s.record.Config.Members}, slices.Index(s.members, n)
		// A chain that has just let the node go may not have told it yet.
		return i < 0 && (s.changed || !s.record.Config.Open) || i >= 0 && d.relievedOf(i) != nil
	})
}

// shuns reports whether n would only stop the writes of a chain that has all its members without it.
func (d *proposal) shuns(n *node) bool {
	return n.outOfRoom() && !d.urgent() && len(d.members) >= d.p.settings.Replicas &&
		!slices.ContainsFunc(d.p.nodesOf(d.members), (*node).outOfRoom)
}

// blockedBy reports whether n, as a joiner that cannot become full, would stop writes that the chain takes without it.
// Its own pieces of the shard may be what fills its disk, and no delete could reach those.
func (d *proposal) blockedBy(n *node) bool {
	// Other joiners do not count, or two without room would take turns.
	alone := func(is func(*node) bool) bool {
		return is(n) && !slices.ContainsFunc(d.members, func(m cluster.Member) bool { return m.Role == cluster.Full && is(d.p.node(m.Node)) })
	}
	return d.s.stranded(n) && d.length() > 0 && (alone((*node).exhausted) || alone((*node).outOfRoom))
}

// stranded reports whether n's disk refuses writes, and has no room for the rest of s either.
func (s *shard) stranded(n *node) bool {
	return n.exhausted() || slices.Contains(n.disk.Refused, s.id) && n.disk.KeepsRefusing(s.size)
}

func (n *node) exhausted() bool { return n.disk.State == cluster.DiskExhausted }

// dropStranded lets the joiners go that block the chain.
func (d *proposal) dropStranded() {
	rest := *d
	rest.members = slices.DeleteFunc(slices.Clone(d.members), func(m cluster.Member) bool { return m.Role != cluster.Full && d.s.stranded(d.p.node(m.Node)) })
	if slices.ContainsFunc(d.p.nodesOf(d.members), rest.blockedBy) {
		d.members = rest.members
	}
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

// explainRefusals names the nodes that should copy the shard, and cannot.
func (s *shard) explainRefusals(e *Explanation) {
	for _, n := range s.named {
		if s.expects(n) && !slices.Contains(s.fullNodes(), n) && slices.Contains(n.disk.Refused, s.id) {
			e.note("%s has no room for a copy of %s: add space or a node", n.Node, sizeText(s.sizeOn(n)))
		}
	}
}

// sizeText rounds up to whole MiB.
func sizeText(bytes int64) string { return fmt.Sprintf("%d MiB", (bytes+1<<20-1)>>20) }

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

package plan

import (
	"cmp"
	"slices"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/membership/detect"
)

// standing ranks the nodes that can work in a chain, best first. The better node joins first, and never
// leaves to make room for a slow one.
type standing int

const (
	prompt standing = iota
	// deserted is in a rack most of whose nodes are stopping or away. It may follow them, and could not carry all their chains.
	deserted
	lagging
	// From here on a node is unfit to be a head or a tail.
	overworked
	sluggish
)

func (n *node) standing() standing {
	switch {
	case n.is(detect.Slow):
		return sluggish
	case n.health.Overworked():
		return overworked
	case n.health.Lags():
		return lagging
	case n.roll != nil && 2*n.roll.away > n.roll.nodes:
		return deserted
	}
	return prompt
}

func byStanding(nodes []*node) []*node {
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b *node) int { return cmp.Compare(a.standing(), b.standing()) })
}

// roll counts a rack's nodes, and those of them that cannot work.
type roll struct{ nodes, away int }

// enrolment is a node's part in a roll.
type enrolment struct {
	roll    *roll
	counted roll
}

// enrol brings n's part up to date.
func (p *Planner) enrol(n *node) {
	if n.roll != nil {
		n.roll.nodes, n.roll.away = n.roll.nodes-n.counted.nodes, n.roll.away-n.counted.away
	}
	if n.enrolment = (enrolment{}); !n.stays() || !n.hasRack() {
		return
	}
	if p.rolls[n.Rack] == nil {
		p.rolls[n.Rack] = &roll{}
	}
	if n.roll, n.counted.nodes = p.rolls[n.Rack], 1; !n.usable() {
		n.counted.away = 1
	}
	n.roll.nodes, n.roll.away = n.roll.nodes+n.counted.nodes, n.roll.away+n.counted.away
}

// betterThan returns the members with a better standing than that.
func (d *proposal) betterThan(limit standing) []cluster.Member {
	return slices.DeleteFunc(slices.Clone(d.members), func(m cluster.Member) bool { return d.p.node(m.Node).standing() >= limit })
}

// surplus reports whether the chain has its length without m. Slow members count only against each other.
func (d *proposal) surplus(m cluster.Member) bool {
	rivals, replicas := d.betterThan(sluggish), d.p.settings.Replicas
	if !slices.Contains(rivals, m) {
		rivals = d.members
	}
	if m.Role == cluster.Full {
		return countFull(rivals) > replicas
	}
	return len(rivals) > replicas && (m.Role == cluster.StandIn || !d.urgent())
}

// needsWorse reports whether the chain must take a home node that it would otherwise keep out. One that
// lacks only some log is enough for a second full copy, so a slow one waits while another has its turn.
func (d *proposal) needsWorse(n *node) bool {
	p, s := d.p, d.s
	returns := func(m cluster.Member) bool {
		o := p.node(m.Node)
		return m.Role == cluster.Joiner && s.lacksOnlyLog(o) && !s.damaged(o) &&
			(!slices.Contains(s.members, o) || p.until(s, s.epochAt+hiccupPatience*p.options.Patience))
	}
	return d.urgent() && (n.standing() < sluggish || !slices.ContainsFunc(d.members, returns))
}

// succeeds reports whether the stand-in m is to have a full copy, so that an unfit member can leave the chain or its ends.
// A copy that is under way goes on. A new one burdens its source, so it begins only for a member that holds commits up for as long
// as a failover would, only once that has lasted as long as the copy will, and never in an overload.
func (d *proposal) succeeds(m cluster.Member) bool {
	p, s, n := d.p, d.s, d.p.node(m.Node)
	good, wanted := d.betterThan(overworked), min(2, p.settings.Replicas)
	if d.urgent() || countFull(good) >= wanted || !slices.Contains(good, m) {
		return false
	}
	if m.Role == cluster.Joiner {
		return true
	}
	if !slices.ContainsFunc(s.fullNodes(), (*node).worthACopy) {
		return false
	}
	// A turn to copy may come at any time, which would not have the shard decided again.
	p.retry(s, p.options.Heartbeat)
	coming := slices.DeleteFunc(good, func(o cluster.Member) bool { return o.Role == cluster.StandIn })
	return len(coming) < wanted && slices.Contains(s.members, n) && (p.now-s.epochAt).Seconds()*usualCopyRate >= float64(s.size) &&
		n.welcome() && p.hasRoom(s, n) && p.fit(s, n) == cluster.Roomy && !p.detector.Overloaded()
}

// usualCopyRate is in bytes a second.
const usualCopyRate = 64 << 20

// worthACopy reports whether n has standing queues, or loses packets, each of which TCP may wait for.
func (n *node) worthACopy() bool {
	return n.health.Overworked() || n.slowCause() == cluster.Loss.String()
}

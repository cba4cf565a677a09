package plan

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// betterThan returns the members with a better standing than that.
func (d *proposal) betterThan(limit standing) []cluster.Member {
	return slices.DeleteFunc(slices.Clone(d.members), func(m cluster.Member) bool { return d.job.node(m.Node).standing() >= limit })
}

// surplus reports whether the chain has its length without m. Slow members count only against each other.
func (d *proposal) surplus(m cluster.Member) bool {
	rivals, replicas := d.betterThan(sluggish), d.job.settings.Replicas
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
	j, s := d.job, d.s
	returns := func(m cluster.Member) bool {
		o := j.node(m.Node)
		return m.Role == cluster.Joiner && s.lacksOnlyLog(o) && !s.damaged(o) &&
			(!slices.Contains(s.members, o) || j.until(s, s.epochAt+hiccupPatience*j.options.Patience))
	}
	return d.urgent() && (n.standing() < sluggish || !slices.ContainsFunc(d.members, returns))
}

// succeeds reports whether the stand-in m is to have a full copy, so that an unfit member can leave the chain or its ends.
// A copy that is under way goes on. A new one burdens its source, so it begins only for a member that holds commits up for as long
// as a failover would, only once that has lasted as long as the copy will, and never in an overload.
func (d *proposal) succeeds(m cluster.Member) bool {
	j, s, n := d.job, d.s, d.job.node(m.Node)
	good, wanted := d.betterThan(overworked), min(2, j.settings.Replicas)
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
	j.retry(s, j.options.Heartbeat)
	coming := slices.DeleteFunc(good, func(o cluster.Member) bool { return o.Role == cluster.StandIn })
	return len(coming) < wanted && slices.Contains(s.members, n) && (j.now-s.epochAt).Seconds()*usualCopyRate >= float64(s.size) &&
		n.welcome() && j.hasRoom(s, n) && j.fit(s, n) == cluster.Roomy && !j.detector.Overloaded()
}

// usualCopyRate is in bytes a second.
const usualCopyRate = 64 << 20

// worthACopy reports whether n has standing queues, or loses packets, each of which TCP may wait for.
func (n *node) worthACopy() bool {
	return n.health.Overworked() || n.slowCause() == cluster.Loss.String()
}

package plan

import (
	"slices"
	"time"

	"example.com/catena/internal/base/cluster"
)

// In a large cluster heartbeats are rare, so the planner asks for one whenever
// a decision needs a fresh word: from a node that a neighbour accuses, and from
// those that a new epoch is to name.

// hearing is when a node was last heard, and when it should be next.
type hearing struct {
	heardAt, dueAt time.Duration
	// steadyAt is when the present unbroken run of heartbeats began.
	steadyAt time.Duration
	closed   bool
	// asked is set from a probe until the next heartbeat, and askedAt is when it was sent.
	asked   bool
	askedAt time.Duration
	// awaited lists the shards to decide again at the next heartbeat.
	awaited []*shard
	// courted counts those among them that would make the node a stand-in.
	courted int
}

// Probes returns the runs that must be asked for a heartbeat now. Call it after Plan.
func (p *Planner) Probes(now time.Duration) []cluster.Peer {
	p.advance(now)
	var peers []cluster.Peer
	for _, n := range p.probes {
		if n.asked {
			n.askedAt, n.dueAt = p.now, min(n.dueAt, p.now)
			peers = append(peers, n.Peer)
		}
	}
	p.probes = p.probes[:0]
	return peers
}

// HasWork reports whether an event has left a shard to decide.
func (p *Planner) HasWork() bool { return len(p.dirty) > 0 }

func (p *Planner) ask(n *node) {
	if n.session > 0 && !n.closed && !n.asked {
		n.asked, n.askedAt = true, p.now
		p.probes = append(p.probes, n)
	}
}

// await asks n, and has s decided again when it answers.
func (p *Planner) await(s *shard, n *node) {
	if p.ask(n); !slices.Contains(n.awaited, s) {
		n.awaited = append(n.awaited, s)
	}
}

// ignores reports whether n has left a probe unanswered for too long.
func (p *Planner) ignores(n *node) bool {
	return n.asked && p.now-n.askedAt >= 2*p.options.Heartbeat+p.leeway
}

func (p *Planner) hear(n *node) {
	if n.closed || !n.status.contact {
		n.steadyAt = p.now
	}
	if !n.closed && n.Run != 0 {
		p.noteLateness(n, p.now-n.dueAt)
	}
	if n.failed {
		// It must learn that it was evicted before it is let back in, or it would
		// keep its old links, which wait for TCP's back-off.
		n.heldTill = max(n.heldTill, p.now+p.options.Backoff)
	}
	n.heardAt, n.dueAt = p.now, p.now+p.options.HeartbeatEvery(len(p.ring))
	n.closed, n.failed, n.asked = false, false, false
	for _, s := range n.awaited {
		p.touch(s)
	}
	n.awaited, n.courted = n.awaited[:0], 0
}

// round is how long the nodes that are alive need to answer.
func (p *Planner) round() time.Duration { return p.options.Heartbeat * 6 / 5 }

// answered reports whether n has been heard lately enough to be named in the
// next epoch of s: after a fault, since that was declared.
func (p *Planner) answered(s *shard, n *node) bool {
	if s.faulty != 0 {
		return n.heardAt > s.faultAt
	}
	return p.now-n.heardAt < p.options.Silence+p.leeway || slices.Contains(s.members, n)
}

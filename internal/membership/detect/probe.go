package detect

import (
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// In a large cluster heartbeats are rare, so one is asked for whenever a decision needs a fresh word.

// hearing is when a node was last heard, and when it should be next.
type hearing struct {
	registered, closed bool
	heardAt, dueAt     time.Duration
	firstHeardAt       time.Duration
	// steadyAt is when the present unbroken run of heartbeats began.
	steadyAt time.Duration
	// asked is set from a probe until the next heartbeat, and askDue until the probe is sent, at askedAt.
	asked, askDue bool
	askedAt       time.Duration
}

// HeardAt returns when the node last spoke, on the detector's clock.
func (n *Node) HeardAt() time.Duration { return n.heardAt }

// DueAt returns when it should speak next, or should have.
func (n *Node) DueAt() time.Duration { return n.dueAt }

// SteadyAt returns when its present unbroken run of heartbeats began.
func (n *Node) SteadyAt() time.Duration { return n.steadyAt }

// Connected reports whether the node has a session whose connection has not closed.
func (n *Node) Connected() bool { return n.registered && !n.closed }

// Expected reports whether the node has been asked for a heartbeat, and may yet send it.
func (n *Node) Expected() bool { return n.asked && !n.closed && !n.State.Gone() }

// Ask has n probed, unless it has been.
func (d *Detector) Ask(n *Node) {
	if n.registered && !n.closed && !n.asked {
		n.asked, n.askDue, n.askedAt = true, true, d.now
		d.probes = append(d.probes, n)
	}
}

// Probes returns the runs that must be asked for a heartbeat now.
func (d *Detector) Probes() []cluster.Peer {
	var peers []cluster.Peer
	for _, n := range d.probes {
		if n.askDue && n.asked || n.orderDue {
			peers = append(peers, n.peer)
		}
		if n.askDue && n.asked {
			n.askedAt, n.dueAt = d.now, min(n.dueAt, d.now)
		}
		n.askDue, n.orderDue = false, false
	}
	d.probes = d.probes[:0]
	return peers
}

// Ignores reports whether n has left a probe unanswered for too long.
func (d *Detector) Ignores(n *Node) bool {
	return n.asked && d.now-n.askedAt >= d.answerTime()+d.leeway
}

// Fresh reports whether n was heard too lately to have failed since, as far as a time-out could tell.
func (d *Detector) Fresh(n *Node) bool { return d.now-n.heardAt < d.options.Silence+d.leeway }

func (d *Detector) heartbeatEvery() time.Duration {
	return d.options.HeartbeatEvery(max(len(d.nodes), d.cluster.Expected))
}

func (d *Detector) hear(n *Node) {
	if !n.registered {
		n.firstHeardAt = d.now
	}
	if n.closed || !n.State.InContact() {
		n.steadyAt = d.now
	}
	if !n.closed && n.peer.Run != 0 {
		d.noteLateness(n, d.now-n.dueAt)
	}
	if n.failed {
		// It must learn that it was evicted before it is let back in, or it would
		// keep its old links, which wait for TCP's back-off.
		n.heldTill = max(n.heldTill, d.now+d.options.Backoff)
		// When a long delay sets in, it first looks like a silence.
		if !n.closed && d.now-n.dueAt < brief {
			n.suspect(cluster.Lag, cluster.Trip)
		}
	}
	n.heardAt, n.dueAt = d.now, d.now+d.heartbeatEvery()
	n.closed, n.failed, n.asked, n.saidToAil = false, false, false, false
}

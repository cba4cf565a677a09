package detect

import (
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// State is how a node is doing.
type State int

const (
	// Unheard has no session, or its heartbeats have stopped. The leader's own network may be the cause.
	Unheard State = iota
	// Absent has been unheard for the detector's patience. A neighbour is in contact, and does not accuse it.
	Absent
	// Lost is absent with nobody to vouch for it.
	Lost
	// Failed is unheard, and a neighbour has lost it too.
	Failed

	// Stalled has a disk that finishes nothing.
	Stalled
	// Leaving has asked for its roles to be handed over.
	Leaving
	// Slow works, but much more slowly than its peers. After a stall or a brief silence a node is slow, until it has shown that it is not.
	Slow
	Up
)

// InContact reports whether the node's session is open and its heartbeats come.
func (s State) InContact() bool { return s >= Stalled }

// Gone reports whether contact has been lost for longer than a hiccup explains.
func (s State) Gone() bool { return s == Absent || s.Down() }

// Down reports whether the map shows the node as down.
func (s State) Down() bool { return s == Lost || s == Failed }

// Node is what a Detector knows of one node. Only the Detector changes it.
type Node struct {
	State State
	// Held is set while a node that is slow, flaps or has an unproven disk should get no new place.
	Held bool

	peer   cluster.Peer
	rack   string
	index  int
	health cluster.Health
	// failed lasts until the node is heard again.
	failed bool
	stuck  []cluster.ShardID

	hearing
	links
	history
	pace
	loading
	lagging
	backoff
}

// DiskWait returns that of the node's last heartbeat.
func (n *Node) DiskWait() time.Duration { return n.health.DiskWait }

// Unproven reports whether the node's disk has stalled, and has not passed its trial since.
func (n *Node) Unproven() bool { return n.health.Unproven }

// Judge works out n's state. Call it when its neighbours may have changed; events and sweeps do so themselves.
func (d *Detector) Judge(n *Node) {
	state := d.state(n)
	if state != n.State {
		d.enter(n, state)
	}
	if state == Failed || state == Stalled || state == Slow {
		n.hold = min(n.hold, d.longestHold())
		n.heldTill = d.now + n.hold
	}
	held := state == Slow || d.now < n.heldTill || n.health.Unproven && !d.disksShareACause()
	if state != n.State || held != n.Held {
		n.State, n.Held = state, held
		d.cluster.Changed(n.peer.Node)
	}
}

func (d *Detector) state(n *Node) State {
	// overdue is the node's silence, had it been heard as often as in a small cluster.
	overdue, silence := d.now-n.dueAt+d.options.Heartbeat, d.silenceLimit(n)
	// Its last heartbeat may have come long before it fell silent, so what its load excuses is added to the probe's time.
	unanswered := d.Ignores(n) && d.now-n.askedAt >= d.answerTime()+silence-d.silence
	// A node also hangs up on a leader that is starved, so in an overload that proves nothing at once.
	silent := n.closed && d.now-n.dueAt >= d.leeway || overdue >= silence || n.accused && unanswered && d.now-n.heardAt >= silence
	// All nodes greet a new leader at once, which looks like an overload. That cannot explain a silence which began before.
	silent = silent || n.longMissed && !n.registered && overdue >= d.silence
	switch {
	case n.failed || silent && n.accused:
		return Failed
	case (silent || !n.registered) && overdue < d.Patience():
		return Unheard
	case silent || !n.registered:
		if n.State.Down() || !d.vouched(n) {
			return Lost
		}
		return Absent
	case n.health.DiskWait >= d.stallLimit(n):
		return Stalled
	case n.health.Leaving:
		return Leaving
	case n.slow:
		return Slow
	}
	return Up
}

// enter does what goes with a new state. Each spell of trouble is one strike, whatever states it passes through.
func (d *Detector) enter(n *Node, state State) {
	troubled := n.State == Stalled || n.State == Slow
	switch state {
	case Failed:
		if n.failed = true; !n.health.Leaving && !troubled {
			d.strike(n, 0)
		}
	case Stalled:
		if n.suspect(cluster.Sync, cluster.Read); !troubled {
			d.strike(n, 0)
		}
	case Slow:
		if n.State == Up {
			d.strike(n, d.options.Patience)
		}
	default:
	}
}

// vouched reports whether a neighbour is in contact, and so could have accused n.
func (d *Detector) vouched(n *Node) bool {
	return slices.ContainsFunc(d.cluster.Neighbours(n.peer.Node), func(o *Node) bool { return o.State.InContact() })
}

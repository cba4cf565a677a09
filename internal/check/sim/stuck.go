package sim

import "time"

// stickReplica stops one of n's replicas, while the node goes on with its heartbeats and
// its other chains. The loss of another member then asks it to take an epoch.
func (w *world) stickReplica(n *node, length time.Duration) {
	if len(n.latest.replicas) == 0 {
		return
	}
	r := pick(w.random, n.latest.replicas...)
	length += w.upTo(4 * w.planner.Patience)
	pick(w.random, r.stick, r.hang)(length)
	if members := r.shard.config.Members; len(members) > 0 && w.chance(0.5) {
		w.outage(w.byName[pick(w.random, members...).Node], false, w.upTo(length))
	}
}

// stick makes the replica lose its messages, and leave its configurations and effects for later.
func (r *replica) stick(length time.Duration) {
	r.logf("is stuck for %v", length)
	r.stuck = r.stuck.extended(r.now, length)
	r.later(length, r.comeLoose)
}

// hang is stick for a cause that the replica's node can see.
func (r *replica) hang(length time.Duration) {
	if !r.hung.covers(r.now) {
		r.hungAt = r.now
	}
	r.hung = r.hung.extended(r.now, length)
	r.stick(length)
}

func (r *replica) comeLoose() {
	if r.stuck.covers(r.now) {
		return
	}
	if r.touch(); r.waiting != nil {
		r.configure(r.waiting)
	}
}

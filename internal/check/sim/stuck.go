package sim

import "time"

// stickReplica stops one of n's replicas, while the node goes on with its heartbeats and
// its other chains. The loss of another member then asks it to take an epoch.
func (ns *nemesis) stickReplica(n *node, length time.Duration) {
	if len(n.latest.replicas) == 0 {
		return
	}
	r := pick(ns.random, n.latest.replicas...)
	length += ns.upTo(4 * ns.planner.Patience)
	pick(ns.random, r.stick, r.hang)(length)
	if members := r.shard.config.Members; len(members) > 0 && ns.chance(0.5) {
		ns.outage(ns.byName[pick(ns.random, members...).Node], false, ns.upTo(length))
	}
}

// hang keeps the replica from stepping.
func (r *replica) hang(length time.Duration) {
	r.logf("is stuck for %v", length)
	r.stuck = r.stuck.extended(r.now, length)
	r.after(length, r.wake)
}

// stick is hang, but the node does not tell the service.
func (r *replica) stick(length time.Duration) {
	r.unseen = r.unseen.extended(r.now, length)
	r.hang(length)
}

package dispatch

import (
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// A call follows quickHops answers of "moved" at once, which covers a stale map and the usual handover.
// After each further one it waits in the lane astray. Only one call of a range leaves there in a tick, as
// a scout, so a range without an owner does not fill a shard's lane. The others go once a scout has its answer.
const quickHops = 3

// follow takes a call that a shard has answered with "moved", and that has left its lane.
// The answer says nothing of earlier attempts, so a call that is in doubt stays so.
func (d *Dispatcher) follow(k *Call, from cluster.ShardID, now instant) {
	to, err := wire.DecodeMoved(k.Reply)
	k.Reply, k.hops = nil, min(k.hops, quickHops)+1
	quick := k.hops <= quickHops
	if err == nil && d.correct(k.hash(), from, to, quick) && quick {
		d.reroute(k, now)
	} else if failure := d.astray.add(k, now); failure != nil {
		k.fail(failure)
	}
}

// correct takes a shard's word that it does not own h, and reports whether the word can be used.
// Only the shard that a hint names can refute it, and what the client learns so lasts until its next map.
//
// A word that is older than the hint mostly comes from a shard to which the range is on its way. So
// a quick hop asks that shard again. Later the word counts all the same, or a wrong hint would last.
func (d *Dispatcher) correct(h cluster.Hash, from cluster.ShardID, to cluster.Ownership, quick bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	r := d.routes.Load()
	if int(to.Shard) >= len(r.chart.Shards) || !to.Has(h) {
		return false
	}
	if hint := r.owners.At(h); hint.Shard == from && (to.Since >= hint.Since || !quick) {
		corrected := *r
		to.HashRange = to.Within(hint.HashRange)
		corrected.owners.Moved = r.owners.Moved.With(to)
		d.routes.Store(&corrected)
	}
	return true
}

// reroute gives a call that is in no lane to the one that the routes name.
func (d *Dispatcher) reroute(k *Call, now instant) {
	if failure := d.routes.Load().laneOf(k.hash(), k).adopt(k, now); failure != nil {
		k.fail(failure)
	}
}

// found sends on the calls that wait for the range in which a scout has had its answer.
func (d *Dispatcher) found(scout *Call, now instant) {
	owned := d.routes.Load().owners.At(scout.hash())
	for _, k := range d.astray.takeWaiting(func(k *Call) bool { return owned.Has(k.hash()) }) {
		k.hops = quickHops
		d.reroute(k, now)
	}
}

// sendScouts sends one call of each range again, after a pause that grows with its age.
func (d *Dispatcher) sendScouts(now instant) {
	owners, scouted := d.routes.Load().owners, map[cluster.HashRange]bool{}
	for _, k := range d.astray.takeWaiting(func(k *Call) bool {
		in := owners.At(k.hash()).HashRange
		due := !scouted[in] && now-k.sentAt >= pauseAfter(now-k.startedAt)
		scouted[in] = scouted[in] || due
		return due
	}) {
		d.reroute(k, now)
	}
}

// relocate takes from a quiet lane the calls that the routes now put elsewhere, since a former owner that is down cannot say so.
func (d *Dispatcher) relocate(l *lane, now instant) {
	owners := d.routes.Load().owners
	for _, k := range l.takeWaiting(func(k *Call) bool { return owners.Locate(k.hash()) != l.shard }) {
		d.reroute(k, now)
	}
}

// takeWaiting removes unsent calls.
func (l *lane) takeWaiting(wanted func(*Call) bool) (taken []*Call) {
	l.mu.Lock()
	defer l.mu.Unlock()
	take := func(k *Call) bool {
		if !wanted(k) {
			return false
		}
		l.takeBack(k)
		taken, l.flow.held = append(taken, k), l.flow.held-k.cost()
		return true
	}
	l.waiting.deleteFunc(take)
	l.aside.deleteFunc(take)
	if len(taken) > 0 && l.isEmpty() {
		l.quietSince = 0
	}
	return taken
}

func (k *Call) hash() cluster.Hash { return cluster.HashOfBytes(wire.PartitionOf(k.Request)) }

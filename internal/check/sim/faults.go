package sim

import (
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
)

// fault is a kind of trouble that strikes at or near n, and ends after length.
type fault struct {
	name   string
	weight int
	strike func(ns *nemesis, n *node, length time.Duration)
}

var faults []fault

// The table is filled here because some of its functions read it.
func init() {
	faults = []fault{
		{"kill", 3, func(ns *nemesis, n *node, length time.Duration) { ns.outage(n, false, length) }},
		{"power cut", 3, func(ns *nemesis, n *node, length time.Duration) { ns.outage(n, true, length) }},
		{"power cut everywhere", 1, (*nemesis).blackout},
		{"power cut with old disks and a late node", 1, (*nemesis).outvoteLateNode},
		{"power cut with a recovery without a rack", 6, (*nemesis).giveUpRack},
		{"rack failure", 1, (*nemesis).failRack},
		{"power cut of the full members", 2, (*nemesis).failFullMembers},
		{"stranded head", 3, (*nemesis).strandHead},
		{"graceful stop", 1, (*nemesis).leave},
		{"pause", 3, func(ns *nemesis, n *node, length time.Duration) {
			n.latest.pause = n.latest.pause.extended(ns.now, length)
		}},
		{"clock jump", 1, (*nemesis).jumpClocks},
		{"isolation", 3, (*nemesis).isolate},
		{"one-way cut", 3, func(ns *nemesis, n *node, length time.Duration) { ns.network.cut(link{n, ns.neighbour(n)}, length) }},
		{"service hears nothing", 1, func(ns *nemesis, n *node, length time.Duration) { n.mute = n.mute.extended(ns.now, length) }},
		{"service is not heard", 2, func(ns *nemesis, n *node, length time.Duration) { n.deaf = n.deaf.extended(ns.now, length) }},
		{"broken session", 1, func(_ *nemesis, n *node, _ time.Duration) { n.latest.disconnect() }},
		{"disk stall", 2, func(ns *nemesis, n *node, length time.Duration) { n.diskStall = n.diskStall.extended(ns.now, length) }},
		{"slow node", 3, (*nemesis).slowDown},
		{"database stall", 1, func(ns *nemesis, n *node, length time.Duration) {
			n.databaseStall = n.databaseStall.extended(ns.now, length)
		}},
		{"stuck replica", 2, (*nemesis).stickReplica},
		{"full disks", 2, (*nemesis).fillDisks},
		{"empty disk", 2, func(ns *nemesis, n *node, length time.Duration) { ns.swapDisk(n, disk{}, length) }},
		{"old disk", 3, (*nemesis).rollBack},
		{"clone of a frozen machine", 2, (*nemesis).cloneNode},
		{"destroyed machine", 1, (*nemesis).destroy},
		{"damaged database", 2, (*nemesis).damage},
		{"service outage", 2, (*nemesis).failService},
		{"service lost or rolled back", 2, (*nemesis).strikeService},
		{"service pause", 1, (*nemesis).pauseService},
		{"drain", 1, (*nemesis).drain},
	}
}

// nemesis injects the faults.
type nemesis struct {
	*world
	// active is set while it does.
	active bool
}

func (ns *nemesis) injectFaults() {
	ns.active = true
	ns.startFaults()
	ns.runFor(ns.faultTime)
}

// startFaults strikes again and again, until active is cleared.
func (ns *nemesis) startFaults() {
	gap := ns.faultGap / time.Duration(1+len(ns.nodes)/50)
	var loop func()
	loop = func() {
		ns.strike(pick(ns.random, ns.nodes...))
		if ns.active {
			ns.after(ns.upTo(2*gap), loop)
		}
	}
	ns.after(pick(ns.random, 0, 2*tick, 2*tick)+ns.upTo(2*ns.faultGap), loop)
}

func (ns *nemesis) strike(n *node) {
	if !ns.active || n.destroyed {
		return
	}
	f, length := faults[pick(ns.random, ns.faultKinds...)], ns.upTo(pick(ns.random, tick, ns.faultLength, 2*ns.faultLength))
	ns.logf("fault: %s at %s for %v", f.name, n.name, length)
	ns.counts[Faults]++
	if ns.chance(0.3) {
		other := pick(ns.random, ns.nodes...)
		other.image = other.disk.clone()
	}
	f.strike(ns, n, length)
}

// maybeAmbush aims a fault into the few round trips that a change of configuration takes.
func (ns *nemesis) maybeAmbush(c *cluster.Config) {
	if !ns.active || !ns.chance(ns.ambush/float64(len(ns.shards))) {
		return
	}
	victim := pick(ns.random, ns.nodes...)
	if len(c.Members) > 0 {
		victim = ns.byName[pick(ns.random, c.Members...).Node]
	} else if c.Recovery != nil && c.Recovery.Assembly != nil {
		victim = ns.byName[pick(ns.random, c.Recovery.Assembly.Sources...).Node]
	}
	ns.after(ns.upTo(8*ns.hop+3*ns.sync), func() { ns.strike(victim) })
}

// neighbour picks a node that shares a chain with n, if there is one.
func (ns *nemesis) neighbour(n *node) *node {
	if len(n.disk.copies) > 0 {
		if members := pick(ns.random, n.disk.copies...).shard.config.Members; len(members) > 0 {
			return ns.byName[pick(ns.random, members...).Node]
		}
	}
	return pick(ns.random, ns.nodes...)
}

func (ns *nemesis) outage(n *node, powerLost bool, length time.Duration) {
	ns.stop(n, powerLost)
	ns.after(length, func() { ns.start(n) })
}

// blackout cuts all power. Some disks come back empty or old.
func (ns *nemesis) blackout(n *node, length time.Duration) {
	ns.failService(n, length)
	for _, n := range ns.nodes {
		ns.outage(n, true, length+ns.upTo(pick(ns.random, tick, ns.faultLength)))
	}
	for range pick(ns.random, 0, 1, 2) {
		if victim := ns.neighbour(n); !victim.destroyed {
			ns.swapDisk(victim, pick(ns.random, disk{}, victim.image.clone()), length)
		}
	}
}

func (ns *nemesis) failRack(n *node, length time.Duration) {
	powerLost := ns.chance(0.5)
	for _, other := range ns.nodes {
		switch {
		case other.rack != n.rack:
		case powerLost:
			ns.outage(other, true, length)
		default:
			ns.isolate(other, length)
		}
	}
}

// failFullMembers leaves a chain with its joiners, so that a recovery needs pieces of several logs.
func (ns *nemesis) failFullMembers(_ *node, length time.Duration) {
	for _, m := range pick(ns.random, ns.shards...).config.FullMembers() {
		ns.outage(ns.byName[m.Node], true, ns.upTo(2*length))
	}
}

// strandHead has a head log writes that nobody else gets, so that histories fork.
func (ns *nemesis) strandHead(_ *node, length time.Duration) {
	s := pick(ns.random, ns.shards...)
	if len(s.config.Members) == 0 {
		return
	}
	head := ns.byName[s.config.Members[0].Node]
	ns.isolate(head, length+ns.faultLength)
	for range ns.burst {
		ns.application.sendWrite(s, head, s.newRequest())
	}
	ns.after(ns.upTo(length), func() { head.image = head.disk.clone() })
}

func (ns *nemesis) leave(n *node, length time.Duration) {
	p := n.latest
	p.leaving = true
	p.after(ns.upTo(4*tick), func() { ns.after(0, func() { ns.outage(n, false, length) }) })
}

// jumpClocks gives a node a burst of ticks and a wrong wall clock, and moves the leader's clock.
func (ns *nemesis) jumpClocks(n *node, length time.Duration) {
	n.wrongClock, n.clockSkew = n.wrongClock.extended(ns.now, length), pick(ns.random, -time.Hour, -time.Second, time.Second, 2*time.Hour)
	for range length / tick {
		n.latest.after(0, n.latest.tick)
	}
	if l := ns.service.leader; l != nil {
		l.skew += pick(ns.random, length, time.Minute)
	}
}

func (ns *nemesis) isolate(n *node, length time.Duration) {
	n.isolation, n.mute, n.deaf = n.isolation.extended(ns.now, length), n.mute.extended(ns.now, length), n.deaf.extended(ns.now, length)
}

// shardsOf returns the shards that involve n.
func (w *world) shardsOf(n *node) []*shard {
	return slices.DeleteFunc(slices.Clone(w.shards), func(s *shard) bool { return !s.involves(n) })
}

// covers reports whether the contract covers the loss of n's copy of each of the shards.
func (ns *nemesis) covers(n *node, shards []*shard) bool {
	return !slices.ContainsFunc(shards, func(s *shard) bool { return !s.tolerates(n, &ns.settings) }) && (!ns.disaster.operating || ns.disaster.witnessed(n))
}

// countLoss counts the loss of n's copy against each of the shards, unless one cannot bear it.
func (ns *nemesis) countLoss(n *node, shards []*shard) bool {
	if !ns.covers(n, shards) {
		ns.logf("the fault is left out, since it is beyond the contract")
		return false
	}
	for _, s := range shards {
		s.losses = s.with(n)
	}
	return true
}

// swapDisk restarts n with another disk, if the contract covers that.
func (ns *nemesis) swapDisk(n *node, other disk, length time.Duration) bool {
	shards := ns.shardsOf(n)
	if !ns.countLoss(n, shards) {
		return false
	}
	ns.outage(n, true, length)
	ns.replaceDisk(n, other)
	for _, s := range shards {
		ns.auditor.checkCopies(s)
	}
	return true
}

// replaceDisk gives a stopped node another disk.
func (ns *nemesis) replaceDisk(n *node, other disk) {
	ns.counts[LostDisks]++
	ns.logf("%s gets a disk with the runs %x", n.name, other.runs)
	for _, s := range ns.shards {
		if s.forgetLeftOut(n); s.damagedAt(n) {
			s.endedDamaged = append(s.endedDamaged, n.disk.runs...)
		}
	}
	n.disk, n.lostRuns, n.regained = other, ns.runs, nil
}

// rollBack puts an old image back. One taken in the same run is the hardest to see through.
func (ns *nemesis) rollBack(n *node, length time.Duration) {
	if ns.chance(0.5) {
		n.image = n.disk.clone()
	}
	ns.after(ns.upTo(length), func() {
		if ns.active && !n.destroyed {
			ns.swapDisk(n, n.image.clone(), length)
		}
	})
}

// destroy ends n for good. In time the operator says so, and adds a machine.
func (ns *nemesis) destroy(n *node, length time.Duration) {
	if !ns.swapDisk(n, disk{}, 0) {
		return
	}
	n.destroyed = true
	// A late heartbeat of the dead run undoes the declaration, so it is made twice.
	for _, delay := range [...]time.Duration{length, max(n.mute.remaining(ns.now), ns.faultTime) + 2*ns.faultLength} {
		ns.after(delay, func() {
			ns.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.DeclareDestroyed(n.name) })
		})
	}
	ns.after(ns.upTo(2*length), func() { ns.start(ns.addNode()) })
}

// damage ruins one of n's copies. If n is down, even the database's position or its folder may be lost.
func (ns *nemesis) damage(n *node, _ time.Duration) {
	if len(n.disk.copies) == 0 {
		return
	}
	stored := pick(ns.random, n.disk.copies...)
	p, r := n.latest, n.latest.replica(stored.shard.id)
	inFlux := !p.dead && (r == nil || r.erasures > 0 || r.verdictDue || r.opened != r.db)
	if inFlux || slices.Contains(n.disk.disowned, stored.shard) || !ns.countLoss(n, []*shard{stored.shard}) {
		return
	}
	switch {
	case p.dead && ns.chance(0.5):
		stored.emptyDatabase()
		stored.damaged, stored.hasDatabase = true, ns.chance(0.5)
	case p.dead:
		stored.damaged = true
	case r.db != nil:
		stored.damaged = true
		r.db.Condemn()
		r.db.medium.Finish()
		r.loseEntries()
	case !r.loseEntries():
		return
	}
	ns.logf("%s has a damaged copy of shard %d", n.name, stored.shard.id)
	ns.counts[DamagedDatabases]++
	p.after(0, func() {})
}

func (ns *nemesis) failService(_ *node, length time.Duration) {
	ns.service.depose()
	ns.after(length, ns.service.elect)
}

func (ns *nemesis) pauseService(_ *node, length time.Duration) {
	if l := ns.service.leader; l != nil {
		l.pause = l.pause.extended(ns.now, length)
	}
}

func (ns *nemesis) drain(n *node, length time.Duration) {
	// A refused command is repeated, so the drain must not come after its end.
	over := false
	ns.service.order(func(p *plan.Planner) (*state.Change, error) {
		if over {
			return nil, nil
		}
		return p.Commands.Drain(n.name)
	})
	ns.after(2*length, func() {
		over = true
		ns.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.Undrain(n.name) })
	})
}

package sim

import (
	"slices"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
)

// fault is a kind of trouble that strikes at or near n, and ends after length.
type fault struct {
	name   string
	weight int
	strike func(w *world, n *node, length time.Duration)
}

var faults []fault

// The table is filled here because some of its functions read it.
func init() {
	faults = []fault{
		{"kill", 3, func(w *world, n *node, length time.Duration) { w.outage(n, false, length) }},
		{"power cut", 3, func(w *world, n *node, length time.Duration) { w.outage(n, true, length) }},
		{"power cut everywhere", 1, (*world).blackout},
		{"power cut with old disks and a late node", 1, (*world).outvoteLateNode},
		{"power cut with a recovery without a rack", 6, (*world).giveUpRack},
		{"rack failure", 1, (*world).failRack},
		{"power cut of the full members", 2, (*world).failFullMembers},
		{"stranded head", 3, (*world).strandHead},
		{"graceful stop", 1, (*world).leave},
		{"pause", 3, func(w *world, n *node, length time.Duration) { n.latest.pause = n.latest.pause.extended(w.now, length) }},
		{"clock jump", 1, (*world).jumpClocks},
		{"isolation", 3, (*world).isolate},
		{"one-way cut", 3, func(w *world, n *node, length time.Duration) { w.cut(link{n, w.neighbour(n)}, length) }},
		{"service hears nothing", 1, func(w *world, n *node, length time.Duration) { n.mute = n.mute.extended(w.now, length) }},
		{"service is not heard", 2, func(w *world, n *node, length time.Duration) { n.deaf = n.deaf.extended(w.now, length) }},
		{"broken session", 1, func(_ *world, n *node, _ time.Duration) { n.latest.disconnect() }},
		{"disk stall", 2, func(w *world, n *node, length time.Duration) { n.diskStall = n.diskStall.extended(w.now, length) }},
		{"slow node", 3, (*world).slowDown},
		{"database stall", 1, func(w *world, n *node, length time.Duration) {
			n.databaseStall = n.databaseStall.extended(w.now, length)
		}},
		{"stuck replica", 2, (*world).stickReplica},
		{"full disks", 2, (*world).fillDisks},
		{"empty disk", 2, func(w *world, n *node, length time.Duration) { w.swapDisk(n, disk{}, length) }},
		{"old disk", 3, (*world).rollBack},
		{"clone of a frozen machine", 2, (*world).cloneNode},
		{"destroyed machine", 1, (*world).destroy},
		{"damaged database", 2, (*world).damage},
		{"service outage", 2, (*world).failService},
		{"service lost or rolled back", 2, (*world).strikeService},
		{"service pause", 1, (*world).pauseService},
		{"drain", 1, (*world).drain},
	}
}

func (w *world) injectFaults() {
	w.faulty = true
	w.startFaults()
	w.runFor(w.faultTime)
}

// startFaults strikes again and again, until faulty is cleared.
func (w *world) startFaults() {
	gap := w.faultGap / time.Duration(1+len(w.nodes)/50)
	var loop func()
	loop = func() {
		w.strike(pick(w.random, w.nodes...))
		if w.faulty {
			w.after(w.upTo(2*gap), loop)
		}
	}
	w.after(pick(w.random, 0, 2*tick, 2*tick)+w.upTo(2*w.faultGap), loop)
}

func (w *world) strike(n *node) {
	if !w.faulty || n.destroyed {
		return
	}
	f, length := faults[pick(w.random, w.faultKinds...)], w.upTo(pick(w.random, tick, w.faultLength, 2*w.faultLength))
	w.logf("fault: %s at %s for %v", f.name, n.name, length)
	w.counts[Faults]++
	if w.chance(0.3) {
		other := pick(w.random, w.nodes...)
		other.image = other.disk.clone()
	}
	f.strike(w, n, length)
}

// maybeAmbush aims a fault into the few round trips that a change of configuration takes.
func (w *world) maybeAmbush(c *cluster.Config) {
	if !w.faulty || !w.chance(w.ambush/float64(len(w.shards))) {
		return
	}
	victim := pick(w.random, w.nodes...)
	if len(c.Members) > 0 {
		victim = w.byName[pick(w.random, c.Members...).Node]
	} else if c.Recovery != nil && c.Recovery.Assembly != nil {
		victim = w.byName[pick(w.random, c.Recovery.Assembly.Sources...).Node]
	}
	w.after(w.upTo(8*w.hop+3*w.sync), func() { w.strike(victim) })
}

// neighbour picks a node that shares a chain with n, if there is one.
func (w *world) neighbour(n *node) *node {
	if len(n.disk.copies) > 0 {
		if members := pick(w.random, n.disk.copies...).shard.config.Members; len(members) > 0 {
			return w.byName[pick(w.random, members...).Node]
		}
	}
	return pick(w.random, w.nodes...)
}

func (w *world) outage(n *node, powerLost bool, length time.Duration) {
	w.stop(n, powerLost)
	w.after(length, func() { w.start(n) })
}

// blackout cuts all power. Some disks come back empty or old.
func (w *world) blackout(n *node, length time.Duration) {
	w.failService(n, length)
	for _, n := range w.nodes {
		w.outage(n, true, length+w.upTo(pick(w.random, tick, w.faultLength)))
	}
	for range pick(w.random, 0, 1, 2) {
		if victim := w.neighbour(n); !victim.destroyed {
			w.swapDisk(victim, pick(w.random, disk{}, victim.image.clone()), length)
		}
	}
}

func (w *world) failRack(n *node, length time.Duration) {
	powerLost := w.chance(0.5)
	for _, other := range w.nodes {
		switch {
		case other.rack != n.rack:
		case powerLost:
			w.outage(other, true, length)
		default:
			w.isolate(other, length)
		}
	}
}

// failFullMembers leaves a chain with its joiners, so that a recovery needs pieces of several logs.
func (w *world) failFullMembers(_ *node, length time.Duration) {
	for _, m := range pick(w.random, w.shards...).config.FullMembers() {
		w.outage(w.byName[m.Node], true, w.upTo(2*length))
	}
}

// strandHead has a head log writes that nobody else gets, so that histories fork.
func (w *world) strandHead(_ *node, length time.Duration) {
	s := pick(w.random, w.shards...)
	if len(s.config.Members) == 0 {
		return
	}
	head := w.byName[s.config.Members[0].Node]
	w.isolate(head, length+w.faultLength)
	for range w.burst {
		w.sendWrite(s, head, s.newRequest())
	}
	w.after(w.upTo(length), func() { head.image = head.disk.clone() })
}

func (w *world) leave(n *node, length time.Duration) {
	p := n.latest
	p.leaving = true
	p.after(w.upTo(4*tick), func() { w.after(0, func() { w.outage(n, false, length) }) })
}

// jumpClocks gives a node a burst of ticks and a wrong wall clock, and moves the leader's clock.
func (w *world) jumpClocks(n *node, length time.Duration) {
	n.wrongClock, n.clockSkew = n.wrongClock.extended(w.now, length), pick(w.random, -time.Hour, -time.Second, time.Second, 2*time.Hour)
	for range length / tick {
		n.latest.after(0, n.latest.tick)
	}
	if l := w.service.leader; l != nil {
		l.skew += pick(w.random, length, time.Minute)
	}
}

func (w *world) isolate(n *node, length time.Duration) {
	n.isolation, n.mute, n.deaf = n.isolation.extended(w.now, length), n.mute.extended(w.now, length), n.deaf.extended(w.now, length)
}

// cut loses everything on l for a while. Each end may or may not be told afterwards.
func (w *world) cut(l link, length time.Duration) {
	w.cuts[l] = w.cuts[l].extended(w.now, length)
	w.after(length, func() {
		if !w.cuts[l].covers(w.now) {
			delete(w.cuts, l)
		}
		for _, end := range [...]link{l, {l.to, l.from}} {
			if w.chance(0.5) {
				w.resetLink(end)
			}
		}
	})
}

// shardsOf returns the shards that involve n.
func (w *world) shardsOf(n *node) []*shard {
	return slices.DeleteFunc(slices.Clone(w.shards), func(s *shard) bool { return !s.involves(n) })
}

// covers reports whether the contract covers the loss of n's copy of each of the shards.
func (w *world) covers(n *node, shards []*shard) bool {
	return !slices.ContainsFunc(shards, func(s *shard) bool { return !s.tolerates(n, &w.settings) }) && (!w.operating || w.witnessed(n))
}

// countLoss counts the loss of n's copy against each of the shards, unless one cannot bear it.
func (w *world) countLoss(n *node, shards []*shard) bool {
	if !w.covers(n, shards) {
		w.logf("the fault is left out, since it is beyond the contract")
		return false
	}
	for _, s := range shards {
		s.losses = s.with(n)
	}
	return true
}

// swapDisk restarts n with another disk, if the contract covers that.
func (w *world) swapDisk(n *node, other disk, length time.Duration) bool {
	shards := w.shardsOf(n)
	if !w.countLoss(n, shards) {
		return false
	}
	w.outage(n, true, length)
	w.replaceDisk(n, other)
	for _, s := range shards {
		w.checkCopies(s)
	}
	return true
}

// replaceDisk gives a stopped node another disk.
func (w *world) replaceDisk(n *node, other disk) {
	w.counts[LostDisks]++
	w.logf("%s gets a disk with the runs %x", n.name, other.runs)
	for _, s := range w.shards {
		if s.forgetLeftOut(n); s.damagedAt(n) {
			s.endedDamaged = append(s.endedDamaged, n.disk.runs...)
		}
	}
	n.disk, n.lostRuns, n.regained = other, w.runs, nil
}

// rollBack puts an old image back. One taken in the same run is the hardest to see through.
func (w *world) rollBack(n *node, length time.Duration) {
	if w.chance(0.5) {
		n.image = n.disk.clone()
	}
	w.after(w.upTo(length), func() {
		if w.faulty && !n.destroyed {
			w.swapDisk(n, n.image.clone(), length)
		}
	})
}

// destroy ends n for good. In time the operator says so, and adds a machine.
func (w *world) destroy(n *node, length time.Duration) {
	if !w.swapDisk(n, disk{}, 0) {
		return
	}
	n.destroyed = true
	// A late heartbeat of the dead run undoes the declaration, so it is made twice.
	for _, delay := range [...]time.Duration{length, max(n.mute.remaining(w.now), w.faultTime) + 2*w.faultLength} {
		w.after(delay, func() {
			w.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.DeclareDestroyed(n.name) })
		})
	}
	w.after(w.upTo(2*length), func() { w.start(w.addNode()) })
}

// damage ruins one of n's copies. If n is down, even the database's position or its folder may be lost.
func (w *world) damage(n *node, _ time.Duration) {
	if len(n.disk.copies) == 0 {
		return
	}
	stored := pick(w.random, n.disk.copies...)
	p, r := n.latest, n.latest.replica(stored.shard.id)
	inFlux := !p.dead && (r == nil || r.erasures > 0 || r.verdictDue || r.opened != r.db)
	if inFlux || slices.Contains(n.disk.disowned, stored.shard) || !w.countLoss(n, []*shard{stored.shard}) {
		return
	}
	switch {
	case p.dead && w.chance(0.5):
		stored.emptyDatabase()
		stored.damaged, stored.hasDatabase = true, w.chance(0.5)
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
	w.logf("%s has a damaged copy of shard %d", n.name, stored.shard.id)
	w.counts[DamagedDatabases]++
	p.after(0, func() {})
}

func (w *world) failService(_ *node, length time.Duration) {
	w.depose()
	w.after(length, w.elect)
}

func (w *world) pauseService(_ *node, length time.Duration) {
	if l := w.service.leader; l != nil {
		l.pause = l.pause.extended(w.now, length)
	}
}

func (w *world) drain(n *node, length time.Duration) {
	// A refused command is repeated, so the drain must not come after its end.
	over := false
	w.order(func(p *plan.Planner) (*state.Change, error) {
		if over {
			return nil, nil
		}
		return p.Commands.Drain(n.name)
	})
	w.after(2*length, func() {
		over = true
		w.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.Undrain(n.name) })
	})
}

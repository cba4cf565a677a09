package sim

import (
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
)

// Some runs end beyond the contract: so many disks are lost or old that shards go on only
// on an operator's word, and without acknowledged writes. Two promises are left. Every node keeps
// such writes until the operator discards them, and no version that the lost history issued comes again.

// exceedContract strikes a settled cluster a few times, among the usual faults, and lets it settle again.
func (ns *nemesis) exceedContract() {
	ns.logf("the faults go beyond the contract")
	for _, s := range ns.shards {
		s.beyond = true
	}
	ns.active, ns.faultTime = true, ns.faultTime/2
	ns.faultGap *= pick[time.Duration](ns.random, 1, 4)
	ns.application.startClients()
	if ns.moveGap > 0 {
		ns.moves.keepMoving()
	}
	ns.startMixes()
	ns.startFaults()
	ns.operator.forceRecoveries()
	for round := range pick(ns.random, 1, 2, 3) {
		for _, n := range ns.nodes {
			// An image from an earlier round takes a disk back into a history that has been lost since.
			if round == 0 || ns.chance(0.5) {
				n.image = n.disk.clone()
			}
		}
		if ns.runFor(ns.upTo(ns.faultLength) + tick); ns.moveGap > 0 {
			// The images are to lack some moves.
			ns.runFor(3 * time.Second / 2)
		}
		// This node may leave its chains, and so be a former member with writes that the images lack.
		if ns.chance(0.5) {
			ns.outage(pick(ns.random, ns.nodes...), true, ns.darkness())
			ns.runFor(ns.upTo(ns.faultLength) + 6*tick)
		}
		n := pick(ns.random, ns.nodes...)
		before := n.disk.clone()
		ns.ruinDisks()
		if ns.runFor(ns.upTo(ns.faultTime)); ns.chance(0.5) {
			ns.ruinAgain()
		}
		ns.runFor(ns.faultTime / 2)
		if ns.chance(0.5) {
			ns.remount(n, before)
		}
	}
	ns.settle()
}

// darkness draws an absence that may end at any step of a recovery, or outlast several.
func (ns *nemesis) darkness() time.Duration {
	return ns.upTo(pick(ns.random, ns.faultTime, ns.faultTime, 4*ns.faultTime))
}

// ruinDisks cuts all power. One member of most chains keeps its disk, and mostly stays dark. The other disks may come back empty, old or scarred.
func (ns *nemesis) ruinDisks() {
	ruined := func(m cluster.Member) bool { return !ns.byName[m.Node].kept(m.Run) }
	if ns.disaster.stateLost || slices.ContainsFunc(ns.shards, func(s *shard) bool { return !s.config.Open || slices.ContainsFunc(s.config.Members, ruined) }) {
		return
	}
	var spared []*node
	for _, s := range ns.shards {
		isSpared := func(m cluster.Member) bool { return slices.Contains(spared, ns.byName[m.Node]) }
		if !slices.ContainsFunc(s.config.Members, isSpared) && ns.chance(0.8) {
			spared = append(spared, ns.byName[pick(ns.random, s.config.Members...).Node])
		}
	}
	ns.logf("fault: power cut that ruins disks")
	ns.failService(nil, tick)
	for _, n := range ns.nodes {
		switch {
		case n.latest.dead:
		case slices.Contains(spared, n):
			ns.outage(n, true, pick(ns.random, tick, ns.darkness(), ns.darkness(), ns.darkness()))
		default:
			ns.outage(n, true, ns.upTo(2*tick))
			if ns.chance(0.9) {
				ns.replaceDisk(n, pick(ns.random, disk{}, ns.oldOrScarred(n), ns.oldOrScarred(n)))
				noteLostWrites(n)
			}
		}
	}
}

// ruinAgain takes a disk from each shard that is being recovered, after its node may have shown what it had.
func (ns *nemesis) ruinAgain() {
	for _, s := range ns.shards {
		if recovery := s.config.Recovery; recovery != nil && !ns.disaster.stateLost {
			n := ns.byName[pick(ns.random, recovery.Asked...)]
			if recovery.Assembly != nil {
				n = ns.byName[recovery.Assembly.Assembler.Node]
			}
			if !n.destroyed {
				ns.outage(n, true, ns.upTo(2*tick))
				ns.replaceDisk(n, pick(ns.random, disk{}, n.image.clone()))
				noteLostWrites(n)
			}
		}
	}
}

// oldOrScarred returns the image of a stopped node's disk, or the disk once a bad block has taken some entries out of its log, and with them its list of runs.
func (ns *nemesis) oldOrScarred(n *node) disk {
	if ns.chance(0.6) {
		return n.image.clone()
	}
	d := n.disk.clone()
	d.runs = nil
	for _, c := range d.copies {
		if len(c.log) > 0 && ns.chance(0.7) {
			first := ns.random.IntN(len(c.log))
			clear(c.log[first:min(first+pick(ns.random, 1, 1, 3), len(c.log))])
		}
	}
	return d
}

// remount gives n back an earlier disk, if every chain can spare the one that it has.
func (ns *nemesis) remount(n *node, earlier disk) {
	if ns.disaster.stateLost || n.destroyed || ns.cluster.Replicas < 2 || slices.ContainsFunc(ns.shards, func(s *shard) bool { return !ns.whole(s) }) {
		return
	}
	ns.outage(n, true, ns.upTo(2*tick))
	ns.replaceDisk(n, earlier)
	noteLostWrites(n)
}

// noteLostWrites notes the acknowledged writes of lost histories that n's new disk brings back.
func noteLostWrites(n *node) {
	for _, stored := range n.disk.copies {
		s := stored.shard
		for _, e := range append(slices.Clip(stored.log), cluster.Entry{Position: stored.database}) {
			if c := s.everCommitted[e.Position]; c != nil && len(c.Payload) > 0 && !s.hasCommitted(e.Position) {
				s.leftOut = append(s.leftOut, leftOutWrite{n, e.Position, s.cutAt})
			}
		}
	}
}

// leadsTo reports whether a database at a committed position has that write.
func (s *shard) leadsTo(write, database cluster.Position) bool {
	for database.Seq > write.Seq {
		database = s.everCommitted[database].follows
	}
	return database == write
}

// forceRecoveries has an impatient operator end the wait of any shard whose last chain has stopped or is sealed.
func (op *operator) forceRecoveries() {
	op.after(op.upTo(8*tick/time.Duration(1+len(op.shards)/10)), op.forceRecoveries)
	s := pick(op.random, op.shards...)
	op.service.order(func(p *plan.Planner) (*state.Change, error) {
		running := slices.ContainsFunc(s.opened, func(m cluster.Member) bool { return op.runsUnsealed(s, m) })
		if running || op.service.state.Shard(s.id) == nil || s.config.Recovery == nil || s.config.Recovery.Assembly != nil {
			return nil, nil
		}
		absent, waited := p.Status.Explain(s.id).RecoversWithout, op.now-s.epochAt
		accepted := op.service.state.Shard(s.id).AcceptLoss
		// The word is about a node, and so counts for all its shards.
		absent = slices.DeleteFunc(absent, func(name cluster.NodeName) bool { return op.servesUnsealed(op.byName[name]) })
		switch rivals := p.Status.Rivals(s.id); {
		case len(absent) > 0 && op.chance(0.4):
			return unlessRefused(p.Commands.RecoverWithout([]string{string(pick(op.random, absent...))})), nil
		case len(absent) > 0 && op.chance(0.6):
			return unlessRefused(p.Commands.DeclareDestroyed(pick(op.random, absent...))), nil
		case len(rivals) > 0 && waited >= 2*op.planner.Patience:
			// As the status advises, the nodes of one history are stopped before the loss is accepted.
			op.after(0, func() {
				for _, name := range rivals {
					op.nemesis.outage(op.byName[name], true, patience/8)
				}
			})
		case accepted && !op.nemesis.active && waited > patience/4:
			// Every node may have writes that it must keep, so that none can assemble a copy.
			s.epochAt = op.now
			op.start(op.addNode())
		case accepted || waited >= 2*op.planner.Patience:
			var keep cluster.NodeName
			if names := p.Status.Explain(s.id).Keepable; len(names) > 0 {
				keep = names[0]
			}
			return unlessRefused(p.Commands.KeepHistory(s.id, keep)), nil
		}
		return nil, nil
	})
}

// runsUnsealed reports whether m is still running, and has not had the current seal of s.
func (op *operator) runsUnsealed(s *shard, m cluster.Member) bool {
	p := op.process(m.Peer)
	return p != nil && (p.replica(s.id) == nil || p.replica(s.id).chain.Progress().Epoch != s.config.Epoch)
}

// servesUnsealed reports whether n is in the last open chain of a sealed shard, and all members of that are running and have
// not had the seal. An operator who goes on without n has said that it is stopped, since such a chain answers whoever can reach it.
func (op *operator) servesUnsealed(n *node) bool {
	return slices.ContainsFunc(op.shards, func(s *shard) bool {
		ended := func(m cluster.Member) bool { return !op.runsUnsealed(s, m) }
		member := slices.ContainsFunc(s.opened, func(m cluster.Member) bool { return m.Node == n.name })
		return s.config.Recovery != nil && member && !slices.ContainsFunc(s.opened, ended)
	})
}

// hasSurvivor reports whether the recovery that r orders has heard a member that has kept running, with a sound copy.
func (au *auditor) hasSurvivor(s *shard, r *state.ShardRecord) bool {
	return slices.ContainsFunc(r.LastOpen, func(m cluster.Member) bool {
		n := au.byName[m.Node]
		return slices.Contains(r.Config.Recovery.Assembly.Sources, m.Peer) && !s.damagedIn(n, m.Run) && !n.declaredDestroyed && !s.outdone(m.Peer)
	})
}

// restsOnWord reports whether an operator's word may stand in for something in the recovery that r orders.
func (au *auditor) restsOnWord(r *state.ShardRecord) bool {
	destroyed := slices.ContainsFunc(r.LastOpen, func(m cluster.Member) bool { return au.byName[m.Node].declaredDestroyed })
	return destroyed || r.Rebuilt || wordIn(r) != noWord
}

// followAssembly makes the history that of a recovery, and notes who has the acknowledged writes that it lacks.
func (au *auditor) followAssembly(s *shard, r *state.ShardRecord) {
	before := s.history
	au.noteUndecided(s, r.Config.Recovery.Assembly, r.Config.Epoch)
	s.adopt(r.Config.Recovery.Assembly, r.Config.Epoch)
	lost := slices.DeleteFunc(slices.Clone(before), func(c committed) bool { return s.hasCommitted(c.Position) })
	if !slices.ContainsFunc(lost, func(c committed) bool { return len(c.Payload) > 0 }) {
		return
	}
	au.logf("shard %d loses the entries from %v on", s.id, lost[0].Position)
	if au.counts[LostHistories]++; au.retriesLost {
		au.application.retryLost(s, lost)
	}
	for _, m := range r.LastOpen {
		if n := au.byName[m.Node]; !s.forced && n.kept(m.Run) && !s.damagedAt(n) {
			au.failf("shard %d loses %v with no word from the operator, although %v has its disk", s.id, lost[0].Position, m.Peer)
		}
	}
	if unnoticed := r.ForcedAt <= r.Config.LastOpened(); unnoticed && s.newest().issuer.Era < r.Config.Era {
		// The era's first write is lost with no trace, so its random jump is made again. Its versions are then apart, but not in order.
		s.highest = s.highestBefore(r.Config.Era)
	}
	for _, n := range au.nodes {
		stored := n.disk.copyOf(s)
		if stored == nil {
			continue
		}
		absorbed := slices.IndexFunc(lost, func(c committed) bool { return c.Position == stored.database })
		for i, c := range lost {
			if e, _ := stored.entry(c.Seq); len(c.Payload) > 0 && (e.Position == c.Position || i <= absorbed) {
				s.leftOut = append(s.leftOut, leftOutWrite{n, c.Position, r.Config.Epoch})
			}
		}
	}
}

// followSecondAdding takes a shard that a rebuild has forgotten, and that is added again, for one that is recovered from nothing.
func (au *auditor) followSecondAdding(s *shard, r state.ShardRecord) {
	for _, n := range au.nodes {
		if c := n.disk.copyOf(s); c != nil && c.history.Promised > 0 && !n.declaredDestroyed {
			au.failf("shard %d is added again, although %s has a copy", s.id, n.name)
		}
	}
	r.Config.Epoch, r.Config.Recovery = r.Config.Origin, &cluster.Recovery{Assembly: &cluster.Assembly{}}
	s.noteDoubt(&r)
	au.followAssembly(s, &r)
}

// lastCommitted returns the last entry of an assembly that has ever committed.
func (s *shard) lastCommitted(a *cluster.Assembly) cluster.Position {
	last := a.End
	for last.Seq > 0 && s.everCommitted[last] == nil {
		last = cluster.Position{Epoch: a.Table.Owner(last.Seq - 1), Seq: last.Seq - 1}
	}
	return last
}

// adopt replaces the history with the committed entries that lead to the assembly's end. They may be of one that was lost before.
func (s *shard) adopt(a *cluster.Assembly, seal cluster.Epoch) {
	last := s.lastCommitted(a)
	if last == s.position(s.committed()) {
		return
	}
	history, before := make([]committed, last.Seq), s.history
	clear(s.seqOf)
	for ; last.Seq > 0; last = s.everCommitted[last].follows {
		c := *s.everCommitted[last]
		if c.in = seal; s.hasCommitted(last) {
			c.in = s.history[last.Seq-1].in
		}
		history[last.Seq-1] = c
		for _, w := range c.writes {
			if w.id != 0 {
				s.seqOf[w.id-1] = last.Seq
			}
		}
	}
	s.history, s.cutAt = history, seal
	for _, c := range before {
		if !s.hasCommitted(c.Position) {
			s.lostIn[c.Position] = seal
		}
	}
}

// sleptThroughCut reports whether r is still in an epoch from before the last recovery that replaced the history.
func (r *replica) sleptThroughCut() bool { return r.config != nil && r.config.Epoch < r.shard.cutAt }

// answersLate reports whether a call arrived before a recovery lost its write, and r has yet to hear of that. The write
// had committed in r's own history, so the answer is that of one which left in time and was slow in the network.
func (r *replica) answersLate(a *attempt) bool {
	if lostIn := r.shard.lostIn[a.entry]; a.cutAt >= lostIn || r.config == nil || r.config.Epoch >= lostIn {
		return false
	}
	commit := r.positionOf(r.chain.Progress().Commit)
	return r.shard.everCommitted[commit] != nil && r.shard.leadsTo(a.entry, commit)
}

// committedAt returns the entry that r may take for committed at a position, or nil. Until a replica
// takes a table of the history that a forced recovery chose, it may apply the commits that were lost in it.
func (r *replica) committedAt(at cluster.Position) *committed {
	s := r.shard
	if s.hasCommitted(at) || len(r.table) > 0 && r.table[len(r.table)-1].Epoch < s.cutAt {
		return s.everCommitted[at]
	}
	return nil
}

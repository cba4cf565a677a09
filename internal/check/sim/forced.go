package sim

import (
	"slices"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
)

// Some runs end beyond the contract: so many disks are lost or old that shards go on only
// on an operator's word, and without acknowledged writes. Two promises are left. Every node keeps
// such writes until the operator discards them, and no version that the lost history issued comes again.

// exceedContract strikes a settled cluster a few times, among the usual faults, and lets it settle again.
func (w *world) exceedContract() {
	w.logf("the faults go beyond the contract")
	for _, s := range w.shards {
		s.beyond = true
	}
	w.faulty, w.faultTime = true, w.faultTime/2
	w.faultGap *= pick[time.Duration](w.random, 1, 4)
	w.startClients()
	if w.moveGap > 0 {
		w.keepMoving()
	}
	w.startMixes()
	w.startFaults()
	w.forceRecoveries()
	for round := range pick(w.random, 1, 2, 3) {
		for _, n := range w.nodes {
			// An image from an earlier round takes a disk back into a history that has been lost since.
			if round == 0 || w.chance(0.5) {
				n.image = n.disk.clone()
			}
		}
		if w.runFor(w.upTo(w.faultLength) + tick); w.moveGap > 0 {
			// The images are to lack some moves.
			w.runFor(3 * time.Second / 2)
		}
		// This node may leave its chains, and so be a former member with writes that the images lack.
		if w.chance(0.5) {
			w.outage(pick(w.random, w.nodes...), true, w.darkness())
			w.runFor(w.upTo(w.faultLength) + 6*tick)
		}
		n := pick(w.random, w.nodes...)
		before := n.disk.clone()
		w.ruinDisks()
		if w.runFor(w.upTo(w.faultTime)); w.chance(0.5) {
			w.ruinAgain()
		}
		w.runFor(w.faultTime / 2)
		if w.chance(0.5) {
			w.remount(n, before)
		}
	}
	w.settle()
}

// darkness draws an absence that may end at any step of a recovery, or outlast several.
func (w *world) darkness() time.Duration {
	return w.upTo(pick(w.random, w.faultTime, w.faultTime, 4*w.faultTime))
}

// ruinDisks cuts all power. One member of most chains keeps its disk, and mostly stays dark. The other disks may come back empty, old or scarred.
func (w *world) ruinDisks() {
	ruined := func(m cluster.Member) bool { return !w.byName[m.Node].kept(m.Run) }
	if w.stateLost || slices.ContainsFunc(w.shards, func(s *shard) bool { return !s.config.Open || slices.ContainsFunc(s.config.Members, ruined) }) {
		return
	}
	var spared []*node
	for _, s := range w.shards {
		isSpared := func(m cluster.Member) bool { return slices.Contains(spared, w.byName[m.Node]) }
		if !slices.ContainsFunc(s.config.Members, isSpared) && w.chance(0.8) {
			spared = append(spared, w.byName[pick(w.random, s.config.Members...).Node])
		}
	}
	w.logf("fault: power cut that ruins disks")
	w.failService(nil, tick)
	for _, n := range w.nodes {
		switch {
		case n.latest.dead:
		case slices.Contains(spared, n):
			w.outage(n, true, pick(w.random, tick, w.darkness(), w.darkness(), w.darkness()))
		default:
			w.outage(n, true, w.upTo(2*tick))
			if w.chance(0.9) {
				w.replaceDisk(n, pick(w.random, disk{}, w.oldOrScarred(n), w.oldOrScarred(n)))
				w.noteLostWrites(n)
			}
		}
	}
}

// ruinAgain takes a disk from each shard that is being recovered, after its node may have shown what it had.
func (w *world) ruinAgain() {
	for _, s := range w.shards {
		if recovery := s.config.Recovery; recovery != nil && !w.stateLost {
			n := w.byName[pick(w.random, recovery.Asked...)]
			if recovery.Assembly != nil {
				n = w.byName[recovery.Assembly.Assembler.Node]
			}
			if !n.destroyed {
				w.outage(n, true, w.upTo(2*tick))
				w.replaceDisk(n, pick(w.random, disk{}, n.image.clone()))
				w.noteLostWrites(n)
			}
		}
	}
}

// oldOrScarred returns the image of a stopped node's disk, or the disk once a bad block has taken some entries out of its log, and with them its list of runs.
func (w *world) oldOrScarred(n *node) disk {
	if w.chance(0.6) {
		return n.image.clone()
	}
	d := n.disk.clone()
	d.runs = nil
	for _, c := range d.copies {
		if len(c.log) > 0 && w.chance(0.7) {
			first := w.random.IntN(len(c.log))
			clear(c.log[first:min(first+pick(w.random, 1, 1, 3), len(c.log))])
		}
	}
	return d
}

// remount gives n back an earlier disk, if every chain can spare the one that it has.
func (w *world) remount(n *node, earlier disk) {
	if w.stateLost || n.destroyed || w.cluster.Replicas < 2 || slices.ContainsFunc(w.shards, func(s *shard) bool { return !w.whole(s) }) {
		return
	}
	w.outage(n, true, w.upTo(2*tick))
	w.replaceDisk(n, earlier)
	w.noteLostWrites(n)
}

// noteLostWrites notes the acknowledged writes of lost histories that n's new disk brings back.
func (w *world) noteLostWrites(n *node) {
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
func (w *world) forceRecoveries() {
	w.after(w.upTo(8*tick/time.Duration(1+len(w.shards)/10)), w.forceRecoveries)
	s := pick(w.random, w.shards...)
	w.order(func(p *plan.Planner) (*state.Change, error) {
		running := slices.ContainsFunc(s.opened, func(m cluster.Member) bool { return w.runsUnsealed(s, m) })
		if running || w.service.state.Shard(s.id) == nil || s.config.Recovery == nil || s.config.Recovery.Assembly != nil {
			return nil, nil
		}
		absent, waited := p.Status.Explain(s.id).RecoversWithout, w.now-s.epochAt
		accepted := w.service.state.Shard(s.id).AcceptLoss
		// The word is about a node, and so counts for all its shards.
		absent = slices.DeleteFunc(absent, func(name cluster.NodeName) bool { return w.servesUnsealed(w.byName[name]) })
		switch rivals := p.Status.Rivals(s.id); {
		case len(absent) > 0 && w.chance(0.4):
			return unlessRefused(p.Commands.RecoverWithout([]string{string(pick(w.random, absent...))})), nil
		case len(absent) > 0 && w.chance(0.6):
			return unlessRefused(p.Commands.DeclareDestroyed(pick(w.random, absent...))), nil
		case len(rivals) > 0 && waited >= 2*w.planner.Patience:
			// As the status advises, the nodes of one history are stopped before the loss is accepted.
			w.after(0, func() {
				for _, name := range rivals {
					w.outage(w.byName[name], true, patience/8)
				}
			})
		case accepted && !w.faulty && waited > patience/4:
			// Every node may have writes that it must keep, so that none can assemble a copy.
			s.epochAt = w.now
			w.start(w.addNode())
		case accepted || waited >= 2*w.planner.Patience:
			return unlessRefused(p.Commands.AcceptLoss(s.id)), nil
		}
		return nil, nil
	})
}

// runsUnsealed reports whether m is still running, and has not had the current seal of s.
func (w *world) runsUnsealed(s *shard, m cluster.Member) bool {
	p := w.process(m.Peer)
	return p != nil && (p.replica(s.id) == nil || p.replica(s.id).chain.Progress().Epoch != s.config.Epoch)
}

// servesUnsealed reports whether n is in the last open chain of a sealed shard, and all members of that are running and have
// not had the seal. An operator who goes on without n has said that it is stopped, since such a chain answers whoever can reach it.
func (w *world) servesUnsealed(n *node) bool {
	return slices.ContainsFunc(w.shards, func(s *shard) bool {
		ended := func(m cluster.Member) bool { return !w.runsUnsealed(s, m) }
		member := slices.ContainsFunc(s.opened, func(m cluster.Member) bool { return m.Node == n.name })
		return s.config.Recovery != nil && member && !slices.ContainsFunc(s.opened, ended)
	})
}

// hasSurvivor reports whether the recovery that r orders has heard a member that has kept running, with a sound copy.
func (w *world) hasSurvivor(s *shard, r *state.ShardRecord) bool {
	return slices.ContainsFunc(r.LastOpen, func(m cluster.Member) bool {
		n := w.byName[m.Node]
		return slices.Contains(r.Config.Recovery.Assembly.Sources, m.Peer) && !s.damagedIn(n, m.Run) && !n.declaredDestroyed && !s.outdone(m.Peer)
	})
}

// restsOnWord reports whether an operator's word may stand in for something in the recovery that r orders.
func (w *world) restsOnWord(r *state.ShardRecord) bool {
	destroyed := slices.ContainsFunc(r.LastOpen, func(m cluster.Member) bool { return w.byName[m.Node].declaredDestroyed })
	return destroyed || r.Rebuilt || wordIn(r) != noWord
}

// followAssembly makes the history that of a recovery, and notes who has the acknowledged writes that it lacks.
func (w *world) followAssembly(s *shard, r *state.ShardRecord) {
	before := s.history
	w.noteUndecided(s, r.Config.Recovery.Assembly, r.Config.Epoch)
	s.adopt(r.Config.Recovery.Assembly, r.Config.Epoch)
	lost := slices.DeleteFunc(slices.Clone(before), func(c committed) bool { return s.hasCommitted(c.Position) })
	if !slices.ContainsFunc(lost, func(c committed) bool { return len(c.Payload) > 0 }) {
		return
	}
	w.logf("shard %d loses the entries from %v on", s.id, lost[0].Position)
	if w.counts[LostHistories]++; w.retriesLost {
		w.retryLost(s, lost)
	}
	for _, m := range r.LastOpen {
		if n := w.byName[m.Node]; !s.forced && n.kept(m.Run) && !s.damagedAt(n) {
			w.failf("shard %d loses %v with no word from the operator, although %v has its disk", s.id, lost[0].Position, m.Peer)
		}
	}
	if unnoticed := r.ForcedAt <= r.Config.LastOpened(); unnoticed && s.newest().issuer.Era < r.Config.Era {
		// The era's first write is lost with no trace, so its random jump is made again. Its versions are then apart, but not in order.
		s.highest = s.highestBefore(r.Config.Era)
	}
	for _, n := range w.nodes {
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
func (w *world) followSecondAdding(s *shard, r state.ShardRecord) {
	for _, n := range w.nodes {
		if c := n.disk.copyOf(s); c != nil && c.history.Promised > 0 && !n.declaredDestroyed {
			w.failf("shard %d is added again, although %s has a copy", s.id, n.name)
		}
	}
	r.Config.Epoch, r.Config.Recovery = r.Config.Origin, &cluster.Recovery{Assembly: &cluster.Assembly{}}
	s.noteDoubt(&r)
	w.followAssembly(s, &r)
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

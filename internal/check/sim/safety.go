package sim

import (
	"bytes"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
)

// observeCommit extends the one history if this replica has just committed
// entries. It runs before anyone can act on them.
func (r *replica) observeCommit() {
	s, progress := r.shard, r.chain.Progress()
	if progress.Commit == r.observed {
		return
	}
	r.observed = progress.Commit
	last := r.positionOf(progress.Commit)
	if r.committedAt(last) != nil {
		return
	}
	first := s.committed() + 1
	if r.overtaken(last) {
		for first = last.Seq; first > r.table.Start() && s.everCommitted[r.positionOf(first-1)] == nil; {
			first--
		}
	}
	for seq := first; seq <= last.Seq; seq++ {
		if e := r.checkCommit(seq); r.overtaken(e.Position) {
			r.recordOvertaken(e)
		} else {
			r.record(e)
		}
	}
}

// positionOf names an entry of r's own history.
func (r *replica) positionOf(seq cluster.Seq) cluster.Position {
	if seq == r.applied.Seq {
		return r.applied
	}
	return cluster.Position{Epoch: r.table.Owner(seq), Seq: seq}
}

// checkCommit returns an entry that r is the first to commit.
func (r *replica) checkCommit(seq cluster.Seq) cluster.Entry {
	e, logged := r.stored.entry(seq)
	if !logged {
		e, logged = r.stored.lostAt(r.positionOf(seq))
	}
	full := r.config.FullMembers()
	if !logged || !r.config.Open || full[len(full)-1].Peer != r.peer {
		r.failf("%v commits entry %d without being a tail that has it synced, in %s", r.peer, seq, describeConfig(r.config))
	}
	for _, m := range r.config.Members {
		n := r.byName[m.Node]
		stored := n.disk.copyOf(r.shard)
		if _, lost := stored.lostAt(e.Position); n.kept(m.Run) && !lost && !stored.holds(e.Position) && !r.hadWhenOvertaken(n, e.Position) {
			r.failf("%v commits %v, which is not on the disk of %v, in %s", r.peer, e.Position, m.Peer, describeConfig(r.config))
		}
	}
	return e
}

func (r *replica) record(e cluster.Entry) {
	s := r.shard
	follows := s.position(e.Seq - 1)
	c := committed{e, r.executionOf(e, follows), r.config.Epoch, follows}
	for _, w := range c.writes {
		if r.checkVersion(e.Position, w); w.id == 0 {
			continue
		}
		if earlier := s.seqOf[w.id-1]; earlier != 0 {
			r.failf("request %d of shard %d takes effect twice, in entries %d and %d", w.id, s.id, earlier, e.Seq)
		}
		if s.seqOf[w.id-1] = e.Seq; r.drill != nil {
			r.drill.noteWrite(s, w.id, r.config.Epoch)
		}
	}
	if r.trace != nil {
		r.logf("commits %v", e.Position)
	}
	r.runSerially(e.Position, c.steps)
	r.counts[Commits]++
	s.history, s.everCommitted[e.Position] = append(s.history, c), &c
	if opens := r.moveGap > 0 && e.Epoch != follows.Epoch; opens || c.before.surveyed != c.after.surveyed || !slices.Equal(c.before.ranges, c.after.ranges) {
		r.forgetLostIDs(s, c.after)
		r.moves.checkOwners()
	}
}

// checkAppend sees a lost commit at once: a later epoch gives its number to another entry.
func (r *replica) checkAppend(e cluster.Entry) {
	if !r.table.Has(e.Position) {
		r.failf("%v logs %v of shard %d, which is not on its table %v", r.peer, e.Position, r.shard.id, r.table)
	}
	if r.config.Recovery != nil {
		r.counts[AssembledEntries]++
	}
	if e.Seq > r.shard.committed() {
		return
	}
	if old := &r.shard.history[e.Seq-1]; old.Position != e.Position && old.in <= e.Epoch {
		r.failf("%v logs %v of shard %d over the committed %v", r.peer, e.Position, r.shard.id, old.Position)
	}
}

func (p *process) checkDrop(s *shard, at cluster.Position, h cluster.History) {
	var database cluster.Position
	if stored := p.node.disk.copyOf(s); stored != nil {
		database = stored.database
	}
	p.giveUp(s, h.Promised, func(write cluster.Position) bool { return write == at && !s.leadsTo(at, database) })
	if at.Seq < h.Table.Start() {
		return
	}
	p.counts[DroppedEntries]++
	if s.hasCommitted(at) && s.history[at.Seq-1].in <= h.Promised {
		p.failf("%v drops the committed entry %v of shard %d in epoch %d", p.peer, at, s.id, h.Promised)
	}
}

func (r *replica) checkApply(e cluster.Entry) {
	s, c := r.shard, r.committedAt(e.Position)
	switch {
	case r.stored.damaged || r.installing:
		r.failf("%v applies %v of shard %d to a database that is damaged or being replaced", r.peer, e.Position, s.id)
	case e.Seq != r.applied.Seq+1:
		r.failf("%v applies %v of shard %d after %v", r.peer, e.Position, s.id, r.applied)
	case c == nil || !bytes.Equal(e.Payload, c.Payload):
		r.failf("%v applies %v of shard %d, which is not a committed entry", r.peer, e.Position, s.id)
	case !r.stored.history.Table.Has(e.Position):
		r.failf("%v applies %v of shard %d, which is not on its durable table", r.peer, e.Position, s.id)
	}
}

func (r *replica) checkInstall() {
	switch {
	case r.staged == nil || r.installing:
		r.failf("%v installs a snapshot of shard %d that is not staged", r.peer, r.shard.id)
	case r.staged.Seq > 0 && !r.stored.history.Table.Has(r.staged.Position):
		r.failf("%v installs a snapshot of shard %d at %v, which is not on its durable table", r.peer, r.shard.id, r.staged.Position)
	case r.staged.Seq < r.applied.Seq:
		r.failf("%v installs a snapshot of shard %d at %v over its state at %v", r.peer, r.shard.id, r.staged.Position, r.applied)
	}
	r.giveUp(r.shard, r.config.Epoch, func(write cluster.Position) bool {
		return write.Seq <= r.stored.database.Seq && !r.shard.leadsTo(write, r.staged.Position)
	})
}

// checkAnswer holds an outcome to what it promises. Even a replay or a conflict must wait for its entry.
func (r *replica) checkAnswer(a *attempt, reply []byte) {
	switch status, isWrite := outcomeOf(reply).Status, a.request.Kind != wire.KindRead || a.request.Queued; {
	case status == wire.Retryable && isWrite && a.executed:
		r.failf("%v calls request %d of shard %d retryable, and has executed it", r.peer, a.id, r.shard.id)
	case status == wire.Retryable, status == wire.Unknown && isWrite:
	case !bytes.Equal(reply, a.reply):
		r.failf("%v answers a call of shard %d with %+v, which is not from its store", r.peer, r.shard.id, outcomeOf(reply))
	case isWrite:
		if r.observe(); !r.shard.hasCommitted(a.entry) && !r.answersLate(a) {
			r.failf("%v answers request %d of shard %d, whose entry %v has not committed", r.peer, a.id, r.shard.id, a.entry)
		}
	}
}

// checkRead is stricter than linearizability, which is about answered calls: a read must see one state, with
// everything that was committed when it arrived. A long one sees the state in which it began.
func (r *replica) checkRead(read *attempt, reply []byte) {
	s, least := r.shard, read.committed
	if read.cutAt != s.cutAt && !r.sleptThroughCut() {
		// A forced recovery may have shortened the history while the read waited.
		least = 0
	}
	if r.applied.Seq < least || r.stored.damaged {
		r.failf("%v reads shard %d at %v (damaged: %v), but %d was committed before the read arrived", r.peer, s.id, r.applied, r.stored.damaged, least)
	}
	for at := r.applied; !s.stateAt(at).answers(read.request, reply, wire.Deadline(s.stateAt(r.applied).time)); at = s.everCommitted[at].follows {
		if at.Seq <= least {
			r.failf("%v gives a read of shard %d a reply that no state from entry %d up to %v has", r.peer, s.id, least, r.applied)
		}
	}
}

func (r *replica) checkReport(report cluster.Report) {
	mayHaveLost := r.shard.cutAt > 0
	if report.Alarm != "" && !mayHaveLost {
		r.failf("%v raises an alarm for shard %d, which has lost no commit: %s", r.peer, r.shard.id, report.Alarm)
	}
	if report.SetAside {
		r.checkAside()
	}
	if report.Damaged && !r.stored.damaged {
		r.failf("%v finds a hole in its sound copy of shard %d", r.peer, r.shard.id)
	}
}

// auditor checks what the service decides, and compares the cluster with the truth once it has settled.
type auditor struct {
	*world
	// everLevels are the highest that any state of the service has had.
	everLevels release.Levels
}

func (au *auditor) checkConfig(s *shard, c *cluster.Config) {
	if c.Epoch == s.config.Epoch {
		if !slices.Equal(c.Members, s.config.Members) || s.config.Open && !c.Open {
			au.failf("the service changes %s to %s", describeConfig(s.config), describeConfig(c))
		}
		return
	}
	if c.Recovery == nil && (len(c.FullMembers()) == 0 || len(c.Members) < au.cluster.MinCopies) {
		au.failf("the service publishes too few members: %s", describeConfig(c))
	}
	for _, m := range c.FullMembers() {
		n := au.byName[m.Node]
		if !n.kept(m.Run) || s.damagedAt(n) {
			continue
		}
		stored := n.disk.copyOf(s)
		for i := range s.history {
			if at := s.history[i].Position; !stored.holds(at) {
				au.failf("the service makes %v a full member without the committed entry %v: %s", m.Peer, at, describeConfig(c))
			}
		}
	}
}

// checkCopies sees that nothing but the failures so far has cost a committed entry a copy.
func (au *auditor) checkCopies(s *shard) {
	if s.beyond {
		return
	}
	var copies []*shardCopy
	for _, n := range au.nodes {
		if c := n.disk.copyOf(s); c != nil && !n.latest.isErasing(s) {
			copies = append(copies, c)
		}
	}
	due := max(au.cluster.Replicas-s.missing-len(s.losses), 1)
	for i := range s.history {
		at, found := s.history[i].Position, 0
		for _, c := range copies {
			if c.holds(at) {
				found++
			}
		}
		if found < due {
			au.failf("the committed entry %v of shard %d is on %d disks, and should be on %d", at, s.id, found, due)
		}
	}
}

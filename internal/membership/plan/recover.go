package plan

import (
	"cmp"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/detect"
	"example.com/catena/internal/membership/state"
)

// recoverer seals a shard that has lost its full members, finds the history that it must go on from, and has one node
// assemble that. The repairer then builds a chain on that node.
type recoverer struct {
	*view
	chooser  *chooser
	repairer *repairer

	// resumed is the version at which noteResumed last went through the nodes.
	resumed cluster.MapVersion
}

// shardRecovery is the recoverer's part of a shard.
type shardRecovery struct {
	// memos are gathered only while the record is Unsure.
	memos []memo
	// readyAt is the version since which the shard could go on from folders alone, while it waits for an archiver. Otherwise it is zero.
	readyAt cluster.MapVersion
}

// seal fences the shard under a new number, and asks everyone who may hold a piece.
func (j *recoverer) seal(s *shard) {
	if s.record.Config.Recovery != nil {
		j.keepEvidence(s)
	}
	next := nextEpoch(s.record, nil)
	next.ForgetDiscards()
	asked := next.Holders()
	if n := j.blank(s); n != nil && next.AcceptLoss {
		asked = append(asked, n.Node)
	}
	next.Config.Recovery = &cluster.Recovery{Asked: asked}
	j.set(s, next)
	j.askCopies(s)
}

// askCopies adds the nodes that turn out to have a copy to those that the seal asks, and that later ones will.
func (j *recoverer) askCopies(s *shard) {
	for _, f := range s.knownCopies() {
		if name := f.of.Node; !f.of.gone() && !slices.Contains(s.record.Config.Recovery.Asked, name) {
			j.edit(s, func(r *state.ShardRecord) {
				r.Config.Recovery = &cluster.Recovery{Asked: append(slices.Clip(r.Config.Recovery.Asked), name)}
				rememberCopy(r, f.of.Peer)
			})
		}
	}
}

// blank returns a node with no copy, on which a shard with nothing left can start empty.
func (j *recoverer) blank(s *shard) *node {
	holders := j.lookUp(s.record.Holders())
	return j.chooser.pick(nil, s.home, func(n *node) (cost, bool) {
		return cost{load: n.load.members}, n.usable() && !slices.Contains(holders, n)
	})
}

// recover takes the next step for a sealed shard.
func (j *recoverer) recover(s *shard) {
	readyAt := cmp.Or(s.readyAt, j.synced)
	s.readyAt = 0
	j.keepEvidence(s)
	if a := s.record.Config.Recovery.Assembly; a != nil {
		j.watchAssembly(s, a)
		return
	}
	j.askCopies(s)
	j.vouch(s)
	t := j.tally(s)
	j.bindWord(s, t)
	// A report that is on its way may have more of the history, or name a better assembler.
	if len(t.expected) > 0 && j.until(s, s.askedAt(t.expected)+j.patience()) {
		return
	}
	if outreaches(s.record, t.best) {
		if !j.until(s, s.epochAt+j.patience()) {
			j.edit(s, forgetWord)
			j.touch(s)
		}
		return
	}
	assembly, _ := t.assemble(s)
	if assembly == nil && s.record.AcceptLoss && len(t.expected) == 0 && !j.until(s, s.epochAt+j.options.Patience) {
		if assembly = t.salvage(s); assembly == nil && j.blank(s) != nil {
			j.seal(s)
			return
		}
	}
	if assembly == nil {
		j.retry(s, j.options.Patience/4)
		return
	}
	if !t.survivor && len(j.awaitedArchives(s, readyAt)) > 0 {
		s.readyAt = readyAt
		return
	}
	j.edit(s, func(r *state.ShardRecord) {
		assign(r, assembly, t)
		if r.AcceptLoss || t.forced {
			r.Config.LostIn = r.Config.Era
		}
		if r.AcceptLoss && r.Rebuilt {
			r.Config.ForkedIn = r.Config.Era
		}
	})
	if t.forced || !t.survivor {
		j.noteResumed(s)
	}
}

// askedAt returns when the last of these nodes can first have heard of the seal.
func (s *shard) askedAt(nodes []*node) time.Duration {
	at := s.epochAt
	for _, f := range s.folders {
		if !f.stale() && slices.Contains(nodes, f.of) {
			at = max(at, f.since)
		}
	}
	return at
}

// assign orders an assembly, and judges every copy by its history. After a forced recovery
// versions go on in a new era, and the nodes that have not answered are late.
func assign(r *state.ShardRecord, a *cluster.Assembly, t *tally) {
	seal, asked := r.Config.Epoch, r.Config.Recovery.Asked
	r.Config.Recovery = &cluster.Recovery{Asked: asked, Assembly: a}
	followEnding(r, ending{table: a.Table, end: a.End}, t)
	if t.forced || !t.survivor {
		// Nothing shows that the folders, the service's included, are not older copies. A run's ID is random, and no run takes the orders of two such services.
		r.Rifts[len(r.Rifts)-1].Until += cluster.Epoch(a.Assembler.Run % epochScatter)
	}
	if t.forced {
		if r.MakeLate(asked...); !r.Forced() {
			r.ForcedAt = seal
			beginEra(r)
		}
	} else if !t.survivor && r.Config.Spell.Moving() {
		// Older copies could lack a change of owner, of which the service has no commit point yet.
		beginEra(r)
	}
	for _, c := range t.pieces {
		if _, rift := r.Rifts.LeftOut(c.Holdings); rift != nil || c.damaged && c.from.Unread {
			r.MakeLate(c.from.Node)
		} else if !r.Alarmed(c.from.Node) {
			passRun(r, c.from.Peer)
		}
	}
}

// followEnding makes e the shard's history, and ends the alarms whose writes that takes in.
func followEnding(r *state.ShardRecord, e ending, t *tally) {
	before := r.Rifts
	if r.Tracing == state.TracingDue {
		r.Rifts, r.Tracing = state.RiftsIn(lineage(e.table, t.pieces)).UntilLastGap(), state.TracingDone
	}
	if r.Rebuilt {
		// A newer history would be on a node that is silent, or show in a report.
		newer := func(c piece) bool { return c.Last.Epoch > e.end.Epoch }
		if r.Rifts = state.RiftsIn(lineage(e.table, t.pieces)); len(t.unreported) == 0 && !slices.ContainsFunc(t.pieces, newer) {
			r.Rifts = r.Rifts.UntilLastGap()
		}
	}
	if t.forced || !t.survivor || before.Until() > r.Config.LastOpened() {
		for _, opening := range unprovenOpenings(r, e, t) {
			r.Rifts = r.Rifts.After(e.table, state.Previous(e.table, opening), opening.Epoch)
		}
		from := e
		// A running member proves the end of the last open epoch, so a rift that lies beyond that is not widened.
		beyond := cluster.Position{Epoch: r.Config.LastOpened() + 1}
		proven := t.survivor && !t.forced && before.Around(beyond) == nil
		if proven {
			from.end = later(e.end, beyond)
		}
		r.Rifts, r.Passed = r.Rifts.After(from.table, from.end, r.Config.Epoch+1), nil
		// An ending in an epoch that never opened has had its rifts taken from its table, which knows nothing of that proof.
		if rift := r.Rifts.Around(beyond); proven && rift != nil && !rift.Vague {
			rift.End = beyond
		}
	}
	r.Alarms = slices.DeleteFunc(slices.Clone(r.Alarms), func(a state.Alarm) bool {
		return a.Write.Seq <= e.end.Seq && e.table.Has(a.Write) || before.Around(a.Write) != nil && r.Rifts.Around(a.Write) == nil
	})
}

// unprovenOpenings returns the openings at e's end that a later epoch may have overruled. An epoch that never opened
// does not stand for the entries that it dropped: another may have taken them up, and committed them.
func unprovenOpenings(r *state.ShardRecord, e ending, t *tally) (openings []cluster.Position) {
	opened, absorbed := r.Config.LastOpened(), base(t.sources, e.table, e.end.Seq)
	for at := e.end; slices.Contains(e.table, at) && at.Seq > absorbed.Seq && at.Epoch != opened && (at.Epoch < opened || r.Unsure); at = state.Previous(e.table, at) {
		if m, _ := t.past.Find(at.Epoch); m != nil && m.Opened {
			break
		}
		openings = slices.Insert(openings, 0, at)
	}
	return openings
}

func (j *recoverer) watchAssembly(s *shard, a *cluster.Assembly) {
	r, n := s.record, j.node(a.Assembler.Node)
	if !r.AcceptLoss && r.Tip(a.Table, a.End).Compare(provenEntry(r)) < 0 {
		j.seal(s)
		return
	}
	claim, unfit := s.claim(n, a.Assembler), s.damaged(n) || r.Alarmed(n.Node)
	if claim.Assembled && n.inContact() && !unfit {
		j.repairer.buildOn(s, a.Assembler)
		return
	}
	missing := func(peer cluster.Peer) bool {
		source := j.node(peer.Node)
		return source.Peer != peer || source.health.State.Gone() || source.is(detect.Stalled)
	}
	stalled := claim.AssemblyStuck || unfit || slices.ContainsFunc(a.Sources, missing)
	if stalled && (n.Peer != a.Assembler || !j.until(s, s.stepAt+max(s.stretch(j.options.Patience), j.patience()))) {
		if claim.AssemblyStuck {
			s.passOver(n)
		}
		j.seal(s)
	}
}

// piece is what one node reported under the current seal.
type piece struct {
	from *node
	*cluster.Holdings
	// tip is the last of its entries that may have committed.
	tip cluster.Position
	// damaged says that only its log can be used, and old that the node has shown more before.
	damaged, old bool
	// survivor is set for a member of the last open epoch that has its disk, and has not restarted since, in a chain that has its witnesses.
	survivor bool
}

// sound reports whether the copy may be all that its node had.
func (c piece) sound() bool { return !c.damaged && !c.old }

// tally sorts the answers to a seal.
type tally struct {
	// past tells which of the earlier epochs opened.
	past state.Past
	// pieces are all the reports. Each is evidence, and those of usable nodes are sources.
	pieces, sources []piece
	// best is the most that the sources have.
	best ending
	// disks are the pieces that vouch for the end of history: those of members of the last open epoch that have their disks.
	disks []piece
	// survivor is set if one of those is.
	survivor bool
	// forced is set if going on from these answers rests on an operator's word, and so may lose acknowledged writes.
	forced bool
	// silent lists the members of that epoch that are not accounted for, by a
	// report or by an operator's word. excuses is set if one is only by RecoverWithout.
	silent  []*node
	excuses bool
	// outsiders are added to silent, although they are members of other chains only. See recover_restart.go.
	outsiders []*node
	// unreported lists all that were asked and have not answered, and expected
	// those among them that are in a state to.
	unreported, expected []*node
}

func (j *recoverer) tally(s *shard) *tally {
	t, r := &tally{past: j.state.Past(s.id)}, s.record
	for _, n := range j.lookUp(r.Config.Recovery.Asked) {
		i := indexOf(r.LastOpen, n.Node)
		switch holdings := s.claim(n, n.Peer).Holdings; {
		case n.gone():
		case holdings == nil:
			if t.unreported = append(t.unreported, n); n.usable() {
				t.expected = append(t.expected, n)
			}
			if i >= 0 && !n.usable() && slices.Contains(r.Without, n.Node) {
				t.excuses = true
			} else if i >= 0 {
				t.silent = append(t.silent, n)
			}
		default:
			c := s.pieceOf(n, holdings)
			if i >= 0 && c.sound() && n.hasDisk(r.LastOpen[i].Run) && !r.Unsure {
				c.survivor = n.Peer == r.LastOpen[i].Peer && !j.unwitnessed(s)
				t.disks, t.survivor = append(t.disks, c), t.survivor || c.survivor
			}
			if t.pieces = append(t.pieces, c); n.usable() {
				t.sources = append(t.sources, c)
			}
		}
	}
	if r.Unsure {
		j.weighUnsure(s, t)
	} else if !t.survivor {
		t.awaitOtherChains(r, j.restart.unheard)
	}
	t.best = farthest(r, t.sources)
	destroyed := !t.survivor && slices.ContainsFunc(j.nodesOf(r.LastOpen), (*node).gone)
	t.forced = r.Forced() || r.HasWord() || r.Rebuilt || destroyed
	return t
}

func (s *shard) pieceOf(n *node, h *cluster.Holdings) piece {
	c := piece{from: n, Holdings: h, tip: s.record.Tip(h.Table, h.Last), damaged: s.damaged(n)}
	if c.old = compareSighting(&s.record.Evidence, c.sighting()) < 0; c.damaged {
		// The damage may have been found after the holdings were reported.
		logged := *h
		logged.Database, c.Holdings = cluster.Position{}, &logged
	}
	return c
}

// epochScatter bounds the jump of a shard's epochs when it goes on from folders alone, or without nodes that may know better.
// A later copy of the service may have used the next numbers, and two histories must never give one position to two entries.
const epochScatter = 1_000_000

// noteResumed records that no running member has vouched for the history of s, and which nodes have had no say.
func (j *recoverer) noteResumed(s *shard) {
	j.edit(s, func(r *state.ShardRecord) { r.Resumed = j.synced })
	if j.resumed == j.synced {
		return
	}
	j.resumed = j.synced
	for _, n := range j.ring {
		if n.session == 0 && n.record.Name != "" && !n.record.Removed {
			n.missed = cmp.Or(n.missed, j.synced)
			j.save(n)
		}
	}
}

// has reports whether e continues the history of that name, as far as its table shows. The zero position names none yet.
// Nothing continues the empty history: an operator who has seen no entry has made no choice among those that turn up.
func (e ending) has(entry cluster.Position) bool {
	if entry.Seq == 0 {
		return entry.Epoch == 0 || e.tip.Seq == 0
	}
	return e.tip.Compare(entry) >= 0 && state.RiftsIn(e.table).Around(entry) == nil
}

// outreaches reports whether a word stands that was given for an entry which e lacks.
func outreaches(r *state.ShardRecord, e ending) bool { return r.HasWord() && !e.has(r.Reach) }

func forgetWord(r *state.ShardRecord) { r.AcceptLoss, r.Without = false, nil }

// bindWord holds a word to all that has been within reach since it was given.
func (j *recoverer) bindWord(s *shard, t *tally) {
	if s.record.HasWord() && t.best.has(s.record.Reach) && t.best.tip.Compare(s.record.Reach) > 0 {
		j.edit(s, func(r *state.ShardRecord) { r.Reach = t.best.tip })
	}
}

// dispensable returns the absent nodes that s waits for, unless something shows that the others lack writes.
func (j *recoverer) dispensable(s *shard, t *tally) []*node {
	if t.survivor || s.record.AcceptLoss || j.contested(s, t) || t.shortfall(s.record, t.best, true) != noObstacle {
		return nil
	}
	// After a rebuild the whole last chain may be among them. Nothing would then have sealed it, so it must not be running unheard.
	return slices.DeleteFunc(slices.Clone(t.silent), func(n *node) bool {
		return n.usable() || s.record.Unsure && !n.inContact() && !n.health.State.Down()
	})
}

// due returns the nodes that were asked and may be about to report: those that can, and those of which a new leader knows nothing yet.
func (t *tally) due() []*node {
	return slices.DeleteFunc(slices.Clone(t.unreported), func(n *node) bool {
		return !n.usable() && (n.session > 0 || n.health.State.Down())
	})
}

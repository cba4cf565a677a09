package plan

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// Missed returns the nodes that this leader has lost, and that have a part in a shard which takes no writes.
func (j *Status) Missed() (names []cluster.NodeName) {
	for _, n := range j.ring {
		stopped := func(id cluster.ShardID) bool {
			s := j.shards[id]
			return !s.record.Config.Open || s.faulty != 0 || n.health.State.Down() && slices.Contains(s.members, n)
		}
		if n.health.State.Gone() && slices.ContainsFunc(n.shards, stopped) {
			names = append(names, n.Node)
		}
	}
	return names
}

// explainKept names the nodes whose copies must stay as they are, and each word of an operator that stands.
func (j *Status) explainKept(s *shard, e *Explanation) {
	for _, n := range j.lookUp(s.record.Config.Late) {
		if !n.gone() && !s.record.Alarmed(n.Node) && s.claim(n, n.Peer).Holdings == nil {
			e.note("it was recovered without %s, whose copy is checked when it returns", n.Node)
		}
	}
	for _, a := range s.record.Alarms {
		switch {
		case a.Discard:
			e.note("%s is to discard its copy", a.Node)
		case a.Unwanted:
			e.note("%s is to discard its copy once it and a node with a full copy answer", a.Node)
		default:
			if e.KeptBy = append(e.KeptBy, a.Node); a.Vague {
				e.TooOld = append(e.TooOld, a.Node)
			}
			e.note("%s keeps its copy and stays out: %s", a.Node, a.Reason)
		}
	}
	for _, name := range s.record.Aside {
		if !slices.Contains(e.KeptBy, name) {
			e.KeptBy = append(e.KeptBy, name)
		}
		e.note("%s has set aside writes that the shard has gone on without, and which may have been acknowledged", name)
	}
	switch r := s.record; {
	case r.AcceptLoss:
		e.note("an operator has accepted the loss, as long as it goes on from %s", historyNamed(r.Reach))
	case r.HasWord():
		e.note("an operator has let it go on without %s, as long as it goes on from %s", joinNames(r.Without), historyNamed(r.Reach))
	}
}

func (j *Status) explainRecovery(s *shard, e *Explanation) {
	switch {
	case !s.record.Unsure && j.unwitnessed(s):
		e.note("too few of its members have been heard since the membership service restarted")
	case !s.record.Unsure:
		e.note("no full member stayed up")
	case s.record.Config.Recovery.Assembly == nil:
		e.Unsure = true
		e.note("the rebuilt membership service cannot tell which of its chains was the last")
	}
	if a := s.record.Config.Recovery.Assembly; a != nil {
		if n := j.node(a.Assembler.Node); j.assembled(s) {
			e.note("%s has a full copy again", n.Node)
			if j.explainCutOff(s, []*node{n}, e) {
				return
			}
			if j.explainWaitForRack(s, []*node{n}, e); !e.NeedsRack {
				e.note("it waits for the %d nodes of min-copies", j.settings.MinCopies)
			}
		} else {
			e.note("%s is assembling a copy up to entry %v", e.waitFor(n), a.End)
		}
		return
	}
	if len(j.awaitedArchives(s, s.readyAt)) > 0 {
		e.note("a standby may have been promoted meanwhile, so it waits for `catena backup --follow`, or for `catena thaw --without-archiver`")
		return
	}
	t := j.recoverer.tally(s)
	_, obstacle := t.assemble(s)
	absent := slices.Clone(t.unreported)
	for _, c := range t.pieces {
		if !c.from.usable() {
			absent = append(absent, c.from)
		}
	}
	if r := s.record; !r.HasWord() && !t.best.has(r.Reach) {
		e.Lapsed = true
		e.note("an operator's word has lapsed, since it was given for %s, and the shard would now go on from less, or from another history", historyNamed(r.Reach))
	}
	if j.explainRivals(s, t, e) {
		return
	}
	if obstacle != noObstacle && e.noteNoRoom(t, absent) {
		return
	}
	switch obstacle {
	case noObstacle:
		e.note("collecting the last reports")
		return
	case tooFewReports:
		if members := t.silent[:len(t.silent)-len(t.outsiders)]; len(members) > 0 {
			e.note("the newest writes may be only on %s: start each again, or declare its disk destroyed", e.waitFor(members...))
		}
		if len(t.outsiders) > 0 {
			e.note("the membership service has restarted, and too few members of other chains have shown that its folders are the newest: start %s", e.waitFor(t.outsiders...))
		}
		e.RecoversWithout = namesOf(j.recoverer.dispensable(s, t))
		if o := t.shortfall(s.record, t.best, true); len(t.expected) == 0 && (o == rolledBack || o == gap) {
			e.note("the nodes that are up lack some writes, so the only other way on is to accept the loss (`catena accept-loss %d`)", s.id)
		}
		return
	case noDisk:
		e.note("every member of the last open epoch has lost its disk: %s", e.waitFor(j.nodesOf(s.record.LastOpen)...))
		e.note("if their logs show read errors, mend the storage, and the shard opens by itself")
	case rolledBack:
		e.note("the members' disks are older than writes that were committed")
	case gap:
		e.note("the nodes that are up lack some older writes")
	case noAssembler:
		e.note("no node that is up can assemble a copy")
	}
	if len(absent) > 0 {
		e.note("%s may have what is missing", e.waitFor(absent...))
	}
	if s.record.AcceptLoss && len(t.expected) == 0 && t.salvage(s) == nil && j.recoverer.blank(s) == nil {
		e.note("the loss is accepted, but no node that is up is free to drop its copy: start one with an empty folder and a new name")
		return
	}
	e.note("bring back a disk that has the data, or accept the loss (`catena accept-loss %d`)", s.id)
}

// explainRivals says which nodes have which history, and reports whether that is what s waits for.
func (j *Status) explainRivals(s *shard, t *tally, e *Explanation) bool {
	if !s.record.Unsure || s.record.AcceptLoss {
		return false
	}
	if j.recoverer.contested(s, t) {
		e.Keepable = t.keepable()
	}
	rivals, silent := j.recoverer.rivals(s, t), j.recoverer.silentRivals(s, t)
	var others []*node
	for _, c := range t.pieces {
		if c.Last.Seq > 0 && !slices.Contains(rivals, c.from) {
			others = append(others, c.from)
		}
	}
	switch {
	case len(rivals) > 0:
		e.note("the shard has two histories, since it went on from older folders or without some nodes: one is on %s, and the other on %s. "+
			"Stop the nodes that have the one to give up, and once they show as down, name a node that has the other (`catena accept-loss %d --keep NODE`)",
			e.waitFor(rivals...), e.waitFor(others...), s.id)
	case len(silent) > 0 && len(t.due()) == 0:
		e.note("the shard may have two histories, since %s showed entries that %s lack. Start the absent nodes, "+
			"or give their entries up by naming a node that is up (`catena accept-loss %d --keep NODE`)", e.waitFor(silent...), joinNames(namesOf(others)), s.id)
	default:
		return false
	}
	return true
}

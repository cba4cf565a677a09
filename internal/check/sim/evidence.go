package sim

import (
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
)

// Beyond the contract a recovery may lose writes, but never against what the service has been shown,
// and never more than an operator's word was given for.

// evidence is the truth about what the service has been shown of a shard, since its last epoch opened.
type evidence struct {
	// answers has each node's latest holdings, if they have reached the latest leader in the node's present session.
	answers []sealAnswer
	// tables has the newest table that each run has shown to any leader.
	tables map[cluster.Peer]cluster.Epoch
	// proven is the highest committed entry that a leader has had the time to record, and proposed that of its change in flight.
	proven, proposed cluster.Position
	// lastOpened is zero after a rebuild.
	lastOpened cluster.Epoch
	// word is what stood in the last record, and vouched the last committed entry that an assembly has had under it.
	word    word
	vouched cluster.Position
}

type word int

const (
	noWord word = iota
	recoverWithout
	acceptLoss
)

// sealAnswer is a run's holdings under an epoch.
type sealAnswer struct {
	peer  cluster.Peer
	epoch cluster.Epoch
	*cluster.Holdings
}

func (s *shard) forgetAnswer(name cluster.NodeName) {
	s.answers = slices.DeleteFunc(s.answers, func(a sealAnswer) bool { return a.peer.Node == name })
}

// deliverReport hands a report to the leader. An answer that was only sent does not count as heard.
func (p *process) deliverReport(l *leader, now time.Duration, report cluster.Report) {
	l.planner.Report(now, p.peer, report)
	s := p.shards[report.Shard]
	committed := report.Committed
	if report.Holdings != nil {
		committed = report.Holdings.Committed
	}
	if committed.Epoch != 0 && s.everCommitted[committed] == nil {
		p.failf("%v reports that %v of shard %d has committed", p.peer, committed, s.id)
	}
	if s.forgetAnswer(p.peer.Node); report.Holdings != nil && p.disaster.admittedBy[p.node] == l.planner {
		s.answers = append(s.answers, sealAnswer{p.peer, report.Epoch, report.Holdings})
		if s.tables == nil {
			s.tables = map[cluster.Peer]cluster.Epoch{}
		}
		s.tables[p.peer] = max(s.tables[p.peer], report.Holdings.Table.Newest())
	}
}

// outdone reports whether another run of peer's node has shown a newer table than peer has.
// Such a run cannot be told from a machine that was rolled back with its memory.
func (e *evidence) outdone(peer cluster.Peer) bool {
	own, shown := e.tables[peer]
	for other, table := range e.tables {
		if shown && other.Node == peer.Node && table > own {
			return true
		}
	}
	return false
}

// planChecked returns the leader's next change, once it has held that against the answers to each seal.
func (sv *service) planChecked(l *leader) *state.Change {
	change := l.planner.Plan(sv.now + l.skew)
	if l.planner.Rebuilder.Halted() != nil {
		return change
	}
	for _, s := range sv.shards {
		if s.proposed = s.proven; s.config.Recovery == nil {
			continue
		}
		for _, a := range s.answers {
			if a.epoch == s.config.Epoch && slices.Contains(s.config.Recovery.Asked, a.peer.Node) {
				s.proposed = slices.MaxFunc([]cluster.Position{s.proposed, a.Database, a.Committed}, cluster.Position.Compare)
			}
		}
		if change == nil {
			s.proven = s.proposed
			continue
		}
		for _, r := range change.Shards {
			if now := r.Config.Recovery; r.Config.Shard == s.id && now != nil && now.Assembly != nil && s.config.Recovery.Assembly == nil {
				sv.auditor.checkAssembly(l, s, r)
			}
		}
	}
	return change
}

// checkAssembly sees that a recovery ends no lower than its evidence and its word allow, and passes over no write that it could fetch.
func (au *auditor) checkAssembly(l *leader, s *shard, r *state.ShardRecord) {
	a := r.Config.Recovery.Assembly
	last := s.lastCommitted(a)
	// An epoch that may have opened can have left earlier commits out, on an earlier word.
	reached := last
	for _, opening := range a.Table {
		if settled := opening.Epoch <= s.lastOpened || opening.Epoch.Generation() < r.Config.Epoch.Generation(); settled && opening.Compare(reached) > 0 {
			reached = opening
		}
	}
	opened := func(opening cluster.Position) bool { return opening.Epoch == s.lastOpened }
	switch {
	case wordIn(r) == s.word && reached.Compare(s.vouched) < 0:
		au.failf("shard %d goes on from %v on a word that was given for %v", s.id, last, s.vouched)
	case r.AcceptLoss:
	case reached.Compare(s.proposed) < 0:
		au.failf("shard %d goes on from %v, although a node has shown that %v committed", s.id, last, s.proposed)
	case s.lastOpened > 0 && !slices.ContainsFunc(a.Table, opened):
		au.failf("shard %d goes on from %v, although epoch %d has opened", s.id, last, s.lastOpened)
	}
	if !s.hasCommitted(last) || last.Seq == s.committed() {
		return
	}
	next, nodes := s.position(last.Seq+1), l.planner.Status.Nodes()
	for _, answer := range s.answers {
		up := slices.ContainsFunc(nodes, func(n plan.NodeInfo) bool { return n.Name == answer.peer.Node && n.Why == "" })
		logs := slices.ContainsFunc(answer.Log, func(span cluster.Span) bool { return span.First <= next.Seq && next.Seq <= span.Last })
		if up && logs && answer.epoch == r.Config.Epoch && answer.Table.Start() == 1 && answer.Table.Has(next) && next.Compare(a.End) > 0 {
			au.failf("shard %d goes on from %v, although %v is up and has the committed %v", s.id, last, answer.peer, next)
		}
	}
}

func wordIn(r *state.ShardRecord) word {
	switch {
	case r.AcceptLoss:
		return acceptLoss
	case len(r.Without) > 0:
		return recoverWithout
	}
	return noWord
}

// observeEvidence follows a record that has been committed. It runs before s.config changes.
func (au *auditor) observeEvidence(s *shard, r *state.ShardRecord) {
	c := &r.Config
	if wordIn(r) != s.word {
		s.word, s.vouched = wordIn(r), cluster.Position{}
	}
	switch s.proven = s.proposed; {
	case c.Open:
		s.proven, s.proposed, s.lastOpened = cluster.Position{}, cluster.Position{}, c.Epoch
		clear(s.tables)
	case c.Recovery == nil:
	case c.Epoch > s.config.Epoch && slices.ContainsFunc(r.Alarms, func(a state.Alarm) bool { return a.Unwanted }):
		au.failf("the word to discard a copy of shard %d outlasts a seal", s.id)
	case c.Recovery.Assembly != nil && s.word != noWord:
		s.vouched = s.lastCommitted(c.Recovery.Assembly)
	}
}

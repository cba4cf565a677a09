package plan

import (
	"fmt"
	"slices"

	"example.com/catena/internal/base/cluster"
)

// LateNodes are those that were silent in one forced recovery, or had writes which it left
// out. Any of them may have the only copy of acknowledged writes.
type LateNodes struct {
	Nodes []cluster.NodeName `json:"nodes"`
	// Table is the history that the recovery chose. The seal owns all that follows its end.
	// A later forced recovery that keeps less of that history moves the end back.
	Table cluster.EpochTable `json:"table"`
}

func (l LateNodes) seal() cluster.Epoch { return l.Table.Newest() }

// partsFrom returns the first number at which a later recovery's history may differ from the Table. A history that
// differs at its very start, in an epoch from before the seal, parted somewhere in what was trimmed from it.
func (l LateNodes) partsFrom(history cluster.EpochTable) cluster.Seq {
	fork := l.Table.Fork(history)
	if fork == history.Start() && history[0].Epoch < l.seal() {
		return l.Table.Start()
	}
	return fork
}

// RecoverWithout lets the shards that wait for these nodes go on without them.
// A name that no node has stands for the absent nodes of that rack. If the
// folders of all other members are old copies, acknowledged writes are left out.
func (p *Planner) RecoverWithout(names []string) (*Change, error) {
	p.sync()
	var absent []*node
	for _, name := range names {
		nodes, err := p.absentNodes(name)
		if err != nil {
			return nil, err
		}
		absent = append(absent, nodes...)
	}
	needed := false
	for _, n := range absent {
		for _, id := range slices.Clone(n.shards) {
			switch s := p.shards[id]; {
			case slices.Contains(s.record.Without, n.Node) || slices.Contains(s.record.Config.Late, n.Node):
				needed = true
			case slices.Contains(p.dispensable(s), n):
				needed = true
				p.edit(s, func(r *ShardRecord) { r.Without = append(slices.Clip(r.Without), n.Node) })
			}
		}
	}
	if !needed {
		return nil, fmt.Errorf("no shard can be recovered by going on without %q: the status says what each waits for", names)
	}
	return p.change(), nil
}

// absentNodes returns the node of that name, or else the nodes of that rack that cannot report.
func (p *Planner) absentNodes(name string) ([]*node, error) {
	named := []*node{p.listed(cluster.NodeName(name))}
	if named[0] == nil {
		rack := cluster.PlaceName(name)
		named = slices.DeleteFunc(slices.Clone(p.ring), func(n *node) bool { return rack == "" || n.Rack != rack || p.listed(n.Node) == nil })
	}
	if len(named) == 0 {
		return nil, fmt.Errorf("there is no node or rack named %q", name)
	}
	absent := slices.DeleteFunc(named, (*node).usable)
	if len(absent) == 0 {
		return nil, fmt.Errorf("%q is up, so no recovery has to do without it", name)
	}
	return absent, nil
}

// dispensable returns the absent nodes that s waits for, if it has a disk to go on from.
func (p *Planner) dispensable(s *shard) []*node {
	if recovery := s.record.Config.Recovery; recovery == nil || recovery.Assembly != nil {
		return nil
	}
	t := p.tally(s)
	if t.survivor || len(t.disks) == 0 {
		return nil
	}
	// After a rebuild the whole last chain may be among them. Nothing would then have sealed it, so it must not be running unheard.
	return slices.DeleteFunc(t.silent, func(n *node) bool { return n.usable() || s.record.Unsure && !n.inContact() && !n.health.State.Down() })
}

// force records that the assembly rests on an operator's word. Versions go on in a new era,
// and every node that was asked is late, unless its piece shows that the history has all its writes.
func (r *ShardRecord) force(pieces []piece) {
	seal, recovery := r.Config.Epoch, r.Config.Recovery
	if !r.forced() {
		r.ForcedAt, r.Config.Era = seal, r.Config.Era.Next(seal)
	}
	history := recovery.Assembly.History(seal)
	late := slices.Clone(r.Late)
	for i, l := range late {
		if fork := l.partsFrom(history); fork < l.Table[len(l.Table)-1].Seq {
			late[i].Table = l.Table.Branch(cluster.Position{Epoch: l.seal(), Seq: fork})
		}
	}
	r.Checked = Checked{Table: history.Trim(recovery.Assembly.End.Seq, checkedEpochs)}
	nodes := slices.DeleteFunc(slices.Clone(recovery.Asked), r.barred)
	for _, c := range pieces {
		last, lost := leftOut(c.Holdings, history)
		if i := slices.Index(nodes, c.from.Node); i >= 0 && !lost {
			nodes, r.Checked = slices.Delete(nodes, i, i+1), r.Checked.with(c.from.Peer, last)
		}
	}
	r.setLate(append(late, LateNodes{Nodes: nodes, Table: history}))
}

// exceeds reports whether the piece may have a write that history lacks.
func (c piece) exceeds(history cluster.EpochTable) bool {
	_, lost := leftOut(c.Holdings, history)
	return lost
}

// leftOut returns the last write in h, and whether history may lack it. A log does not tell which of its
// entries were committed, so any entry but an opening counts. So does one that is too old for history to speak of.
func leftOut(h *cluster.Holdings, history cluster.EpochTable) (cluster.Position, bool) {
	last := h.Last
	// A salvage may have begun the table in the middle of an epoch, so a logged entry at its start may be a write.
	logsStart := len(h.Log) > 0 && h.Log[0].First == h.Table.Start() && h.Table.Start() > 1
	opens := func(at cluster.Position) bool {
		i := slices.Index(h.Table, at)
		return i > 0 || i == 0 && !logsStart
	}
	for opens(last) && !history.Has(last) {
		last = cluster.Position{Epoch: h.Table.Owner(last.Seq - 1), Seq: last.Seq - 1}
	}
	// The copy's own table may have been trimmed, and then says nothing of the writes in its database.
	if last.Epoch == 0 {
		last = h.Database
	}
	return last, last.Epoch != 0 && !history.Has(last)
}

// checkLate lets in each late node that has reported, or raises an alarm for it. The node stays
// late under the alarm. That ends as soon as the folder stops vouching for its run, as after
// damage to the log, and whatever the node still holds must then be checked again.
func (p *Planner) checkLate(s *shard) {
	for _, n := range p.lookUp(s.record.Config.Late) {
		holdings := s.claim(n, n.Peer).Holdings
		if n.gone() && n.record.Removed {
			p.admitLate(s, n, cluster.Position{})
		}
		if holdings == nil || n.gone() || s.record.alarmed(n.Node) {
			continue
		}
		switch last, lost := leftOut(holdings, s.record.historyFor(n.Node, holdings)); {
		case !lost || s.record.Checked.passed(last) || s.record.Checked.precedes(holdings):
			p.admitLate(s, n, last)
		case !s.missedByAssembly(n):
			reason := fmt.Sprintf("it has writes up to entry %v, which a recovery left out, and which may have been acknowledged", last)
			p.edit(s, func(r *ShardRecord) { r.Alarms = append(slices.Clip(r.Alarms), Alarm{Peer: n.Peer, Reason: reason}) })
		case n.usable():
			p.seal(s)
			return
		}
	}
}

func (p *Planner) admitLate(s *shard, n *node, lastWrite cluster.Position) {
	p.edit(s, func(r *ShardRecord) {
		r.forgetLate(func(name cluster.NodeName) bool { return name == n.Node })
		r.Checked = r.Checked.with(n.Peer, lastWrite)
	})
}

// historyFor returns what a late node's copy is to be checked against. One that has taken a table since the
// recovery which it is late for was let in then, so only the last recovery can have left its writes out.
func (r *ShardRecord) historyFor(name cluster.NodeName, h *cluster.Holdings) cluster.EpochTable {
	l := r.Late[slices.IndexFunc(r.Late, func(l LateNodes) bool { return slices.Contains(l.Nodes, name) })]
	if len(r.Checked.Table) > 0 && h.Table.Newest() > l.seal() {
		return r.Checked.Table
	}
	return l.Table
}

// missedByAssembly reports whether n has come while the recovery that went on
// without it is still under way. A new seal can then take its writes in, unless its copy is damaged.
func (s *shard) missedByAssembly(n *node) bool {
	recovery := s.record.Config.Recovery
	return recovery != nil && recovery.Assembly != nil && !s.damaged(n) &&
		indexOf(s.record.LastOpen, n.Node) >= 0 && !slices.Contains(recovery.Assembly.Sources, n.Peer)
}

// forgetUnopenedVerdicts prepares a seal. If the last recovery was forced and never opened an epoch, this one asks the same
// nodes, and decides afresh which are late. Their alarms would keep the best copy from being the assembler.
func (r *ShardRecord) forgetUnopenedVerdicts() {
	unopened := func(name cluster.NodeName) bool {
		return r.forced() && slices.ContainsFunc(r.Late, func(l LateNodes) bool { return l.seal() >= r.ForcedAt && slices.Contains(l.Nodes, name) })
	}
	// A node that was asked as a blank is no holder yet, although it may have turned out to have a copy.
	for _, name := range r.Config.Late {
		if unopened(name) && !slices.Contains(r.holders(), name) {
			r.Former = append(slices.Clip(r.Former), cluster.Member{Peer: cluster.Peer{Node: name}, Role: cluster.Joiner})
		}
	}
	r.Alarms = slices.DeleteFunc(slices.Clone(r.Alarms), func(a Alarm) bool { return unopened(a.Node) && !a.Discard })
	r.forgetLate(func(name cluster.NodeName) bool { return unopened(name) && !r.alarmed(name) })
}

func (r *ShardRecord) forgetLate(forget func(cluster.NodeName) bool) {
	late := slices.Clone(r.Late)
	for i := range late {
		late[i].Nodes = slices.DeleteFunc(slices.Clone(late[i].Nodes), forget)
	}
	r.setLate(late)
}

func (r *ShardRecord) setLate(late []LateNodes) {
	r.Late, r.Config.Late = nil, nil
	for _, l := range late {
		if len(l.Nodes) > 0 {
			r.Late, r.Config.Late = append(r.Late, l), append(r.Config.Late, l.Nodes...)
		}
	}
}

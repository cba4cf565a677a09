package plan

import (
	"errors"
	"fmt"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/state"
)

// An operator who lets a recovery go on has seen what it would go on from. So RecoverWithout and AcceptLoss are bound to
// the last entry that could be assembled since they were given. That entry names a history, and the word lapses if a recovery
// would lack it, however high its own numbers are.

// ErrReportsDue refuses a word that would be bound to less than is about to be within reach.
var ErrReportsDue = errors.New("give the command again once they have reported, or show as down")

// name returns what a word is bound to if it is given for e, under a seal. The empty history is named by the seal and no entry.
func (e ending) name(seal cluster.Epoch) cluster.Position {
	if e.tip.Seq == 0 {
		return cluster.Position{Epoch: seal}
	}
	return e.tip
}

// giveWord comes before a word is recorded. One that is added to another is bound as that is.
func giveWord(r *state.ShardRecord, reach cluster.Position) {
	if !r.HasWord() {
		r.Reach = reach
	}
}

// RecoverWithout lets the shards that wait for these nodes go on without them.
// A name that no node has stands for the absent nodes of that rack. If the
// folders of all other members are old copies, acknowledged writes are left out.
func (j *Commands) RecoverWithout(names []string) (*state.Change, error) {
	j.sync()
	var absent []*node
	for _, name := range names {
		nodes, err := j.absentNodes(name)
		if err != nil {
			return nil, err
		}
		absent = append(absent, nodes...)
	}
	needed := false
	for _, n := range absent {
		for _, s := range j.shards {
			// The call is safe to repeat, also once the shard has gone on.
			needed = needed || slices.Contains(s.record.Without, n.Node) || s.record.IsLate(n.Node) && s.record.Config.Recovery == nil
			if recovery := s.record.Config.Recovery; recovery == nil || recovery.Assembly != nil {
				continue
			}
			if t := j.recoverer.tally(s); slices.Contains(j.recoverer.dispensable(s, t), n) {
				needed = true
				j.edit(s, func(r *state.ShardRecord) {
					giveWord(r, t.best.name(r.Config.Epoch))
					r.Without = append(slices.Clip(r.Without), n.Node)
				})
			}
		}
	}
	if !needed {
		return nil, fmt.Errorf("no shard can be recovered by going on without %q: the status says what each waits for", names)
	}
	return j.change(), nil
}

// absentNodes returns the node of that name, or else the nodes of that rack that cannot report.
func (j *Commands) absentNodes(name string) ([]*node, error) {
	named := []*node{j.listed(cluster.NodeName(name))}
	if named[0] == nil {
		rack := cluster.PlaceName(name)
		named = slices.DeleteFunc(slices.Clone(j.ring), func(n *node) bool { return rack == "" || n.Rack != rack || j.listed(n.Node) == nil })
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

// AcceptLoss lets a shard that cannot be recovered in full carry on from what
// the reachable nodes hold. Acknowledged writes may be lost.
func (j *Commands) AcceptLoss(id cluster.ShardID) (*state.Change, error) {
	return j.KeepHistory(id, "")
}

// KeepHistory is AcceptLoss for the history that a node has. The name may be empty unless the shard has two.
func (j *Commands) KeepHistory(id cluster.ShardID, keep cluster.NodeName) (*state.Change, error) {
	j.sync()
	if int(id) >= len(j.shards) {
		return nil, fmt.Errorf("there is no shard %d: the cluster has shards 0 to %d", id, len(j.shards)-1)
	}
	s := j.shards[id]
	if keep != "" && j.listed(keep) == nil {
		return nil, fmt.Errorf("there is no node named %q", keep)
	}
	if s.record.LastOpenMembers() == nil {
		return nil, fmt.Errorf("shard %d has never taken a write, so it has nothing to lose", id)
	}
	for i, m := range s.record.Config.FullMembers() {
		n := s.members[i]
		if c := j.repairer.condition(s, n, m); c != lost && c != damaged && !n.health.State.Down() {
			return nil, fmt.Errorf("shard %d has lost nothing: node %q has a full copy", id, m.Node)
		}
	}
	if s.record.AcceptLoss {
		if err := j.checkSameHistory(s, keep); err != nil {
			return nil, err
		}
		// Another seal would only void the reports and begin the wait for them anew.
		return j.change(), nil
	}
	var reach cluster.Position
	if recovery := s.record.Config.Recovery; recovery != nil {
		t, assembly := j.recoverer.tally(s), recovery.Assembly
		if assembly == nil {
			assembly, _ = t.assemble(s)
		}
		if assembly != nil {
			return nil, fmt.Errorf("shard %d has no loss to accept: it is being recovered on node %q, and the status says what it waits for", id, assembly.Assembler.Node)
		}
		if due := t.due(); len(due) > 0 {
			return nil, fmt.Errorf("shard %d has yet to hear what is left on %s: %w", id, joinNames(namesOf(due)), ErrReportsDue)
		}
		if err := j.checkChoice(s, t, keep); err != nil {
			return nil, err
		}
		reach = t.best.name(s.record.Config.Epoch)
	} else if keep != "" {
		return nil, fmt.Errorf("shard %d has yet to ask its nodes what they hold: %w", id, ErrReportsDue)
	}
	var chosen cluster.Position
	if keep != "" && j.state.Level() >= release.Level4 {
		chosen = reach
	}
	j.edit(s, func(r *state.ShardRecord) { r.AcceptLoss, r.Without, r.Reach, r.Chosen = true, nil, reach, chosen })
	j.recoverer.seal(s)
	return j.change(), nil
}

// checkChoice refuses a word unless the history within reach is the only one, or that of the node to keep.
func (j *Commands) checkChoice(s *shard, t *tally, keep cluster.NodeName) error {
	switch {
	case len(j.recoverer.rivalsUp(s, t)) > 0:
		return fmt.Errorf("shard %d has two histories, which the status lists: first stop the nodes that have the one to give up", s.id)
	case keep == "" && j.recoverer.contested(s, t):
		return fmt.Errorf("shard %d may have two histories, which the status lists: name a node that has the one to go on from, with --keep", s.id)
	case keep != "" && !slices.Contains(t.keepable(), keep):
		return fmt.Errorf("node %q is not up with a copy of shard %d, or nodes with another history are up too, so the shard cannot go on from its history", keep, s.id)
	}
	return nil
}

// checkSameHistory refuses to repeat a word for a node whose history it is not known to be for.
func (j *Commands) checkSameHistory(s *shard, keep cluster.NodeName) error {
	if keep == "" {
		return nil
	}
	n, reach := j.node(keep), s.record.Reach
	if h := s.claim(n, n.Peer).Holdings; h == nil || !h.Table.Has(reach) {
		return fmt.Errorf("the loss of shard %d is already accepted, for %s, and node %q has not shown that history: the status says what the shard waits for", s.id, historyNamed(reach), keep)
	}
	return nil
}

// historyNamed words a record's Reach.
func historyNamed(reach cluster.Position) string {
	switch {
	case reach.Seq > 0:
		return fmt.Sprintf("the entries up to %v", reach)
	case reach.Epoch > 0:
		return "an empty shard"
	}
	return "what its nodes report"
}

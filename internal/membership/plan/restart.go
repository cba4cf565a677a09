package plan

import (
	"slices"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/membership/state"
)

// A service whose members have all been stopped may be on older folders, and so may any chain. A shard's own members cannot rule
// out that its ranges have gone to another since. So no shard goes on from folders alone until every chain has been heard.

// restart is what the nodes have shown while any shard is Unconfirmed.
type restart struct {
	// reviewed is set while the rest is up to date.
	reviewed bool
	// unheard are the absent members of the chains that have too few witnesses.
	unheard []*node
	// disputed is set if a folder has had other ranges than the record. It may merely be behind, so that calls for a survey and no halt.
	disputed bool
}

func (p *Planner) reviewRestart() {
	if p.restart.reviewed {
		return
	}
	before := p.restart
	if p.restart = (restart{reviewed: true}); !slices.ContainsFunc(p.shards, func(s *shard) bool { return s.record.Unconfirmed }) {
		return
	}
	var layout cluster.Layout
	awaited := map[*node]bool{}
	for _, s := range p.shards {
		layout = layout.With(&s.record.Config)
		for _, n := range p.missingWitnesses(s.record) {
			if !awaited[n] {
				awaited[n], p.restart.unheard = true, append(p.restart.unheard, n)
			}
		}
	}
	p.restart.disputed = slices.ContainsFunc(p.ring, func(n *node) bool { return len(n.Runs) > 1 && len(n.shards) > 0 && n.Layout != layout })
	if len(p.restart.unheard) == 0 && (len(before.unheard) > 0 || p.restart.disputed && !before.disputed) {
		for _, s := range p.shards {
			p.touch(s)
		}
	}
}

// missingWitnesses returns the absent members of an Unconfirmed chain, unless enough others have registered with their disks.
// That is one fewer than a whole chain has, so a dark rack holds up no other shard. A short chain has no member to spare.
func (p *Planner) missingWitnesses(r *state.ShardRecord) (absent []*node) {
	if !r.Unconfirmed {
		return nil
	}
	members, witnesses := r.LastOpenMembers(), 0
	if members == nil {
		members = r.Config.Members
	}
	for _, m := range members {
		switch n := p.node(m.Node); {
		case n.gone():
		case n.session == 0:
			absent = append(absent, n)
		case n.hasDisk(m.Run):
			witnesses++
		}
	}
	if witnesses >= max(p.settings.Replicas-1, 1) {
		return nil
	}
	return absent
}

// awaitOtherChains has a recovery wait for the unheard nodes as for its own members, and so until the same words of an operator.
func (t *tally) awaitOtherChains(r *state.ShardRecord, unheard []*node) {
	for _, n := range unheard {
		if indexOf(r.LastOpen, n.Node) < 0 && !slices.Contains(r.Without, n.Node) {
			t.outsiders = append(t.outsiders, n)
		}
	}
	t.silent = append(t.silent, t.outsiders...)
}

// Restarted is Begin for a service whose members have all been stopped, and so may be on older folders.
func (p *Planner) Restarted() *state.Change {
	if p.sync(); p.behind != "" {
		return nil
	}
	for _, s := range p.shards {
		if !s.record.Unconfirmed {
			p.edit(s, func(r *state.ShardRecord) { r.Unconfirmed = true })
		}
	}
	return p.firstChange()
}

// confirm trusts the record once every member has registered with its disk. If all have kept running, one would have known
// of any later epoch. If none has, the recovery takes epochs of its own anyway, but a shard that has never opened needs no recovery.
func (p *Planner) confirm(s *shard) {
	if !s.record.Unconfirmed {
		return
	}
	members, running, withDisks := slices.Concat(s.record.Config.Members, s.record.LastOpen), 0, 0
	for _, m := range members {
		if n := p.node(m.Node); n.session != 0 && n.hasDisk(m.Run) {
			if withDisks++; n.Peer == m.Peer {
				running++
			}
		}
	}
	resumes := running == 0 && s.record.LastOpenMembers() != nil && len(p.restart.unheard) == 0
	// This does not wait for the last member, since the disputing folder forgets its layout once any of its chains has opened.
	if c := &s.record.Config; resumes && p.restart.disputed && c.Count > 0 && c.Doubt < c.Epoch {
		p.edit(s, doubtRanges)
	}
	if withDisks == len(members) && (resumes || running > 0 && running == len(members)) {
		p.edit(s, func(r *state.ShardRecord) { r.Unconfirmed = false })
	}
}

// stepAside moves a new chain that is Unconfirmed to epochs and versions of its own, unless a forced recovery has.
// The members' runs are random, and no run takes the orders of two such services.
func stepAside(r *state.ShardRecord, before *cluster.Config) {
	if r.Unconfirmed = false; r.Forced() {
		return
	}
	r.Config.Epoch += cluster.Epoch(state.SumMembers(r.Config.Members) % epochScatter)
	beginEra(r)
	// A node that ran in the epochs in between may hear of this one from a peer, and then has no memo to halt the service with.
	if r.Rifts.Until() > before.Epoch {
		r.Rifts = slices.Clone(r.Rifts)
		r.Rifts[len(r.Rifts)-1].Until = r.Config.Epoch
		return
	}
	// The openings of the epochs that never opened may be on the history, and so must not lie in the rift.
	end := cluster.Position{Epoch: before.Epoch + 1}
	if recovery := before.Recovery; recovery != nil && recovery.Assembly != nil {
		end = later(recovery.Assembly.End, cluster.Position{Epoch: r.Config.Follows + 1})
	}
	r.Rifts, r.Passed = r.Rifts.After(nil, end, r.Config.Epoch), nil
}

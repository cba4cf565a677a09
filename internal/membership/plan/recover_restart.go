package plan

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// A service whose members have all been stopped may be on older folders, and so may any chain. A shard's own members cannot rule
// out that its ranges have gone to another since. So no shard goes on from folders alone until every chain has been heard.

// awaitOtherChains has a recovery wait for the unheard nodes as for its own members, and so until the same words of an operator.
func (t *tally) awaitOtherChains(r *state.ShardRecord, unheard []*node) {
	for _, n := range unheard {
		if indexOf(r.LastOpen, n.Node) < 0 && !slices.Contains(r.Without, n.Node) {
			t.outsiders = append(t.outsiders, n)
		}
	}
	t.silent = append(t.silent, t.outsiders...)
}

// confirm trusts the record once every member has registered with its disk. If all have kept running, one would have known
// of any later epoch. If none has, the recovery takes epochs of its own anyway, but a shard that has never opened needs no recovery.
func (j *recoverer) confirm(s *shard) {
	if !s.record.Unconfirmed {
		return
	}
	members, running, withDisks := slices.Concat(s.record.Config.Members, s.record.LastOpen), 0, 0
	for _, m := range members {
		if n := j.node(m.Node); n.session != 0 && n.hasDisk(m.Run) {
			if withDisks++; n.Peer == m.Peer {
				running++
			}
		}
	}
	resumes := running == 0 && s.record.LastOpenMembers() != nil && len(j.restart.unheard) == 0
	// This does not wait for the last member, since the disputing folder forgets its layout once any of its chains has opened.
	if c := &s.record.Config; resumes && j.restart.disputed && c.Count > 0 {
		// The doubt is that of the seal, also if it has yet to come. The shard may have surveyed for its present epoch already.
		seal := c.Epoch
		if c.Recovery == nil {
			seal++
		}
		if c.Doubt < seal {
			j.edit(s, func(r *state.ShardRecord) { r.Config.Doubt = seal })
		}
	}
	if withDisks == len(members) && (resumes || running > 0 && running == len(members)) {
		j.edit(s, func(r *state.ShardRecord) { r.Unconfirmed = false })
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

package plan

import (
	"cmp"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

func (c piece) sighting() state.Sighting {
	return state.Sighting{Node: c.from.Node, Taken: c.Table.Newest(), Last: c.Last}
}

// compareSighting tells whether now is more or less than its node has shown before.
func compareSighting(e *state.Evidence, now state.Sighting) int {
	var before state.Sighting
	if i := slices.IndexFunc(e.Shown, func(s state.Sighting) bool { return s.Node == now.Node }); i >= 0 {
		before = e.Shown[i]
	}
	return cmp.Or(cmp.Compare(now.Taken, before.Taken), now.Last.Compare(before.Last))
}

// keepCommit records the last commit point of a head that can no longer tell it to the next leader.
func (j *recoverer) keepCommit(s *shard) {
	config := &s.record.Config
	heard := config.Open && s.members[0].Peer == config.Members[0].Peer && s.members[0].inContact()
	if !heard && s.committed.Epoch == config.LastOpened() && s.committed.Compare(s.record.Evidence.Committed) > 0 {
		j.edit(s, func(r *state.ShardRecord) { r.Evidence.Committed = s.committed })
	}
}

// keepEvidence records what is new in the reports under the seal.
func (j *recoverer) keepEvidence(s *shard) {
	e, news := s.record.Evidence, false
	for _, n := range j.lookUp(s.record.Config.Recovery.Asked) {
		c := piece{from: n, Holdings: s.claim(n, n.Peer).Holdings}
		if c.Holdings == nil {
			continue
		}
		if committed := later(c.Committed, c.Database); committed.Compare(e.Committed) > 0 {
			e.Committed, news = committed, true
		}
		i := indexOf(s.record.LastOpen, n.Node)
		// A log that is read in part cannot tell where its torn end begins, so the whole of it may rightly show less.
		if i < 0 || n.Unread && !n.hasDisk(s.record.LastOpen[i].Run) {
			continue
		}
		if now := c.sighting(); compareSighting(&e, now) > 0 {
			others := slices.DeleteFunc(slices.Clone(e.Shown), func(old state.Sighting) bool { return old.Node == n.Node })
			e.Shown, news = append(others, now), true
		}
	}
	if news {
		j.edit(s, func(r *state.ShardRecord) { r.Evidence = e })
	}
}

// provenEntry returns a position that the history is known to have reached. No recovery ends below it unless the loss is accepted.
// An epoch opens only once every member has logged its opening entry.
func provenEntry(r *state.ShardRecord) cluster.Position {
	return later(r.Evidence.Committed, cluster.Position{Epoch: r.Config.LastOpened()})
}

func later(a, b cluster.Position) cluster.Position {
	if a.Compare(b) < 0 {
		return b
	}
	return a
}

package plan

import (
	"cmp"
	"slices"

	"example.com/catena/internal/base/cluster"
)

// Evidence is what the nodes have shown of a shard's history since its last epoch opened. It is part
// of the record, so that neither a node's restart nor a change of leader forgets it.
type Evidence struct {
	// Committed is the highest entry that a node has known to be committed.
	Committed cluster.Position `json:"committed,omitzero"`
	// Shown has the most that each member of the last open epoch has reported.
	Shown []Sighting `json:"shown,omitempty"`
	// Epoch and Members are the newest chain in any node's memo, while the record is Unsure.
	Epoch   cluster.Epoch    `json:"epoch,omitzero"`
	Members []cluster.Member `json:"members,omitempty"`
}

// Sighting is how far a node's copy had come. A copy drops entries only as it takes a newer table, so one
// that later shows less is an older copy, whatever runs its folder lists.
type Sighting struct {
	Node  cluster.NodeName `json:"node"`
	Taken cluster.Epoch    `json:"taken,omitzero"`
	Last  cluster.Position `json:"last,omitzero"`
}

func (c piece) sighting() Sighting {
	return Sighting{Node: c.from.Node, Taken: c.Table.Newest(), Last: c.Last}
}

// compareSighting tells whether now is more or less than its node has shown before.
func compareSighting(e *Evidence, now Sighting) int {
	var before Sighting
	if i := slices.IndexFunc(e.Shown, func(s Sighting) bool { return s.Node == now.Node }); i >= 0 {
		before = e.Shown[i]
	}
	return cmp.Or(cmp.Compare(now.Taken, before.Taken), now.Last.Compare(before.Last))
}

// keepCommit records the last commit point of a head that can no longer tell it to the next leader.
func (p *Planner) keepCommit(s *shard) {
	config := &s.record.Config
	heard := config.Open && s.members[0].Peer == config.Members[0].Peer && s.members[0].inContact()
	if !heard && s.committed.Epoch == config.LastOpened() && s.committed.Compare(s.record.Evidence.Committed) > 0 {
		p.edit(s, func(r *ShardRecord) { r.Evidence.Committed = s.committed })
	}
}

// keepEvidence records what is new in the reports under the seal.
func (p *Planner) keepEvidence(s *shard) {
	e, news := s.record.Evidence, false
	for _, n := range p.lookUp(s.record.Config.Recovery.Asked) {
		c := piece{from: n, Holdings: s.claim(n, n.Peer).Holdings}
		if c.Holdings == nil {
			continue
		}
		if committed := later(c.Committed, c.Database); committed.Compare(e.Committed) > 0 {
			e.Committed, news = committed, true
		}
		if now := c.sighting(); indexOf(s.record.LastOpen, n.Node) >= 0 && compareSighting(&e, now) > 0 {
			others := slices.DeleteFunc(slices.Clone(e.Shown), func(old Sighting) bool { return old.Node == n.Node })
			e.Shown, news = append(others, now), true
		}
	}
	if news {
		p.edit(s, func(r *ShardRecord) { r.Evidence = e })
	}
}

// provenEntry returns a position that the history is known to have reached. No recovery ends below it unless the loss is accepted.
// An epoch opens only once every member has logged its opening entry.
func provenEntry(r *ShardRecord) cluster.Position {
	return later(r.Evidence.Committed, cluster.Position{Epoch: r.Config.LastOpened()})
}

// Tip returns the last entry, up to last, that may have committed. An epoch that never opened has only its opening
// entry, which outranks the writes before it and stands for none.
func (r *ShardRecord) Tip(table cluster.EpochTable, last cluster.Position) cluster.Position {
	opened := r.Config.LastOpened()
	unopened := func(e cluster.Epoch) bool {
		// A record of release 0.2.0 may not say which epoch opened last.
		return e > opened && (opened > 0 && !r.Unsure || r.Rebuilt && e.Generation() == r.Config.Epoch.Generation())
	}
	for unopened(last.Epoch) {
		last = Previous(table, last)
	}
	return last
}

func later(a, b cluster.Position) cluster.Position {
	if a.Compare(b) < 0 {
		return b
	}
	return a
}

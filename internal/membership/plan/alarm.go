package plan

import (
	"fmt"
	"slices"

	"example.com/catena/internal/base/cluster"
)

// noteAlarms records the replicas' alarms, so that they outlast a restart of the
// node or of the leader, and forgets those whose copy is gone.
func (p *Planner) noteAlarms(s *shard) {
	alarms := slices.DeleteFunc(slices.Clone(s.record.Alarms), func(a Alarm) bool {
		n := p.node(a.Node)
		report, hasCopy := s.report(n)
		return n.gone() || n.session > 0 && (!n.hasDisk(a.Run) || a.Discard && (n.listedCopies && !hasCopy || report.Erased))
	})
	for _, r := range s.reports {
		known := slices.ContainsFunc(alarms, func(a Alarm) bool { return a.Node == r.from.Node })
		if r.Alarm != "" && !r.stale() && !r.from.gone() && !known {
			alarms = append(alarms, Alarm{Peer: r.from.Peer, Reason: r.Alarm})
		}
	}
	if !slices.Equal(alarms, s.record.Alarms) {
		p.edit(s, func(r *ShardRecord) { r.Alarms = alarms })
	}
	p.confirmDiscards(s)
	p.orderDiscards(s)
}

// confirmDiscards lets unwanted copies go once a node with a full copy has been heard since the
// operator's word. A node counts as in contact for a while after its death, so contact is not enough.
func (p *Planner) confirmDiscards(s *shard) {
	if !slices.ContainsFunc(s.record.Alarms, func(a Alarm) bool { return a.Unwanted && !a.Discard }) {
		return
	}
	full := p.fullCopies(s)
	if !slices.ContainsFunc(full, func(n *node) bool { return n.health.HeardAt() > s.unwantedAt }) {
		for _, n := range full {
			p.await(s, n)
		}
		return
	}
	p.edit(s, func(r *ShardRecord) {
		r.Alarms = slices.Clone(r.Alarms)
		for i, a := range r.Alarms {
			r.Alarms[i].Discard = a.Discard || a.Unwanted
		}
	})
}

// orderDiscards passes on an operator's word to erase a copy. A member of the last
// open epoch then stops counting as one with its disk, although its folder lists its run.
func (p *Planner) orderDiscards(s *shard) {
	var discard []cluster.Peer
	for _, a := range s.record.Alarms {
		if !a.Discard {
			continue
		}
		if indexOf(s.record.Config.Members, a.Node) >= 0 {
			// The chain may have no other node to go on with, and only an epoch that has ended can be amended below.
			p.suspend(s)
		}
		discard = append(discard, p.node(a.Node).Peer)
	}
	if slices.Equal(discard, s.record.Config.Discard) {
		return
	}
	p.edit(s, func(r *ShardRecord) {
		r.Config.Discard, r.LastOpen = discard, slices.Clone(r.LastOpen)
		for _, peer := range discard {
			if i := indexOf(r.LastOpen, peer.Node); i >= 0 {
				r.LastOpen[i].Run = 0
			}
		}
	})
}

// alarmedShards returns the shards of which n keeps a copy under an alarm.
func (p *Planner) alarmedShards(n *node) (shards []*shard) {
	for _, id := range n.shards {
		if s := p.shards[id]; s.record.alarmed(n.Node) {
			shards = append(shards, s)
		}
	}
	return shards
}

// fullCopies returns the nodes in contact that have all of the shard's history.
// Without one, a kept copy may be the last that has the older writes.
func (p *Planner) fullCopies(s *shard) (nodes []*node) {
	config := &s.record.Config
	if config.Recovery != nil && p.assembled(s) {
		nodes = append(nodes, p.node(config.Recovery.Assembly.Assembler.Node))
	}
	for i, m := range config.FullMembers() {
		if c := p.condition(s, s.members[i], m); c == sound || c.ailing() {
			nodes = append(nodes, s.members[i])
		}
	}
	return slices.DeleteFunc(nodes, func(n *node) bool { return !n.inContact() })
}

// Discard has a node erase the copies that it keeps under an alarm, so that it
// can hold those shards again. Unless only is nil, it applies to that shard alone.
func (p *Planner) Discard(name cluster.NodeName, only *cluster.ShardID) (*Change, error) {
	p.sync()
	n := p.listed(name)
	if n == nil {
		return nil, fmt.Errorf("there is no node named %q", name)
	}
	shards := slices.DeleteFunc(p.alarmedShards(n), func(s *shard) bool { return only != nil && s.id != *only })
	switch {
	case len(shards) == 0 && only != nil:
		return nil, fmt.Errorf("node %q keeps no copy of shard %d under an alarm", name, *only)
	case len(shards) == 0:
		return nil, fmt.Errorf("node %q keeps no copy under an alarm", name)
	}
	for _, s := range shards {
		if len(p.fullCopies(s)) == 0 {
			return nil, fmt.Errorf("shard %d has no full copy on a node that is up, and may need the copy on node %q: wait until it takes writes", s.id, name)
		}
	}
	for _, s := range shards {
		s.unwantedAt = p.now
		p.edit(s, func(r *ShardRecord) {
			r.Alarms = slices.Clone(r.Alarms)
			r.Alarms[slices.IndexFunc(r.Alarms, func(a Alarm) bool { return a.Node == name })].Unwanted = true
		})
	}
	return p.change(), nil
}

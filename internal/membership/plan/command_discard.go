package plan

import (
	"fmt"
	"slices"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/membership/state"
)

// Discard has a node erase the copies that it keeps under an alarm, so that it
// can hold those shards again. The alarms for its files just end. Unless only is nil, it applies to that shard alone.
func (p *Planner) Discard(name cluster.NodeName, only *cluster.ShardID) (*state.Change, error) {
	p.sync()
	n := p.listed(name)
	if n == nil {
		return nil, fmt.Errorf("there is no node named %q", name)
	}
	shards := slices.DeleteFunc(p.alarmedShards(n), func(s *shard) bool { return only != nil && s.id != *only })
	switch {
	case len(shards) == 0 && only != nil && p.dismissForfeits(n, *only):
		return p.change(), nil
	case len(shards) == 0 && only != nil:
		return nil, fmt.Errorf("node %q keeps no copy of shard %d under an alarm", name, *only)
	case len(shards) == 0:
		return nil, fmt.Errorf("node %q keeps no copy under an alarm", name)
	}
	for _, s := range shards {
		if s.record.Alarmed(name) && len(p.fullCopies(s)) == 0 {
			return nil, fmt.Errorf("shard %d has no full copy on a node that is up, and may need the copy on node %q: wait until it takes writes", s.id, name)
		}
	}
	for _, s := range shards {
		if p.edit(s, func(r *state.ShardRecord) { dismissFiles(r, name) }); !s.record.Alarmed(name) {
			continue
		}
		s.unwantedAt = p.now
		a := *s.record.AlarmOf(name)
		a.Unwanted = true
		p.edit(s, func(r *state.ShardRecord) { r.RaiseAlarm(a) })
	}
	return p.change(), nil
}

// dismissForfeits ends that warning, and reports whether n is a member of a shard that had it.
func (p *Planner) dismissForfeits(n *node, id cluster.ShardID) bool {
	if int(id) >= len(p.shards) || indexOf(p.shards[id].record.Config.Members, n.Node) < 0 {
		return false
	}
	forfeits := p.shards[id].forfeits()
	for _, o := range forfeits {
		p.edit(p.shards[id], func(r *state.ShardRecord) { r.ForfeitsSeen = max(r.ForfeitsSeen, o.Since) })
	}
	return len(forfeits) > 0
}

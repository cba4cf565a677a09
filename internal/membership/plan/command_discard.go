package plan

import (
	"fmt"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// Discard has a node erase the copies that it keeps under an alarm, so that it
// can hold those shards again. The alarms for its files just end. Unless only is nil, it applies to that shard alone.
func (j *Commands) Discard(name cluster.NodeName, only *cluster.ShardID) (*state.Change, error) {
	j.sync()
	n := j.listed(name)
	if n == nil {
		return nil, fmt.Errorf("there is no node named %q", name)
	}
	shards := slices.DeleteFunc(j.keeper.alarmedShards(n), func(s *shard) bool { return only != nil && s.id != *only })
	switch {
	case len(shards) == 0 && only != nil && j.dismissForfeits(n, *only):
		return j.change(), nil
	case len(shards) == 0 && only != nil:
		return nil, fmt.Errorf("node %q keeps no copy of shard %d under an alarm", name, *only)
	case len(shards) == 0:
		return nil, fmt.Errorf("node %q keeps no copy under an alarm", name)
	}
	for _, s := range shards {
		if n.session == 0 && slices.Contains(s.record.Aside, name) {
			return nil, fmt.Errorf("node %q has not shown its files to this membership leader: start it, or declare its disk destroyed", name)
		}
		if s.record.Alarmed(name) && len(j.keeper.fullCopies(s)) == 0 {
			return nil, fmt.Errorf("shard %d has no full copy on a node that is up, and may need the copy on node %q: wait until it takes writes", s.id, name)
		}
	}
	for _, s := range shards {
		if j.edit(s, func(r *state.ShardRecord) { dismissFiles(r, n) }); !s.record.Alarmed(name) {
			continue
		}
		s.unwantedAt = j.now
		a := *s.record.AlarmOf(name)
		a.Unwanted = true
		j.edit(s, func(r *state.ShardRecord) { r.RaiseAlarm(a) })
	}
	return j.change(), nil
}

// dismissForfeits ends that warning in a shard of which n is a member, unless it keeps the rows. It reports whether there was one.
func (j *Commands) dismissForfeits(n *node, id cluster.ShardID) bool {
	s := j.shardWith(n, id)
	if s == nil || len(s.keptForfeits()) > 0 {
		return false
	}
	forfeits := s.forfeitsAfter(s.record.ForfeitsSeen)
	for _, o := range forfeits {
		j.edit(s, func(r *state.ShardRecord) { r.ForfeitsSeen = max(r.ForfeitsSeen, o.Since) })
	}
	return len(forfeits) > 0
}

// DiscardRows has all replicas of a shard erase the rows that they keep of forfeited ranges. The node is any of its members.
// No other command does that, so none that was meant for a node's own alarm can.
func (j *Commands) DiscardRows(name cluster.NodeName, id cluster.ShardID) (*state.Change, error) {
	j.sync()
	s := j.shardWith(j.listed(name), id)
	if s == nil || len(s.keptForfeits()) == 0 {
		return nil, fmt.Errorf("node %q keeps no rows of a range that shard %d has given up", name, id)
	}
	for _, o := range s.keptForfeits() {
		j.edit(s, func(r *state.ShardRecord) {
			r.ForfeitsSeen, r.Config.ForfeitsSeen = max(r.ForfeitsSeen, o.Since), max(r.Config.ForfeitsSeen, o.Since)
		})
	}
	return j.change(), nil
}

// shardWith returns nil unless n is a member of that shard.
func (j *Commands) shardWith(n *node, id cluster.ShardID) *shard {
	if int(id) >= len(j.shards) || !slices.Contains(j.shards[id].members, n) {
		return nil
	}
	return j.shards[id]
}

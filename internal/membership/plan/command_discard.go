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
	case len(shards) == 0 && j.dismissForfeits(n, only):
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

// dismissForfeits ends that warning in one shard, or else in all whose alarm for the rows names n. It reports whether n is a member of any such.
func (j *Commands) dismissForfeits(n *node, only *cluster.ShardID) (found bool) {
	for _, id := range n.shards {
		s := j.shards[id]
		if !slices.Contains(s.members, n) || only == nil && (!s.keepsForfeits() || s.standsForForfeits() != n) || only != nil && id != *only {
			continue
		}
		for _, o := range s.forfeits() {
			found = true
			j.edit(s, func(r *state.ShardRecord) { r.ForfeitsSeen = max(r.ForfeitsSeen, o.Since) })
		}
		j.keeper.releaseForfeits(s)
	}
	return found
}

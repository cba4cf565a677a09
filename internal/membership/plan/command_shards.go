package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// AddShards lets ranges move from now on, and adds shards that own nothing until there are at least so many. Every
// configuration has the count, so every node that has a copy stores it with its memo, and a rebuild finds it.
func (j *Commands) AddShards(count int) (*state.Change, error) {
	j.sync()
	count = max(count, len(j.shards))
	if !j.state.Placed() {
		return nil, cluster.ErrNotPlaced
	}
	switch absent := j.absentSinceRebuild(); {
	case count > cluster.MaxShards:
		return nil, fmt.Errorf("a cluster has at most %d shards, not %d", cluster.MaxShards, count)
	case j.state.Shard(0).Config.Count == count:
		return nil, nil
	case slices.ContainsFunc(j.shards, func(s *shard) bool { return s.access != cluster.Unrestricted }):
		return nil, errors.New("no shard is added to a cluster that is frozen, or that waits for a restore")
	case count > len(j.shards) && len(absent) > 0:
		return nil, fmt.Errorf("a node that has been away since the rebuild of the membership service may hold shards that no other knows of: "+
			"start %s, or use `catena destroyed` if the disk is gone", joinNames(absent))
	}
	change := &state.Change{Format: state.Format, Base: j.synced}
	var added state.ShardRecord
	if binding := j.state.Binding(); binding.Generation > 0 {
		// Nodes take no epoch of an earlier generation, and the versions that come to the shard have made the rebuilds' jumps.
		added.Config.Origin, added.Config.Era = binding.FirstEpoch(), added.Config.Era.Next(binding.FirstEpoch())
		// A node that was wrongly called destroyed may return with the writes of an earlier shard of this number.
		added.Rifts = state.Rifts{{Until: binding.FirstEpoch()}}
	}
	for id := range cluster.ShardID(count) {
		record := *cmp.Or(j.state.Shard(id), &added)
		record.Config.Shard, record.Config.Count = id, count
		change.Shards = append(change.Shards, &record)
	}
	return change, nil
}

// absentSinceRebuild lists the nodes that the operator named as stopped, until they register.
func (j *Commands) absentSinceRebuild() (names []cluster.NodeName) {
	for _, n := range j.ring {
		if r := j.state.Node(n.Node); r != nil && r.Run == 0 && !r.Destroyed && !r.Removed {
			names = append(names, n.Node)
		}
	}
	slices.Sort(names)
	return names
}

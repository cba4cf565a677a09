package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/membership/state"
)

// AddShards lets ranges move from now on, and adds shards that own nothing until there are at least so many. Every
// configuration has the count, so every node that has a copy stores it with its memo, and a rebuild finds it.
func (p *Planner) AddShards(count int) (*state.Change, error) {
	p.sync()
	count = max(count, len(p.shards))
	if !p.state.Placed() {
		return nil, cluster.ErrNotPlaced
	}
	switch absent := p.absentSinceRebuild(); {
	case count > cluster.MaxShards:
		return nil, fmt.Errorf("a cluster has at most %d shards, not %d", cluster.MaxShards, count)
	case p.state.Shard(0).Config.Count == count:
		return nil, nil
	case slices.ContainsFunc(p.shards, func(s *shard) bool { return s.access != cluster.Unrestricted }):
		return nil, errors.New("no shard is added to a cluster that is frozen, or that waits for a restore")
	case count > len(p.shards) && len(absent) > 0:
		return nil, fmt.Errorf("a node that has been away since the rebuild of the membership service may hold shards that no other knows of: "+
			"start %s, or use `catena destroyed` if the disk is gone", joinNames(absent))
	}
	change := &state.Change{Format: state.Format, Base: p.synced}
	var added state.ShardRecord
	if binding := p.state.Binding(); binding.Generation > 0 {
		// Nodes take no epoch of an earlier generation, and the versions that come to the shard have made the rebuilds' jumps.
		added.Config.Origin, added.Config.Era = binding.FirstEpoch(), added.Config.Era.Next(binding.FirstEpoch())
		// A node that was wrongly called destroyed may return with the writes of an earlier shard of this number.
		added.Rifts = state.Rifts{{Until: binding.FirstEpoch()}}
	}
	for id := range cluster.ShardID(count) {
		record := *cmp.Or(p.state.Shard(id), &added)
		record.Config.Shard, record.Config.Count = id, count
		change.Shards = append(change.Shards, &record)
	}
	return change, nil
}

// absentSinceRebuild lists the nodes that the operator named as stopped, until they register.
func (p *Planner) absentSinceRebuild() (names []cluster.NodeName) {
	for _, n := range p.ring {
		if r := p.state.Node(n.Node); r != nil && r.Run == 0 && !r.Destroyed && !r.Removed {
			names = append(names, n.Node)
		}
	}
	slices.Sort(names)
	return names
}

// LostRanges returns the hashes that no shard owns. It names none while a range may be between two owners, or a table is not certain.
func (p *Planner) LostRanges() []cluster.HashRange {
	var owned []cluster.Ownership
	var founded cluster.Hash
	for _, s := range p.shards {
		config := &s.record.Config
		known := config.Open && s.claim(s.members[0], config.Members[0].Peer).Epoch == config.Epoch
		if !known || config.Spell.Moving() || s.access == cluster.Surveying || s.access.LacksRestore() {
			return nil
		}
		table := config.Ranges
		if int(s.id) < p.settings.Shards {
			founding := cluster.Owners{Founders: p.settings.Shards}.At(founded)
			table, founded = cluster.Latest([]cluster.RangeTable{table, {founding}}), founding.Last+1
		}
		owned = append(owned, slices.DeleteFunc(slices.Clone(table), func(o cluster.Ownership) bool { return o.Shard != s.id })...)
	}
	lost, _ := cluster.Unowned(owned, cluster.AllHashes) // a range with two owners is not lost
	return lost
}

package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/record"
)

// CutAll takes a cut of all shards, in which each hash has exactly one owner.
func (c *Cluster) CutAll(ctx context.Context) (*Cut, error) { return c.CutAndKeep(ctx, "") }

// CutAndKeep is CutAll for a cut that all replicas keep under a name, unless that is empty.
func (c *Cluster) CutAndKeep(ctx context.Context, keep string) (*Cut, error) {
	return c.cutOwners(ctx, cluster.AllHashes, keep, func(*Cut) []cluster.ShardID { return c.AllShards() })
}

// CutPartition takes a cut of the shard that owns a partition. If the partition has a hold, only the homes know what it has, so all shards are cut.
func (c *Cluster) CutPartition(ctx context.Context, partition string) (*Cut, error) {
	cut, err := c.CutOwner(ctx, partition)
	if err != nil || !record.IsHeld(cut.Parts[0].pending, []byte(partition)) {
		return cut, err
	}
	cut.Close()
	return c.CutAll(ctx)
}

// CutOwner takes a cut of the shard that owns the partition at that instant.
func (c *Cluster) CutOwner(ctx context.Context, partition string) (*Cut, error) {
	h := cluster.HashOf(partition)
	return c.cutOwners(ctx, h.Alone(), "", func(last *Cut) []cluster.ShardID {
		if last != nil {
			if next := c.OwnersIn(last.Parts[0]).Locate(h); slices.Contains(c.AllShards(), next) {
				return []cluster.ShardID{next}
			}
		}
		return []cluster.ShardID{c.Owners().Locate(h)}
	})
}

// cutOwners takes cuts until one has an owner for all of a range. choose is given the last that had not, or nil.
func (c *Cluster) cutOwners(ctx context.Context, wanted cluster.HashRange, keep string, choose func(last *Cut) []cluster.ShardID) (*Cut, error) {
	var cut *Cut
	var failed error
	unowned := c.Persist(ctx, func() error {
		// Cut has had patience of its own.
		if cut, failed = c.cut(ctx, choose(cut), keep); failed != nil {
			return nil
		}
		err := c.checkOwners(cut, wanted)
		if err != nil {
			cut.Close()
		}
		return err
	})
	if err := cmp.Or(failed, unowned); err != nil {
		return nil, err
	}
	return cut, nil
}

func (c *Cluster) checkOwners(cut *Cut, wanted cluster.HashRange) error {
	var owned []cluster.Ownership
	for _, p := range cut.Parts {
		for _, r := range c.OwnersIn(p).RangesOf(p.Shard, wanted) {
			owned = append(owned, cluster.Ownership{HashRange: r, Shard: p.Shard})
		}
	}
	gaps, err := cluster.Unowned(owned, wanted)
	if err == nil && len(gaps) > 0 {
		return fmt.Errorf("no shard owns the hashes %v", gaps[0])
	}
	return err
}

// Owners is the hint of the newest status.
func (c *Cluster) Owners() cluster.Owners { return c.Newest().Owners() }

// OwnersIn returns the owners of the ranges as a part's shard knew them at the cut.
func (c *Cluster) OwnersIn(p *Part) cluster.Owners {
	return cluster.Owners{Founders: c.Settings.Shards, Moved: p.Ranges}
}

// Owns reports whether a part's shard had a partition at the cut.
func (c *Cluster) Owns(p *Part, partition string) bool {
	return c.OwnersIn(p).Locate(cluster.HashOf(partition)) == p.Shard
}

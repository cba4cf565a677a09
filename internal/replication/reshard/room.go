package reshard

import (
	"context"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/admin/partitions"
	"example.com/catena/internal/base/protocol/cluster"
)

// replicaMemory is the least of a node's budget that a replica needs under load.
const replicaMemory = (128 << 20) / 100

// checkMemory returns an error if an even share of so many shards is too much for a node. No shard could be removed again.
func checkMemory(view *admin.Overview, shards int) error {
	if shards <= len(view.Status.Shards) {
		return nil
	}
	homes := slices.DeleteFunc(slices.Clone(view.Status.Nodes), func(n admin.Node) bool { return n.Draining })
	for i := range homes {
		name, share := homes[i].Name, min(shards, (shards*view.Status.Settings.Replicas+len(homes)-1)/len(homes))
		if a := view.Activity[name]; a != nil && a.Memory > 0 && uint64(share) > a.Memory/replicaMemory {
			return fmt.Errorf("with %d shards a node would have about %d replicas, and the --memory of %s, %v, is enough for %d; ask for fewer, or add nodes or memory",
				shards, share, name, humanize.IBytes(a.Memory), a.Memory/replicaMemory)
		}
	}
	return nil
}

// checkRoom returns an error if a copy of so many bytes would fill a disk of a shard.
func checkRoom(view *admin.Overview, shard cluster.ShardID, bytes int64) error {
	for _, m := range view.Status.Shards[shard].Members {
		for i := range view.Status.Nodes {
			if n := &view.Status.Nodes[i]; n.Name == m.Node && n.Disk.Size > 0 && bytes > int64(n.Disk.Room) {
				return fmt.Errorf("shard %d would be given about %v, and node %s has room for %v; add space or a node", shard, humanize.IBytes(uint64(bytes)), n.Name, humanize.IBytes(n.Disk.Room))
			}
		}
	}
	return nil
}

// checkFit spares the disks a copy that the target would give up. It weighs partitions only where room is scarce, and only once.
func (c *Command) checkFit(ctx context.Context, view *admin.Overview, m Move) error {
	size := sizeOf(view, &view.Status.Shards[m.From])
	if checkRoom(view, m.To, size) == nil {
		return nil
	}
	c.weighing.Lock()
	defer c.weighing.Unlock()
	if c.largest == nil {
		// A shard that cannot be weighed counts as evenly filled.
		c.largest, _ = partitions.Cluster{Status: view.Status, Operator: c.Operator}.List(ctx, partitions.Query{Most: weighed, Largest: true})
	}
	return checkRoom(view, m.To, estimate(m, view.Status.Owners(), size, c.largest))
}

// estimate returns the part of its source's size that a move takes. What the largest partitions leave is spread evenly over the hashes.
func estimate(m Move, owners cluster.Owners, size int64, largest []partitions.Partition) int64 {
	var listed, moving float64
	for _, p := range largest {
		if h := cluster.HashOfBytes(p.Partition); owners.Locate(h) == m.From {
			if listed += float64(p.Bytes); m.Has(h) {
				moving += float64(p.Bytes)
			}
		}
	}
	// Partitions are weighed before compression.
	whole := max(float64(size), listed, 1)
	share := width(owners.RangesOf(m.From, m.HashRange)...) / max(width(owners.RangesOf(m.From, cluster.AllHashes)...), 1)
	return int64((moving + (whole-listed)*share) / whole * float64(size))
}

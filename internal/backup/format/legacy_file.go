package format

import (
	"fmt"

	"example.com/catena/internal/base/protocol/cluster"
)

// shardFile names the one file of a shard, in a backup from before PiecedFormat.
func shardFile(shard cluster.ShardID) string { return fmt.Sprintf("shard-%05d.zst", shard) }

package node

import (
	"context"
	"errors"

	"example.com/catena/internal/admin/partitions"
	"example.com/catena/internal/base/protocol/cluster"
)

func (n *node) weigh(ctx context.Context, shard cluster.ShardID, named [][]byte, most int) ([]partitions.Size, error) {
	db := n.replicas.Store(shard)
	if db == nil {
		return nil, errors.New("it has no database of that shard")
	}
	return db.Weigh(ctx, named, most)
}

package backup

import (
	"context"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/storage/store"
)

// PostLockStep makes one attempt.
func (c *Cluster) PostLockStep(ctx context.Context, partition string, step *store.LockStep) error {
	client := c.network.HTTPClient()
	defer client.CloseIdleConnections()
	step.Partition = []byte(partition)
	return c.post(ctx, client, c.owners().Locate(cluster.HashOf(partition)), store.EncodeStep(step, time.Now()), new(restoreAnswer))
}

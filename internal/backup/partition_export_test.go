package backup

import (
	"context"

	"example.com/catena/internal/storage/store"
)

// PostLockStep makes one attempt.
func (c *Cluster) PostLockStep(ctx context.Context, partition string, step *store.LockStep) error {
	d := c.doorOf(partition)
	defer d.http.CloseIdleConnections()
	return d.postTo(ctx, d.shard(), d.encode(step, 0))
}

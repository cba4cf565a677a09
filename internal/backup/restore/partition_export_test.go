package restore

import (
	"context"
	"time"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/record"
)

// PostLockStep makes one attempt.
func PostLockStep(ctx context.Context, c *control.Cluster, partition string, step *record.LockStep) error {
	client := c.Network.HTTPClient()
	defer client.CloseIdleConnections()
	step.Partition = []byte(partition)
	return c.Post(ctx, client, c.Owners().Locate(cluster.HashOf(partition)), record.EncodeStep(step, time.Now()), new(protocol.RestoreAnswer))
}

package node

import (
	"context"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/replication/reshard"
)

// splitLargeShards is the job of whichever node heads shard 0. It goes through the node's own port, as an operator would.
func (n *node) splitLargeShards(ctx context.Context) {
	if n.SplitAt == 0 {
		return
	}
	operator := admin.NewRelay(&n.Network, []string{n.Advertise}, n.clusterID())
	defer operator.Close()
	inCharge := func() bool { return n.replicas.CheckHead(0) == nil }
	(&reshard.Splitter{Operator: operator, Limit: int64(n.SplitAt), InCharge: inCharge, Logger: n.logger}).Run(ctx)
}

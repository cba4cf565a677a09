package node

import (
	"context"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/replication/reshard"
)

// watchOldClients is the job of every node, since any may come to be in charge of splits.
func (n *node) watchOldClients(ctx context.Context) {
	for failing := false; sleep.For(ctx, time.Second); {
		err := n.oldClients.Note(len(n.replicas.OldClients()) > 0, time.Now())
		if err != nil && !failing {
			n.logger.Warn("the note of a client that cannot follow a split was not updated", "error", err)
		}
		failing = err != nil
	}
}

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

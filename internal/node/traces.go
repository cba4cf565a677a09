package node

import (
	"context"

	"example.com/catena/internal/dispatch"
	"example.com/catena/internal/replication/traces"
)

// checkRecoveredShards goes through the node's own port, as an operator would.
func (n *node) checkRecoveredShards(ctx context.Context) {
	client := dispatch.Options{Seeds: []string{n.Advertise}, Network: clocked{&n.Network, n.agent}}
	(&traces.Checker{Replicas: n.replicas, Client: client, Map: n.newestMap, Logger: n.logger}).Run(ctx)
}

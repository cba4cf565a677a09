package node

import (
	"context"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
)

const callsEvery = 2 * time.Second

// reportCalls tells the membership service how busy each replica is, for the placement.
func (n *node) reportCalls(ctx context.Context) {
	for sleep.For(ctx, callsEvery) {
		calls := map[cluster.ShardID]cluster.Calls{}
		for _, r := range n.replicas.Readings() {
			if c := (cluster.Calls{Writes: int64(r.Writes), Reads: int64(r.Reads)}); c != (cluster.Calls{}) {
				calls[r.Shard] = c
			}
		}
		n.agent.ReportCalls(calls)
	}
}

package reshard

import (
	"context"
	"slices"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
)

// reportsWithin is how long the membership service may take to record what the heads have done.
const reportsWithin = 10 * time.Second

// awaitStatus lets the status catch up with the heads, since the operator's next command goes by it.
// The moves stand without that, so it waits for no service that is away.
func (c *Command) awaitStatus(ctx context.Context, layout Layout) {
	ctx, cancel := context.WithTimeout(ctx, reportsWithin)
	defer cancel()
	for pause := soonestPoll; ; pause = min(2*pause, latestPoll) {
		if status, err := c.Operator.Status(ctx); err != nil || !status.Current || status.Rebuild != nil || shows(status, layout) || !sleep.For(ctx, pause) {
			return
		}
	}
}

func shows(status *admin.Status, layout Layout) bool {
	shown, owners := make(Layout, len(status.Shards)), status.Owners()
	for i := range status.Shards {
		if status.Shards[i].Moving {
			return false
		}
		for _, r := range owners.RangesOf(cluster.ShardID(i), cluster.AllHashes) {
			shown.add(cluster.ShardID(i), r)
		}
	}
	return slices.EqualFunc(shown, layout, slices.Equal)
}

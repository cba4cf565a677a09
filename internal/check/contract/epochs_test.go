package contract

import (
	"context"
	"slices"
	"testing"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
)

// epochs are those of a cluster's shards at one time.
//
// The clusters have the default time-outs, so a busy test machine can change a chain at any time. A call that is then sent
// again may come back as a replay, or as unknown if its answer is one that is not recorded. Nothing else excuses either.
type epochs struct {
	of *testcluster.Cluster
	// open is nil if a shard was between two.
	open []cluster.Epoch
}

func epochsOf(ctx context.Context, c *testcluster.Cluster) (epochs, error) {
	status, err := c.Wait(ctx, func(*admin.Status) error { return nil })
	if err != nil || !status.Ready {
		return epochs{of: c}, err
	}
	e := epochs{of: c}
	for _, shard := range status.Shards {
		e.open = append(e.open, shard.Epoch)
	}
	return e, nil
}

// lasted reports whether no chain can have changed since.
func (e epochs) lasted(ctx context.Context) bool {
	now, err := epochsOf(ctx, e.of)
	return err != nil || e.open != nil && slices.Equal(e.open, now.open)
}

// replayCheck returns a function that reports whether a result of a later call on the shared cluster rightly is or is not a replay.
func replayCheck(t *testing.T) func(got, want bool) bool {
	t.Helper()
	before, err := epochsOf(t.Context(), shared)
	if err != nil {
		t.Fatal(err)
	}
	return func(got, want bool) bool { return got == want || got && !before.lasted(t.Context()) }
}

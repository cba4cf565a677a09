//go:build !race

package budget

import (
	"context"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/cli/launch"
)

// With no spare node and no membership service, one paused node stops every chain.
func TestSavesToManyChainsThatHaveStoppedFitTheBudget(t *testing.T) {
	const shards = 96
	r := start(t, usual, launch.Settings{Nodes: 3, Shards: shards})
	save := func(ctx context.Context, shard int, value []byte) error {
		i := 0
		for cluster.ShardOf(key(i), shards) != cluster.ShardID(shard) {
			i++
		}
		_, err := r.client.Commit(ctx, catena.NewTxn(key(i)).Put("save", value))
		return err
	}
	r.each(shards, 8, func(shard int) error { return save(t.Context(), shard, nil) })
	paused := append(r.Members(), r.Nodes()[2])
	for _, p := range paused {
		p.Pause()
	}
	// A head takes half a second to count as stuck, so this is time for each to get a save.
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	value := text(catena.MaxValueSize)
	r.each(shards, shards, func(shard int) error {
		// The saves are only the load, and none can be applied.
		_ = save(ctx, shard, value)
		return nil
	})
	for _, p := range paused {
		p.Resume()
	}
	r.each(8, 8, func(shard int) error { return save(t.Context(), shard, value) })
}

package backup

import (
	"context"
	"net/http"
	"sync/atomic"

	"example.com/catena/internal/base/cluster"
)

// Loaded counts the records that an unfinished restore has stored.
func (c *Cluster) Loaded(ctx context.Context) (int64, error) {
	var records atomic.Int64
	err := c.eachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
		var origin restoreAnswer
		err := c.post(ctx, client, shard, nil, &origin)
		for _, count := range origin.Loaded {
			records.Add(int64(count))
		}
		return err
	})
	return records.Load(), err
}

// Request sends a scan's request as it is, and returns the head's refusal.
func (p *Part) Request(request string) error {
	if err := p.stream.send(kindScan, []byte(request)); err != nil {
		return err
	}
	_, _, err := p.stream.receive()
	return err
}

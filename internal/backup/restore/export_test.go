package restore

import (
	"context"
	"net/http"
	"sync/atomic"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/base/protocol/cluster"
)

// Loaded counts the records that an unfinished restore has stored.
func Loaded(ctx context.Context, c *control.Cluster) (int64, error) {
	var records atomic.Int64
	err := c.EachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
		var origin protocol.RestoreAnswer
		err := c.Post(ctx, client, shard, nil, &origin)
		for _, count := range origin.Loaded {
			records.Add(int64(count))
		}
		return err
	})
	return records.Load(), err
}

// Request sends a scan's request as it is, and returns the head's refusal.
func Request(p *control.Part, request string) error {
	if err := p.Conn.Send(protocol.KindScan, []byte(request)); err != nil {
		return err
	}
	_, _, err := p.Conn.Receive()
	return err
}

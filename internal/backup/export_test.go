package backup

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/cluster"
)

// Pause takes only the first half of a cut, and returns the second.
func (c *Cluster) Pause(ctx context.Context, limit time.Duration) (finish func() error, _ error) {
	cut := &Cut{Parts: make([]*Part, c.Settings.Shards)}
	ask := func(k kind) error {
		return cut.askAll(ctx, k, nil, time.Minute, func(*Part, []byte) error { return nil })
	}
	if err := c.persist(ctx, func() error { return c.dial(ctx, cut, c.AllShards(), limit) }); err != nil {
		return nil, err
	}
	return func() error {
		defer cut.Close()
		return ask(kindCut)
	}, ask(kindPause)
}

type slowConn struct {
	net.Conn
	delay time.Duration
}

func (c slowConn) Write(p []byte) (int, error) {
	time.Sleep(c.delay)
	return c.Conn.Write(p)
}

// SlowCut is Cut over links whose delays are a step apart, the shortest to a middle shard.
// On loopback, all heads hear of a cut sooner than a client can write twice.
func (c *Cluster) SlowCut(ctx context.Context, step time.Duration) (cut *Cut, _ error) {
	err := c.persist(ctx, func() error {
		cut = &Cut{Parts: make([]*Part, c.Settings.Shards)}
		err := c.dial(ctx, cut, c.AllShards(), time.Hour)
		if err == nil {
			for i, p := range cut.Parts {
				p.stream.Conn = slowConn{p.stream.Conn, time.Duration((i+len(cut.Parts)/2)%len(cut.Parts)) * step}
			}
			err = cut.take(ctx)
		}
		if err != nil {
			cut.Close()
		}
		return err
	})
	return cut, err
}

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

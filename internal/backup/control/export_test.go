package control

import (
	"context"
	"encoding/json"
	"net"
	"time"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/protocol"
)

// Pause takes only the first half of a cut, and returns the second.
func (c *Cluster) Pause(ctx context.Context) (finish func() error, _ error) {
	var cut *Cut
	ask := func(k protocol.Kind, request []byte) error {
		return cut.askAll(ctx, k, request, time.Minute, func(*Part, []byte) error { return nil })
	}
	err := c.Persist(ctx, func() error {
		cut = &Cut{Parts: make([]*Part, c.Settings.Shards)}
		err := c.dial(ctx, cut, c.AllShards(), time.Hour)
		if err == nil {
			err = ask(protocol.KindPause, nil)
		}
		if err != nil {
			cut.Close()
		}
		return err
	})
	return func() error {
		defer cut.Close()
		request, _ := json.Marshal(protocol.Speaks{Format: format.BlockFormat}) // it holds only a number
		return ask(protocol.KindCut, request)
	}, err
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
	err := c.Persist(ctx, func() error {
		cut = &Cut{Parts: make([]*Part, c.Settings.Shards)}
		err := c.dial(ctx, cut, c.AllShards(), time.Hour)
		if err == nil {
			for i, p := range cut.Parts {
				p.Conn.Conn = slowConn{p.Conn.Conn, time.Duration((i+len(cut.Parts)/2)%len(cut.Parts)) * step}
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

package mesh

import (
	"context"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
)

// Knock finds out whether a run is at an address, by opening a link to it. The machine
// has connectLimit to take the connection, and the process until ctx ends to answer.
func Knock(ctx context.Context, network *transport.Network, address string, run cluster.RunID, connectLimit time.Duration) cluster.Presence {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connecting := time.AfterFunc(connectLimit, cancel)
	defer connecting.Stop()
	var connected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{ConnectDone: func(network, _ string, err error) {
		if network == "tcp" && err == nil && connecting.Stop() {
			connected.Store(true)
		}
	}})
	conn, err := network.Dial(ctx, address, Path+"?run=0&to="+formatRun(run), nil)
	switch {
	case err == nil:
		_ = conn.Close()
		return cluster.Answering
	case connected.Load() && ctx.Err() != nil:
		return cluster.Hanging
	case isRefusal(err):
		return cluster.Ended
	}
	return cluster.OutOfReach
}

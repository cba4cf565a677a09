package dispatch

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"time"

	"example.com/catena/internal/base/net/datagram"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/wire"
)

const (
	// A machine has reachTimeout to take a connection, and its node then about greetTimeout to answer. A
	// caller that gave up in a crowd would only waste the work that both have done, and join the crowd again.
	reachTimeout = 2 * time.Second
	greetTimeout = 10 * time.Second

	// The pause between two attempts doubles from minRedial. It ends at maxRedial,
	// or at maxRedialIfFull for a node that has no place, since that pays a handshake for saying so.
	minRedial       = 5 * time.Millisecond
	maxRedial       = 200 * time.Millisecond
	maxRedialIfFull = 4 * time.Second
)

// scattered returns between half of a time and all of it, so that clients that began together do not stay so.
func scattered(d time.Duration) time.Duration { return d - rand.N(d/2) }

// attempt bounds a dial or a request. It calls reached if that makes a new connection.
func attempt(life context.Context, reached func()) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(life)
	limit := time.AfterFunc(reachTimeout, func() { cancel(context.DeadlineExceeded) })
	trace := &httptrace.ClientTrace{ConnectDone: func(_, _ string, err error) {
		if err == nil && limit.Stop() {
			limit.Reset(scattered(greetTimeout))
			reached()
		}
	}}
	return httptrace.WithClientTrace(ctx, trace), func() {
		limit.Stop()
		cancel(nil)
	}
}

func (n *link) dial() (net.Conn, error) {
	// A node that has fallen silent on an earlier connection is more likely frozen than crowded.
	ctx, cancel := attempt(n.life, func() { n.inLine.CompareAndSwap(false, n.heardAt.Load() == 0) })
	defer cancel()
	header := n.header()
	if n.offersDatagrams() {
		datagram.Offer(header)
	}
	conn, err := n.owner.options.Network.Dial(ctx, n.address, wire.ClientPath, header)
	if n.inLine.Store(isFull(err)); err != nil && ctx.Err() != nil {
		err = fmt.Errorf("connect to %s: %w", n.address, context.Cause(ctx))
	}
	return conn, err
}

func (n *link) header() http.Header {
	header := wire.WithLevel(http.Header{transport.ClusterHeader: {string(n.owner.routes.Load().chart.Cluster)}})
	if n.class == smallWrites {
		wire.AskForShortAnswers(header)
	}
	return header
}

func isFull(err error) bool { return transport.StatusOf(err) == http.StatusServiceUnavailable }

// nextRedial returns the pause after an attempt that has ended with err, given the one before.
func nextRedial(last time.Duration, err error) time.Duration {
	most := maxRedial
	if isFull(err) {
		last, most = max(last, maxRedial), maxRedialIfFull
	}
	return min(max(2*last, minRedial), most)
}

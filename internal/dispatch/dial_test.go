package dispatch

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/sleep"
)

// crowded is a bubble whose node has a door.
type crowded struct {
	*bubble
	door  func(context.Context) error
	dials atomic.Int64
}

func (c *crowded) Dial(ctx context.Context, address, path string, header http.Header) (net.Conn, error) {
	c.dials.Add(1)
	if err := c.door(ctx); err != nil {
		return nil, err
	}
	return c.bubble.Dial(ctx, address, path, header)
}

func TestAClientAddsLittleToACrowdButSoonRetriesAMachineThatIsDown(t *testing.T) {
	const wait, anyNumber = 20 * time.Second, 1 << 20
	for name, c := range map[string]struct {
		door                             func(context.Context) error
		leastDials, mostDials, mostPolls int64
	}{
		"slow to greet": {func(ctx context.Context) error {
			httptrace.ContextClientTrace(ctx).ConnectDone("tcp", "", nil)
			sleep.For(ctx, 4*time.Second)
			return ctx.Err()
		}, 1, 1, 6},
		"full":     {func(context.Context) error { return &transport.StatusError{Code: http.StatusServiceUnavailable} }, 5, 13, 16},
		"silent":   {func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }, 9, 11, anyNumber},
		"refusing": {func(context.Context) error { return net.ErrClosed }, int64(wait / maxRedial), anyNumber, anyNumber},
	} {
		synctest.Test(t, func(t *testing.T) {
			node := &crowded{bubble: &bubble{t: t}, door: c.door}
			node.Dispatcher = New(Options{Cluster: "c", Timeout: wait, Network: node})
			defer node.Close()
			if err := node.learn(&bubbleMap); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
			_, _ = node.call(t.Context(), "r", true)
			if dials, polls := node.dials.Load(), node.polls.Load(); dials < c.leastDials || dials > c.mostDials || polls > c.mostPolls {
				t.Errorf("a node that is %s got %d dials and %d polls", name, dials, polls)
			}
		})
	}
}

func TestPollsUseAnOpenLinkWhileThatServes(t *testing.T) {
	withConnsByHand(t, func(h *byHand) {
		newer := bubbleMap
		newer.Version = 2
		h.must(h.learn(&newer))
		var conn net.Conn
		tag := h.begin(&conn, make(chan error, 1))
		synctest.Wait()
		frames, fetched := transport.NewFrameReader(conn), h.polls.Load()
		expectQuestion := func(since byte) {
			if shard, body, err := frames.Next(); err != nil || shard != wire.MapShard || body[0] != since {
				t.Fatalf("the node got %v for shard %d, %v", body, shard, err)
			}
		}
		answer := func(changes []byte) {
			_, err := conn.Write(frameOf(wire.MapTag, changes))
			h.must(err)
			synctest.Wait()
		}
		expectQuestion(2)
		newer.Version++
		changes, err := json.Marshal(newer)
		h.must(err)
		answer(changes)
		if expectQuestion(3); h.polls.Load() != fetched {
			t.Fatal("the client polled by HTTP as well")
		}
		if answer(nil); h.polls.Load() != fetched+1 {
			t.Fatal("the client did not fetch changes that were too large for the link")
		}
		expectQuestion(3)
		// With no call left, nothing replaces the silent connection.
		_, err = conn.Write(frameOf(tag, applied))
		h.must(err)
		if time.Sleep(reachTimeout + time.Nanosecond); h.poller.informantAt("n:1") != nil {
			t.Fatal("the client would ask again on a connection that did not answer")
		}
	})
}

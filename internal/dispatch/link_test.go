package dispatch

import (
	"context"
	"errors"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/wire"
)

// byHand is a bubble whose connections the test serves, and whose client reserves memory as a gateway's does.
type byHand struct {
	*bubble
	memory *ledger.Ledger
	conns  chan net.Conn
}

func (h *byHand) Account() *ledger.Account { return &h.memory.Forwarded }

func (h *byHand) Dial(context.Context, string, string, http.Header) (net.Conn, error) {
	near, far := net.Pipe()
	h.conns <- far
	return near, nil
}

func withConnsByHand(t *testing.T, test func(*byHand)) {
	synctest.Test(t, func(t *testing.T) {
		h := &byHand{&bubble{t: t}, ledger.New(wire.Large), make(chan net.Conn, 100)}
		h.Dispatcher = New(Options{Cluster: "c", Timeout: 10 * time.Second, Network: h})
		defer h.Close()
		if err := h.learn(&bubbleMap); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		test(h)
	})
}

func (h *byHand) must(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

func frameOf(tag wire.Tag, reply []byte) []byte {
	frame := wire.AppendAnswer(transport.BeginFrame(nil, 0), tag, reply)
	transport.EndFrame(frame)
	return frame
}

// begin starts a call, and returns its tag once the node has it.
func (h *byHand) begin(conn *net.Conn, ended chan<- error) wire.Tag {
	go func() {
		_, err := h.call(context.Background(), "r", false)
		ended <- err
	}()
	if *conn == nil {
		*conn = <-h.conns
	}
	for frames := transport.NewFrameReader(*conn); ; {
		shard, body, err := frames.Next()
		if h.must(err); shard != wire.MapShard {
			tag, _, _ := wire.DecodeCall(new(wire.NewDecoder(body)))
			return tag
		}
	}
}

func TestAnAnswerBeforeOneThatWaitsForMemoryEndsItsCall(t *testing.T) {
	withConnsByHand(t, func(h *byHand) {
		var conn net.Conn
		large := append(applied[:len(applied):len(applied)], make([]byte, 3*wire.Large)...)
		// As answers come the client reads further ahead, and soon has both frames at once.
		for range 20 {
			// The client gives the last frame's memory back only after its call has ended.
			synctest.Wait()
			others := h.Account().Lease()
			if !others.Reserve(100 * wire.Large) {
				t.Fatal("the client still holds memory")
			}
			first, second := make(chan error, 1), make(chan error, 1)
			small := frameOf(h.begin(&conn, first), applied)
			both := append(small, frameOf(h.begin(&conn, second), large)...)
			go func() { _, _ = conn.Write(both) }()
			if time.Sleep(2 * silenceLimit); len(first) == 0 || len(second) > 0 {
				t.Fatalf("the first call has ended: %v, and the second: %v", len(first) > 0, len(second) > 0)
			}
			others.Release()
			h.must(errors.Join(<-first, <-second))
		}
		if len(h.conns) > 0 {
			t.Fatal("the client took its own wait for the node's silence")
		}
	})
}

func TestAnIdleClientFollowsItsClusterToOtherNodes(t *testing.T) {
	withConnsByHand(t, func(h *byHand) {
		var conn net.Conn
		ended := make(chan error)
		frame := frameOf(h.begin(&conn, ended), applied)
		_, _ = conn.Write(frame)
		h.must(<-ended)
		// The node closes an idle connection, and would have no way left to tell the client anything.
		_ = conn.Close()
		if time.Sleep(time.Hour); len(h.conns) != 1 {
			t.Fatalf("the client has opened %d connections", len(h.conns))
		}
		conn = <-h.conns
		h.changes.Add(1)
		_, _ = conn.Write(frameOf(wire.NodesTag, []byte{2}))
		if time.Sleep(time.Minute); h.routes.Load().chart.Version != 2 {
			t.Fatal("the client has not fetched the map")
		}
		polls := h.polls.Load()
		if time.Sleep(24 * time.Hour); h.polls.Load() != polls {
			t.Fatal("the client goes on polling")
		}
	})
}

func TestAConnectionIsReplacedForSilenceAloneHoweverMuchItWasSent(t *testing.T) {
	withConnsByHand(t, func(h *byHand) {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		go func() { _, _ = h.call(ctx, string(make([]byte, wire.MaxMessage)), true) }()
		conn := <-h.conns
		for range 20 {
			time.Sleep(silenceLimit / 2)
			_, err := conn.Write(frameOf(wire.NodesTag, []byte{1}))
			h.must(err)
		}
		_ = conn.Close()
		<-h.conns
		if time.Sleep(silenceLimit + maxRedial + 2*worryAfter); len(h.conns) == 0 {
			t.Fatal("the client still waits on the silent connection")
		}
	})
}

// The node was heard after the write began, and the call ends before the silence has lasted. Later calls are never sent.
func TestASilentConnectionIsReplacedWhileAWriteToItIsBlocked(t *testing.T) {
	withConnsByHand(t, func(h *byHand) {
		call := func() {
			ctx, cancel := context.WithTimeout(context.Background(), silenceLimit/2)
			defer cancel()
			_, _ = h.call(ctx, "r", true)
		}
		go call()
		conn := <-h.conns
		synctest.Wait()
		_, err := conn.Write(frameOf(wire.NodesTag, []byte{1}))
		h.must(err)
		for range 4 {
			call()
		}
		if len(h.conns) == 0 {
			t.Fatal("the client still waits on the silent connection")
		}
	})
}

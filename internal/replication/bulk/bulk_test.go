package bulk

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/check/testport"
	"example.com/catena/internal/storage/store"
)

var someEntries = []cluster.Entry{
	{Position: cluster.Position{Epoch: 1, Seq: 7}, Payload: []byte("seven")},
	{Position: cluster.Position{Epoch: 300, Seq: 8}},
	{Position: cluster.Position{Epoch: 300, Seq: 9}, Payload: bytes.Repeat([]byte{9}, 200)},
}

func sameEntries(a, b []cluster.Entry) bool {
	return slices.EqualFunc(a, b, func(a, b cluster.Entry) bool { return a.Position == b.Position && bytes.Equal(a.Payload, b.Payload) })
}

func FuzzDecodeEntries(f *testing.F) {
	whole := Batch{someEntries, 300}.encode(true)
	f.Add(whole)
	f.Add(whole[:len(whole)-1])
	f.Fuzz(func(t *testing.T, b []byte) {
		batch, err := decodeBatch(b, true)
		if err != nil && batch.Entries != nil {
			t.Fatal("got entries with an error")
		}
		if again, err := decodeBatch(batch.encode(true), true); err != nil || again.CopySize != batch.CopySize || !sameEntries(again.Entries, batch.Entries) {
			t.Fatalf("%v became %v (%v)", batch, again, err)
		}
	})
}

var source = cluster.Peer{Node: "source"}

// clientOf returns a client for which handler is the source.
func clientOf(t *testing.T, handler http.Handler) *Client {
	return clientOver(t, handler, func(l net.Listener) net.Listener { return l })
}

func clientOver(t *testing.T, handler http.Handler, link func(net.Listener) net.Listener) *Client {
	server := testport.Server(t, handler)
	server.Listener = link(server.Listener)
	server.Start()
	m := &cluster.Map{Nodes: map[cluster.NodeName]cluster.Node{source.Node: {Address: server.Listener.Addr().String()}}}
	return NewClient("self", nil, new(transport.Network), func() *cluster.Map { return m }, func() release.Levels { return release.Levels{} })
}

// A joiner takes an empty answer as a reason for a snapshot, so a failure must not look like one.
func TestLackingDiffersFromFailing(t *testing.T) {
	mux := http.NewServeMux()
	disk := func() *cluster.Disk { return &cluster.Disk{Shards: map[cluster.ShardID]int64{3: 500}} }
	NewServer(func(shard cluster.ShardID, span cluster.Span) ([]cluster.Entry, error) {
		switch {
		case shard != 3:
			return nil, errors.New("broken")
		case span != cluster.Span{First: 7, Last: 9}:
			return nil, nil
		}
		return someEntries, nil
	}, func(cluster.ShardID) *store.Shard { return nil }, disk, ledger.New(1<<20), 1<<30).Routes(mux)
	c := clientOf(t, mux)

	if got, err := c.Entries(t.Context(), source, 3, cluster.Span{First: 7, Last: 9}); err != nil || !sameEntries(got.Entries, someEntries) || got.CopySize != 500 {
		t.Errorf("got %v and %v", got, err)
	}
	if got, err := c.Entries(t.Context(), source, 3, cluster.Span{First: 1, Last: 9}); err != nil || len(got.Entries) > 0 {
		t.Errorf("got %v and %v for entries that the source lacks", got, err)
	}
	if _, err := c.Entries(t.Context(), source, 4, cluster.Span{First: 7, Last: 9}); err == nil {
		t.Error("a failed read gave no error")
	}
	if _, _, err := c.Snapshot(t.Context(), source, 3, 1); err == nil {
		t.Error("a source with no copy gave a snapshot")
	}
}

func TestASourceThatGoesSilentIsGivenUp(t *testing.T) {
	c := clientOf(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/midway" {
			_ = http.NewResponseController(w).Flush()
		}
		<-r.Context().Done()
	}))
	for _, path := range []string{"/at-once", "/midway"} {
		stream, err := c.Request(t.Context(), http.MethodGet, source.Node, path, 50*time.Millisecond)
		if err == nil {
			_, err = stream.Read(make([]byte, 1))
			_ = stream.Close()
		}
		if err == nil || !strings.Contains(err.Error(), "silent") {
			t.Errorf("%s: got %v", path, err)
		}
	}
}

func TestASourceThatOnlyTricklesIsGivenUp(t *testing.T) {
	t.Parallel()
	c := clientOf(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for sleep.For(r.Context(), entriesPatience/20) {
			_, _ = w.Write([]byte{0})
			_ = http.NewResponseController(w).Flush()
		}
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 2*entriesPatience)
	defer cancel()
	if _, err := c.Entries(ctx, source, 3, cluster.Span{First: 7, Last: 9}); err == nil {
		t.Fatal("an answer without an end gave no error")
	}
	if ctx.Err() != nil {
		t.Fatal("the joiner stayed with its source")
	}
}

// slowLink carries an answer's headers at once, and then a packet every 50 ms.
type slowLink struct {
	net.Listener
	packet int
}

func (l slowLink) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return &slowConn{Conn: c, packet: l.packet}, err
}

type slowConn struct {
	net.Conn
	packet, sent int
}

func (c *slowConn) Write(p []byte) (written int, err error) {
	const headers = 250
	for written < len(p) && err == nil {
		if c.sent >= headers {
			time.Sleep(50 * time.Millisecond)
		}
		var n int
		n, err = c.Conn.Write(p[written:min(len(p), written+c.packet)])
		written, c.sent = written+n, c.sent+n
	}
	return written, err
}

func TestEntriesArriveOverASlowLinkIfTheReceiverComesBack(t *testing.T) {
	t.Parallel()
	mux, large := http.NewServeMux(), []cluster.Entry{{Payload: make([]byte, 2*burst)}}
	readLog := func(cluster.ShardID, cluster.Span) ([]cluster.Entry, error) { return large, nil }
	NewServer(readLog, nil, func() *cluster.Disk { return new(cluster.Disk) }, ledger.New(1<<20), 1<<30).Routes(mux)
	c := clientOver(t, mux, func(l net.Listener) net.Listener { return slowLink{l, 5000} })
	for range mostLenient {
		got, err := c.Entries(t.Context(), source, 0, cluster.Span{})
		if err == nil && sameEntries(got.Entries, large) {
			return
		} else if !errors.Is(err, errTrickles) {
			t.Fatalf("got %v", err)
		}
	}
	t.Fatal("no attempt has ended")
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// A node that returns asks for all its shards at once. If their turns at the
// limiter came further apart than their patience, no batch would ever arrive whole.
func TestASlowSourceIsNotTakenForASilentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewServer(nil, nil, nil, nil, 1<<20)
		var copies sync.WaitGroup
		var starved atomic.Int64
		for range 100 {
			copies.Go(func() {
				heard := time.Now()
				receiver := writerFunc(func(p []byte) (int, error) {
					if time.Since(heard) >= entriesPatience {
						starved.Add(1)
						return 0, errors.New("gone")
					}
					heard = time.Now()
					return len(p), nil
				})
				_, _ = throttled{t.Context(), receiver, s.limiter, queueOf(0)}.Write(make([]byte, 1<<20))
			})
		}
		if copies.Wait(); starved.Load() > 0 {
			t.Fatalf("%d of 100 receivers gave up", starved.Load())
		}
	})
}

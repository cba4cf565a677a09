package catena

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/wire"
)

type countedDials struct {
	transport.Network
	count atomic.Int64
}

func (n *countedDials) Dial(ctx context.Context, address, path string, header http.Header) (net.Conn, error) {
	n.count.Add(1)
	return n.Network.Dial(ctx, address, path, header)
}

func TestAfterConnectNoCallDials(t *testing.T) {
	f, dials := newFakeCluster(t, 3, 4), new(countedDials)
	for _, n := range f.nodes {
		n.always(wire.Outcome{Status: wire.Applied})
	}
	c := f.client(&Options{Network: dials, Timeout: time.Minute})
	if err := c.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	before := dials.count.Load()
	_, small := c.Commit(t.Context(), NewTxn("p").Delete("a"))
	_, large := c.Commit(t.Context(), NewTxn("p").Put("a", make([]byte, wire.Large)))
	_, read := c.Read(t.Context(), NewQuery("p"))
	if err := errors.Join(small, large, read); err != nil || dials.count.Load() != before {
		t.Errorf("the calls dialed %d times more than the %d of Connect: %v", dials.count.Load()-before, before, err)
	}
}

// pairedDials lets no link be dialed until two are at once.
type pairedDials struct {
	countedDials
	once   sync.Once
	paired chan struct{}
}

func (n *pairedDials) Dial(ctx context.Context, address, path string, header http.Header) (net.Conn, error) {
	if n.count.Add(1) == 2 {
		n.once.Do(func() { close(n.paired) })
	}
	select {
	case <-n.paired:
	case <-ctx.Done():
		n.count.Add(-1)
	}
	return n.Network.Dial(ctx, address, path, header)
}

func TestConnectOpensTheLinksOfALargeClusterSideBySide(t *testing.T) {
	const nodes = 40
	f := newFakeCluster(t, nodes, nodes)
	f.publishEach(func(shard int) []int { return []int{shard} })
	c := f.client(&Options{Network: &pairedDials{paired: make(chan struct{})}, Timeout: time.Minute})
	if err := c.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
}

func TestConnectNamesADeadNodeUntilTheMapHasDroppedIt(t *testing.T) {
	f := newFakeCluster(t, 3, 1)
	c := f.client(&Options{Timeout: time.Minute})
	f.nodes[2].server.Close()
	if _, err := c.dispatcher.AwaitChart(t.Context()); err != nil {
		t.Fatal(err)
	}
	soon, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := c.Connect(soon); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "connect to n") {
		t.Errorf("with a dead tail it returns %v", err)
	}
	f.publish(0, 1)
	if err := c.Connect(t.Context()); err != nil {
		t.Errorf("after the failover it returns %v", err)
	}
	c.Close()
	if err := c.Connect(t.Context()); !errors.Is(err, ErrClosed) {
		t.Errorf("after Close it returns %v", err)
	}
}

package catena

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/catena/internal/base/net/transport"
)

// narrow is a network whose connections take only part of what is offered without waiting.
type narrow struct {
	transport.Network
	dials, torn atomic.Int64
}

type narrowConn struct {
	net.Conn
	network *narrow
	random  *rand.Rand
}

func (n *narrow) Dial(ctx context.Context, address, path string, header http.Header) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address, path, header)
	return &narrowConn{conn, n, rand.New(rand.NewPCG(1, uint64(n.dials.Add(1))))}, err
}

func (c *narrowConn) TryWrite(p []byte) int {
	n, _ := c.Write(p[:min(c.random.IntN(2*len(p)), len(p))])
	if n < len(p) {
		c.network.torn.Add(1)
	}
	return n
}

func TestAWriteThatIsCutShortIsFinishedFirst(t *testing.T) {
	f, network := newFakeCluster(t, 1, 4), new(narrow)
	f.nodes[0].always(applied)
	c := f.client(&Options{Network: network})
	var callers sync.WaitGroup
	for caller := range 4 {
		callers.Go(func() {
			for i := range 500 {
				if _, err := c.Commit(t.Context(), NewTxn(string(rune('a'+caller))).Put("k", make([]byte, i*i%9000))); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	if callers.Wait(); network.dials.Load() != 1 || network.torn.Load() == 0 {
		t.Fatalf("%d writes were cut short, and the client made %d connections", network.torn.Load(), network.dials.Load())
	}
}

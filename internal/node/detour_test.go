package node_test

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/node"
)

// cutOff is a gateway's network that cannot reach one address until it has healed.
type cutOff struct {
	node.Inside
	from    string
	failure error
	healed  atomic.Bool
	direct  atomic.Int64
}

func (c *cutOff) Dial(ctx context.Context, address, path string, header http.Header) (net.Conn, error) {
	if address == c.from {
		if !c.healed.Load() {
			return nil, c.failure
		}
		c.direct.Add(1)
	}
	return c.Inside.Dial(ctx, address, path, header)
}

func TestMain(m *testing.M) {
	defer testcluster.RemoveBuilds()
	m.Run()
}

func TestAGatewayGoesRoundADeadLinkUntilItHeals(t *testing.T) { goRound(t, syscall.EHOSTUNREACH) }

func TestAGatewayGoesRoundALinkThatAFirewallRejects(t *testing.T) { goRound(t, syscall.ECONNREFUSED) }

func goRound(t *testing.T, failure error) {
	c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 1}})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	status, err := c.Status(ctx)
	if err != nil {
		t.Fatal(err)
	}
	network := &cutOff{Inside: node.NewInside(), from: status.HeadAddress(0), failure: failure}
	own := status.Nodes[0].Address
	if own == network.from {
		own = status.Nodes[1].Address
	}
	client, err := catena.NewClient(own, &catena.Options{ClusterID: string(status.Cluster), Network: network})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	// The first direct connection only tries the link.
	for want := int64(1); network.direct.Load() < 2; want++ {
		if r, err := client.Commit(ctx, catena.NewTxn("realm").Add("gold", 1)); err != nil || r.Counters[0] != want {
			t.Fatalf("commit %d gives %+v, %v", want, r, err)
		}
		network.healed.Store(true)
	}
}

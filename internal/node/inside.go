package node

import (
	"context"
	"net"
	"net/http"
	"time"

	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/membership/agent"
)

// insidePrefix leads to the clients' paths as a server of the cluster.
const insidePrefix = "/internal/gateway"

// clocked is the network of a client in a node. It implements dispatch.Clocked.
type clocked struct {
	*transport.Network
	agent *agent.Agent
}

func (n clocked) ClusterTime(now time.Time) time.Time { return n.agent.ClusterTime(now) }

// inside is the network of the gateway's own client. Its connections must not count
// as clients', or callers of the gateway could take the places that their calls need.
type inside struct {
	clocked
	memory *ledger.Ledger
}

// Account implements dispatch.Metered.
func (n inside) Account() *ledger.Account { return &n.memory.Forwarded }

func (n inside) Dial(ctx context.Context, address, path string, header http.Header) (net.Conn, error) {
	return n.Network.Dial(ctx, address, insidePrefix+path, header)
}

// URL lets polls of the change feed count as clients'. Each consumer has connections of its own, which must not take the servers' places.
func (n inside) URL(address, path string) string {
	if path == changes.Path {
		return n.Network.URL(address, path)
	}
	return n.Network.URL(address, insidePrefix+path)
}

package dispatch

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"syscall"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/base/transport"
	"example.com/catena/internal/base/wire"
)

// Detouring is the Network of a client inside a node. No repair of a chain mends a dead link between
// two nodes that share none, so a third carries the connection.
type Detouring interface {
	DialThrough(ctx context.Context, address string, to cluster.NodeName, header http.Header) (net.Conn, error)
}

// directEvery is the pause between the tries of the direct way during a detour.
const directEvery = time.Second

var errDetourEnded = errors.New("the direct link works again")

// detour tries one other node after a dial has failed, and may return nil. lasting says that several have failed in a row.
func (n *link) detour(failure error, lasting bool) net.Conn {
	network, can := n.owner.options.Network.(Detouring)
	chart := n.owner.routes.Load().chart
	if !can || chart.Levels.InForce < release.Level2 || transport.StatusOf(failure) != 0 {
		return nil
	}
	// A firewall refuses just as the machine of a stopped node does. But that node is soon back, or down in the map.
	if errors.Is(failure, syscall.ECONNREFUSED) && (!lasting || chart.Nodes[n.peer.Node].State == cluster.NodeDown) {
		return nil
	}
	var others []string
	for name, node := range chart.Nodes {
		if name != n.peer.Node && node.State == cluster.NodeUp {
			others = append(others, node.Address)
		}
	}
	// The client's seed is its own node.
	others = slices.DeleteFunc(others, func(address string) bool { return slices.Contains(n.owner.options.Seeds, address) })
	if len(others) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(n.life, reachTimeout)
	defer cancel()
	conn, _ := network.DialThrough(ctx, others[rand.IntN(len(others))], n.peer.Node, n.header()) // the first failure says more
	return conn
}

// awaitDirect returns when the node can be reached without a detour, or ctx ends.
func (n *link) awaitDirect(ctx context.Context) error {
	for sleep.For(ctx, scattered(directEvery)) {
		dialing, cancel := context.WithTimeout(ctx, reachTimeout)
		conn, err := n.owner.options.Network.Dial(dialing, n.address, wire.ClientPath, n.header())
		if cancel(); err == nil {
			_ = conn.Close()
			break
		}
	}
	return errDetourEnded
}

package dispatch

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"syscall"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/sleep"
)

// Detouring is the Network of a client inside a node. No repair of a chain mends a dead link between
// two nodes that share none, so a third carries the connection.
type Detouring interface {
	DialThrough(ctx context.Context, address string, to cluster.NodeName, header http.Header) (net.Conn, error)
}

// directEvery is the pause between the tries of the direct way during a detour.
const directEvery = time.Second

// detoursAtOnce leaves one for a rack on neither side of a cut.
const detoursAtOnce = 3

var errDetourEnded = errors.New("the direct link works again")

// detour tries some other nodes at once after a dial has failed, and may return nil. lasting says that several have failed in a row.
func (n *link) detour(failure error, lasting bool) net.Conn {
	network, can := n.owner.options.Network.(Detouring)
	chart := n.owner.routes.Load().chart
	if !can || transport.StatusOf(failure) != 0 {
		return nil
	}
	// A firewall refuses just as the machine of a stopped node does. But that node is soon back, or down in the map.
	if errors.Is(failure, syscall.ECONNREFUSED) && (!lasting || chart.Nodes[n.peer.Node].State == cluster.NodeDown) {
		return nil
	}
	ctx, cancel := context.WithTimeout(n.life, reachTimeout)
	defer cancel()
	// The client's seed is its own node.
	others := carriers(chart.Nodes, n.peer.Node, n.owner.options.Seeds)
	conns := make(chan net.Conn)
	for _, address := range others {
		go func() {
			conn, _ := network.DialThrough(ctx, address, n.peer.Node, n.header()) // the first failure says more
			conns <- conn
		}()
	}
	var first net.Conn
	for range others {
		switch conn := <-conns; {
		case conn == nil:
		case first == nil:
			first = conn
			cancel()
		default:
			_ = conn.Close()
		}
	}
	return first
}

// carriers draws the addresses to try. A cut follows racks, so no rack gets a second turn before each has had one.
func carriers(nodes map[cluster.NodeName]cluster.Node, to cluster.NodeName, own []string) (drawn []string) {
	racks := map[string][]string{}
	for name, node := range nodes {
		if name != to && node.State == cluster.NodeUp && !slices.Contains(own, node.Address) {
			racks[node.Rack] = append(racks[node.Rack], node.Address)
		}
	}
	line := slices.Collect(maps.Values(racks))
	rand.Shuffle(len(line), func(i, j int) { line[i], line[j] = line[j], line[i] })
	for ; len(line) > 0 && len(drawn) < detoursAtOnce; line = line[1:] {
		rack := line[0]
		i := rand.IntN(len(rack))
		if drawn = append(drawn, rack[i]); len(rack) > 1 {
			line = append(line, slices.Delete(rack, i, i+1))
		}
	}
	return drawn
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

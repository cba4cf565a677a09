package packets

import (
	"cmp"
	"context"
	"net"
	"net/http"

	"example.com/catena"
	"example.com/catena/internal/base/net/transport"
)

// Bypass returns a network whose streams, and so their datagrams, go to the servers themselves instead of their relays.
// A relay looks like a NAT, through which no node sends the answers of another. network may be nil.
func Bypass(network catena.Network, servers map[string]string) catena.Network {
	if network == nil {
		network = new(transport.Network)
	}
	return bypass{network, servers}
}

type bypass struct {
	catena.Network
	servers map[string]string
}

func (b bypass) Dial(ctx context.Context, address, path string, header http.Header) (net.Conn, error) {
	return b.Network.Dial(ctx, cmp.Or(b.servers[address], address), path, header)
}

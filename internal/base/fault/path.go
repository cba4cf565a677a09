//go:build faults

package fault

import (
	"math/rand/v2"
	"net"
)

// Path is the way of the datagrams that go beside a connection. The switches for its peer govern them too.
type Path struct{ peer string }

// PathOf returns that of a connection.
func PathOf(c net.Conn) Path {
	for {
		if own, ok := c.(*conn); ok {
			return Path{*own.peer.Load()}
		}
		wrapper, wraps := c.(interface{ NetConn() net.Conn })
		if !wraps {
			return PathToClients()
		}
		c = wrapper.NetConn()
	}
}

// PathToClients returns that to any client.
func PathToClients() Path { return Path{Clients} }

// Receives reports whether a datagram that has come is to be taken.
func (p Path) Receives() bool {
	s := Current()
	return s == nil || !s.CutIn.Has(p.peer) && (!s.LossPeers.Has(p.peer) || rand.Float64() >= s.Loss)
}

// Sends reports whether one may be sent. If not, its frames take the connection, which holds them back or delays them.
func (p Path) Sends() bool {
	s := Current()
	return s == nil || !s.CutOut.Has(p.peer) && s.DelayTo(p.peer) == 0
}

package transport

import (
	"net"
	"net/http"
)

// The paths of health checks. A load balancer's probe has no certificate, and often no TLS, so these need neither.
const (
	HealthPath     = "/healthz"
	ReadyPath      = "/readyz"
	grpcHealthPath = "/grpc.health.v1.Health/Check"
)

func isProbe(r *http.Request) bool {
	path := r.URL.EscapedPath()
	return path == HealthPath || path == ReadyPath || path == grpcHealthPath
}

// tlsHandshake is the first byte of a caller that speaks TLS.
const tlsHandshake = 22

// sniffed is the connection under TLS. It can tell from the first bytes that the caller speaks something else.
type sniffed struct {
	net.Conn
	unread []byte
}

func (c *sniffed) NetConn() net.Conn { return c.Conn }

// startsTLS must come before any Read. It reads as much as the port needs to know a server by.
func (c *sniffed) startsTLS() (bool, error) {
	start := make([]byte, serverStart)
	n, err := c.Conn.Read(start)
	c.unread = start[:n]
	return start[0] == tlsHandshake, err
}

func (c *sniffed) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

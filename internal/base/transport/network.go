// Package transport carries all of a cluster's traffic. Every process has one
// port, which speaks HTTP. Streams start as an HTTP upgrade on that port, so
// routing, version checks and security are done in one place.
package transport

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"log"
	"log/slog"
	"math"
	"net"
	"net/http"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/quota"
)

// Network makes a process's listeners and connections. The zero value is
// plain TCP that listens only on loopback.
type Network struct {
	CA       string `name:"tls-ca" type:"path" placeholder:"FILE" help:"Certificates of the authorities to trust, in PEM form. Turns mutual TLS on."`
	Cert     string `name:"tls-cert" type:"path" placeholder:"FILE" help:"This process's certificate."`
	Key      string `name:"tls-key" type:"path" placeholder:"FILE" help:"The certificate's private key."`
	Insecure bool   `help:"Allow listening on an address other than loopback without TLS, and so without authentication."`
	// MaxClients, if not zero, is how many connections of clients the process has memory for.
	MaxClients int `kong:"-"`

	// ownHost is that of the address which CheckServer was given.
	ownHost string
}

// limits bound what the callers of one port can hold.
type limits struct {
	// connections returns how many may be open at once.
	connections func() int
	// greeting is the time for a TLS handshake, and for a request's headers.
	greeting time.Duration
	// idle is the time between two requests.
	idle time.Duration
	// standstill is the time for one read of a body, or one piece of a response.
	standstill time.Duration
}

var portLimits = limits{
	connections: func() int { return quota.OpenFiles().Connections() },
	greeting:    10 * time.Second, idle: 5 * time.Minute, standstill: 30 * time.Second,
}

// StreamWindow is the most of an HTTP/2 request that waits in memory for its handler to read it.
// It cannot be less, since a caller may send that much before it has seen the server's settings.
const StreamWindow = 64 << 10

const (
	maxHeaders = 64 << 10
	// A connection's window has room for those of all its requests, so one that is not read holds up no other.
	maxStreams = 250
	// http2Frame is the least that the protocol allows. Each connection keeps a buffer of that size.
	http2Frame = 16 << 10
	// complainEvery keeps a caller that retries a failing handshake from flooding the log.
	complainEvery = 10 * time.Second
)

// Listen opens the process's port.
func (n *Network) Listen(address string) (net.Listener, error) {
	tcp, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen on %q: %w", address, err)
	}
	if !tcp.IP.IsLoopback() && !n.Insecure && !n.Secure() {
		return nil, fmt.Errorf("listen on %q: the address is not loopback, and anyone who reaches it could read and write; "+
			"pass --tls-ca, --tls-cert and --tls-key, or --insecure to allow that", address)
	}
	if err := n.Check(); err != nil {
		return nil, err
	}
	l, err := net.ListenTCP("tcp", tcp)
	if err != nil {
		return nil, err
	}
	limited := fault.Listener(newPort(l, portLimits.connections, cmp.Or(n.MaxClients, math.MaxInt32)))
	if !n.Secure() {
		return limited, nil
	}
	return tls.NewListener(limited, &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: n.serverConfig}), nil
}

// Server returns a server of HTTP/1.1 and HTTP/2 for a listener from Listen.
func (n *Network) Server(h http.Handler) *http.Server {
	h = refuseOtherProtocols(admit(h))
	if n.Secure() {
		h = authorize(h)
	}
	s := &http.Server{
		Handler:           withDeadlines(portLimits.standstill, n.refuseWebPages(h)),
		ReadHeaderTimeout: portLimits.greeting, IdleTimeout: portLimits.idle, MaxHeaderBytes: maxHeaders,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreams, MaxReadFrameSize: http2Frame, WriteByteTimeout: portLimits.standstill,
			MaxReceiveBufferPerStream: StreamWindow, MaxReceiveBufferPerConnection: (maxStreams + 1) * StreamWindow,
		},
		ConnState: closeIfNoRequestIn(portLimits.greeting), ConnContext: noteSocket, Protocols: new(http.Protocols), ErrorLog: log.New(&serverLog{handshakes: rate.Sometimes{Interval: complainEvery}}, "", 0),
	}
	s.Protocols.SetHTTP1(true)
	s.Protocols.SetHTTP2(true)
	s.Protocols.SetUnencryptedHTTP2(true)
	return s
}

// serverLog takes the messages of an http.Server.
type serverLog struct{ handshakes rate.Sometimes }

func (l *serverLog) Write(line []byte) (int, error) {
	if text := strings.TrimSpace(string(line)); !strings.Contains(text, "TLS handshake error") {
		slog.Error("the HTTP server failed a call", "error", text)
	} else if !strings.HasSuffix(text, "EOF") {
		l.handshakes.Do(func() { slog.Warn("a connection was refused", "error", text) })
	}
	return len(line), nil
}

// URL names a path on a process, for a client from HTTPClient.
func (n *Network) URL(address, path string) string {
	if n.Secure() {
		return "https://" + address + wirePath(path)
	}
	return "http://" + address + wirePath(path)
}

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
	"example.com/catena/internal/base/files/quota"
)

// Network makes a process's listeners and connections. The zero value is
// plain TCP that listens only on loopback.
type Network struct {
	CA   string `name:"tls-ca" type:"path" placeholder:"FILE" help:"Certificates of the authorities to trust, in PEM form. Turns mutual TLS on."`
	Cert string `name:"tls-cert" type:"path" placeholder:"FILE" help:"This process's certificate."`
	Key  string `name:"tls-key" type:"path" placeholder:"FILE" help:"The certificate's private key."`
	// Insecure spares the certificates and the CPU of TLS. It is off because whoever reaches the port can then do
	// anything. Turn it on only in a network that nobody else reaches. See journal/security.md.
	Insecure bool `help:"Allow listening on an address other than loopback without TLS, and so without authentication."`
	// PortMemory is the bytes that callers' connections to the process may hold. Zero stands for 2 GiB.
	PortMemory int `kong:"-"`

	// advertised is the address that CheckServer was given, and ownHost its host.
	advertised, ownHost string
	// listening is the address that Listen has opened.
	listening string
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
	n.listening = l.Addr().String()
	p := newPort(l, portLimits.connections, cmp.Or(n.PortMemory, math.MaxInt32), n.Secure())
	return &listener{Listener: fault.Listener(p), network: n, greeting: portLimits.greeting, complaints: rate.Sometimes{Interval: complainEvery}}, nil
}

// listener makes the sockets of a port ready for the HTTP server.
type listener struct {
	net.Listener
	network    *Network
	greeting   time.Duration
	complaints rate.Sometimes
}

func (l *listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &served{Conn: conn, place: innermost(conn).(*accepted), listener: l, from: conn.RemoteAddr().String(), heading: true}
	if l.network.Secure() {
		c.Conn = tls.Server(&recordConn{Conn: conn}, &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: l.network.serverConfig})
	}
	return c, nil
}

// Server returns a server of HTTP/1.1 and HTTP/2 for a listener from Listen.
func (n *Network) Server(h http.Handler) *http.Server {
	h = refuseOtherProtocols(admit(auditOperators(h)))
	if n.Secure() {
		h = withTLSState(authorize(h))
	}
	s := &http.Server{
		Handler:           withDeadlines(portLimits.standstill, n.refuseWebPages(h)),
		ReadHeaderTimeout: portLimits.greeting, IdleTimeout: portLimits.idle, MaxHeaderBytes: maxHeaders,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreams, MaxReadFrameSize: http2Frame, WriteByteTimeout: portLimits.standstill,
			MaxReceiveBufferPerStream: StreamWindow, MaxReceiveBufferPerConnection: (maxStreams + 1) * StreamWindow,
		},
		ConnState: noteState, ConnContext: noteSocket, Protocols: new(http.Protocols), ErrorLog: log.New(serverLog{}, "", 0),
		// So an offer of checksums learns that the port needs TLS.
		DisableGeneralOptionsHandler: n.Secure(),
	}
	s.Protocols.SetHTTP1(true)
	// The listener does TLS itself, so the server knows HTTP/2 by its preface there too.
	s.Protocols.SetUnencryptedHTTP2(true)
	return s
}

// serverLog takes the messages of an http.Server.
type serverLog struct{}

func (serverLog) Write(line []byte) (int, error) {
	slog.Error("the HTTP server failed a call", "error", strings.TrimSpace(string(line)))
	return len(line), nil
}

// URL names a path on a process, for a client from HTTPClient.
func (n *Network) URL(address, path string) string {
	if n.Secure() {
		return "https://" + address + wirePath(path)
	}
	return "http://" + address + wirePath(path)
}

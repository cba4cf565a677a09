// Package transport carries all of a cluster's traffic. Every process has one
// port, which speaks HTTP. Streams start as an HTTP upgrade on that port, so
// routing, version checks and security are done in one place.
package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"

	"example.com/catena/internal/fault"
)

// Network makes a process's listeners and connections. The zero value is
// plain TCP that listens only on loopback.
type Network struct {
	CA       string `name:"tls-ca" type:"path" placeholder:"FILE" help:"Certificates of the authorities to trust, in PEM form. Turns mutual TLS on."`
	Cert     string `name:"tls-cert" type:"path" placeholder:"FILE" help:"This process's certificate."`
	Key      string `name:"tls-key" type:"path" placeholder:"FILE" help:"The certificate's private key."`
	Insecure bool   `help:"Allow listening on an address other than loopback without TLS, and so without authentication."`
}

// maxConnections bounds the open connections of one port. Further ones wait.
const maxConnections = 16384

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
	limited := netutil.LimitListener(fault.Listener(l), maxConnections)
	if !n.Secure() {
		return limited, nil
	}
	return tls.NewListener(limited, &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: n.serverConfig}), nil
}

// Server returns a server of HTTP/1.1 and HTTP/2 for a listener from Listen.
func (n *Network) Server(h http.Handler) *http.Server {
	if n.Secure() {
		h = authorize(h)
	}
	s := &http.Server{Handler: n.refuseWebPages(h), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 5 * time.Minute, Protocols: new(http.Protocols)}
	s.Protocols.SetHTTP1(true)
	s.Protocols.SetHTTP2(true)
	s.Protocols.SetUnencryptedHTTP2(true)
	return s
}

// HTTPClient returns a client with a pool of connections of its own.
func (n *Network) HTTPClient() *http.Client {
	dial := func(ctx context.Context, _, address string) (net.Conn, error) { return n.dial(ctx, address) }
	return &http.Client{Transport: &http.Transport{
		DialContext:         dial,
		DialTLSContext:      dial,
		MaxIdleConnsPerHost: 8,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}}
}

// URL names a path on a process, for a client from HTTPClient.
func (n *Network) URL(address, path string) string {
	if n.Secure() {
		return "https://" + address + path
	}
	return "http://" + address + path
}

func (n *Network) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if conn = fault.Dialed(conn, address); !n.Secure() {
		return conn, nil
	}
	secured, err := n.handshake(ctx, conn, address)
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("TLS with %s: %w", address, err)
	}
	return secured, nil
}

func (n *Network) handshake(ctx context.Context, conn net.Conn, address string) (net.Conn, error) {
	host, _, _ := net.SplitHostPort(address)
	config, err := n.ClientConfig(host)
	if err != nil {
		return nil, err
	}
	secured := tls.Client(conn, config)
	return secured, secured.HandshakeContext(ctx)
}

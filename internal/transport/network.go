// Package transport carries all of a cluster's traffic. Every process has one
// port, which speaks HTTP. Streams start as an HTTP upgrade on that port, so
// routing, version checks and security are done in one place.
package transport

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"example.com/catena/internal/fault"
)

// Network makes a process's listeners and connections. The zero value is
// plain TCP that listens only on loopback.
type Network struct {
	Insecure bool `help:"Allow listening on an address other than loopback, without encryption or authentication."`
}

// Listen opens the process's port.
func (n *Network) Listen(address string) (net.Listener, error) {
	tcp, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen on %q: %w", address, err)
	}
	if !tcp.IP.IsLoopback() && !n.Insecure {
		return nil, fmt.Errorf("listen on %q: the address is not loopback, and anyone who reaches it could read and write; pass --insecure to allow that", address)
	}
	l, err := net.ListenTCP("tcp", tcp)
	if err != nil {
		return nil, err
	}
	return fault.Listener(l), nil
}

// Server returns a server of HTTP/1.1 and HTTP/2 for a listener from Listen.
func (n *Network) Server(h http.Handler) *http.Server {
	s := &http.Server{Handler: n.refuseWebPages(h), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 5 * time.Minute, Protocols: new(http.Protocols)}
	s.Protocols.SetHTTP1(true)
	s.Protocols.SetUnencryptedHTTP2(true)
	return s
}

// HTTPClient returns a client with a pool of connections of its own.
func (n *Network) HTTPClient() *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext:         func(ctx context.Context, _, address string) (net.Conn, error) { return n.dial(ctx, address) },
		MaxIdleConnsPerHost: 8,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}}
}

// URL names a path on a process, for a client from HTTPClient.
func (n *Network) URL(address, path string) string { return "http://" + address + path }

func (n *Network) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return fault.Dialed(conn, address), nil
}

package transport

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/files/quota"
	"example.com/catena/internal/base/parallel"
)

// nextAddressAfter is how long one of a host's addresses is tried alone.
const nextAddressAfter = 300 * time.Millisecond

// HTTPClient returns a client with a pool of connections of its own. No dial or
// handshake outlives the request that began it.
func (n *Network) HTTPClient() *http.Client {
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		from := ctx.Value(requestKey{}).(dialer)
		return n.dial(from.waiting, address, from.asServer)
	}
	return &http.Client{Transport: pool{&http.Transport{
		DialContext:         dial,
		DialTLSContext:      dial,
		MaxIdleConns:        quota.OpenFiles().Questions(),
		MaxIdleConnsPerHost: 8,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}}}
}

// pool hands each dial its request's context, as a value. net/http strips all
// else from that context, and would let a dial to a frozen peer wait for ever.
type pool struct{ *http.Transport }

type requestKey struct{}

// dialer is the request that has begun a dial.
type dialer struct {
	waiting  context.Context
	asServer bool
}

func (p pool) RoundTrip(req *http.Request) (*http.Response, error) {
	waiting, done := context.WithCancel(req.Context())
	defer done()
	req = req.WithContext(context.WithValue(req.Context(), requestKey{}, dialer{waiting, isForPeer(req)}))
	if e, chosen := req.Context().Value(endpointKey{}).(Endpoint); chosen {
		// An idle connection to the name may lead elsewhere. The new one is not kept, since TLS checks only the name.
		req = req.Clone(req.Context())
		req.URL.Host, req.Close = e.IP, true
	}
	nameRelease(req)
	return p.Transport.RoundTrip(req)
}

func (n *Network) dial(ctx context.Context, address string, asServer bool) (net.Conn, error) {
	way := n.wayTo(address)
	if e, chosen := ctx.Value(endpointKey{}).(Endpoint); chosen {
		address, way = e.Address, e.IP
	}
	conn, err := openSocket(ctx, address, way)
	if err != nil {
		return nil, err
	}
	if n.Secure() {
		secured, err := n.handshake(ctx, conn, address)
		if err != nil {
			_ = conn.Close()
			return nil, fmt.Errorf("TLS with %s: %w", address, err)
		}
		return secured, nil
	}
	checked, err := offerChecks(ctx, conn, asServer)
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("greet %s: %w", address, err)
	}
	return checked, nil
}

func openSocket(ctx context.Context, address, way string) (net.Conn, error) {
	conn, err := connect(ctx, hosts, way)
	if err != nil {
		return nil, err
	}
	shareFairly(conn)
	tuneStream(conn)
	return fault.Dialed(newSocket(conn.(*net.TCPConn)), address), nil
}

// wayTo leads a server to its own listener. Its advertised address need only work
// for others: many systems give a host's own name as 127.0.1.1, and a NAT may not loop back.
func (n *Network) wayTo(address string) string {
	if address == n.advertised {
		return cmp.Or(n.listening, address)
	}
	return address
}

func connect(ctx context.Context, hosts *names, address string) (net.Conn, error) {
	addresses, err := hosts.find(ctx, address)
	if err != nil {
		return nil, err
	}
	return parallel.First(ctx, len(addresses), nextAddressAfter, func(ctx context.Context, i int) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addresses[i])
	}, func(conn net.Conn) { _ = conn.Close() })
}

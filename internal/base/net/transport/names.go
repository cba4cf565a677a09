package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/parallel"
)

const (
	// freshWait is how long a look-up may hold up a dial to a host that has been found before.
	freshWait = 100 * time.Millisecond
	// nextServerAfter is when a look-up also asks past the first DNS server, for which the resolver would wait 5 s.
	nextServerAfter = time.Second
)

// names finds hosts. Limits on dials are far shorter than a look-up may take,
// so a look-up belongs to no dial: it runs until the resolver ends it, and its
// answer serves whoever dials next. A host has one look-up at a time.
type names struct {
	lookUp func(host string) ([]net.IPAddr, error)

	// preferred has, for an address with several IP addresses, the one to try first.
	preferred sync.Map

	mu      sync.Mutex
	known   map[string][]net.IPAddr
	pending map[string]*search
}

// search is one look-up. Its result is set before done is closed.
type search struct {
	began time.Time
	done  chan struct{}
	found []net.IPAddr
	err   error
}

// hosts is shared by the process, so that a Network stays a plain value.
var hosts = newNames(func(host string) ([]net.IPAddr, error) { return lookUp(net.DefaultResolver, host) })

func newNames(lookUp func(string) ([]net.IPAddr, error)) *names {
	return &names{lookUp: lookUp, known: map[string][]net.IPAddr{}, pending: map[string]*search{}}
}

// find returns address with each IP address of its host in place of the name.
func (n *names) find(ctx context.Context, address string) ([]string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return []string{address}, nil
	}
	ips, err := n.await(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	addresses := make([]string, len(ips))
	favourite, _ := n.preferred.Load(address)
	for i, ip := range ips {
		addresses[i] = net.JoinHostPort(ip.String(), port)
		if addresses[i] == favourite {
			addresses[0], addresses[i] = addresses[i], addresses[0]
		}
	}
	return addresses, nil
}

func (n *names) await(ctx context.Context, host string) ([]net.IPAddr, error) {
	n.mu.Lock()
	last, s := n.known[host], n.pending[host]
	if s == nil {
		s = &search{began: time.Now(), done: make(chan struct{})}
		n.pending[host] = s
		go n.run(s, host)
	}
	n.mu.Unlock()
	var useLast <-chan time.Time
	if last != nil {
		useLast = time.After(freshWait - time.Since(s.began))
	}
	select {
	case <-s.done:
		return s.found, s.err
	case <-useLast:
		return last, nil
	case <-ctx.Done():
		return nil, &net.DNSError{Name: host, Err: "DNS has not answered yet", UnwrapErr: ctx.Err(), IsTimeout: true}
	}
}

// run keeps the last answer while DNS is failing, but not once it denies that the host exists.
func (n *names) run(s *search, host string) {
	defer close(s.done)
	s.found, s.err = n.lookUp(host)
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.pending, host)
	switch {
	case s.err == nil:
		n.known[host] = s.found
	case isUnknownHost(s.err):
		delete(n.known, host)
	case n.known[host] != nil:
		s.found, s.err = n.known[host], nil
	}
}

func isUnknownHost(err error) bool {
	e, ok := errors.AsType[*net.DNSError](err)
	return ok && e.IsNotFound
}

// lookUp asks the other servers too while the first is silent. A new client has to
// find a seed and then a head, and two waits for a dead server would use up its first call.
func lookUp(usual *net.Resolver, host string) ([]net.IPAddr, error) {
	resolvers := []*net.Resolver{usual, withoutFirstServer(usual)}
	ctx, answered := context.WithCancel(context.Background())
	defer answered()
	var failure atomic.Pointer[error]
	found, err := parallel.First(ctx, len(resolvers), nextServerAfter, func(ctx context.Context, i int) ([]net.IPAddr, error) {
		found, err := resolvers[i].LookupIPAddr(ctx, host)
		if i == 0 && err != nil {
			// The usual resolver has tried every server, so its failure is final.
			failure.Store(&err)
			answered()
		}
		return found, err
	}, func([]net.IPAddr) {})
	if err != nil {
		return nil, *failure.Load()
	}
	return found, nil
}

func withoutFirstServer(usual *net.Resolver) *net.Resolver {
	dial := usual.Dial
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	var first atomic.Pointer[string]
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, server string) (net.Conn, error) {
		first.CompareAndSwap(nil, &server)
		if server == *first.Load() {
			return nil, errors.ErrUnsupported
		}
		return dial(ctx, network, server)
	}}
}

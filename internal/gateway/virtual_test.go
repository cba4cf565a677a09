package gateway

import (
	"context"
	"net"
	"net/http"
	"os"
	"os/exec"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/transport"
)

// inVirtualTime runs a test whose outcome depends on which shards seem stalled. In real time a slow machine makes any seem so.
// It takes a process of its own, since the client pools channels, and those of a bubble must not reach other tests.
func inVirtualTime(t *testing.T, test func(*testing.T)) {
	const variable = "GATEWAY_TEST_ALONE"
	if os.Getenv(variable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$", "-test.timeout", "10m")
		child.Env = append(os.Environ(), variable+"=1")
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v:\n%s", err, out)
		}
		return
	}
	now := time.Now()
	synctest.Test(t, func(t *testing.T) {
		// A bubble's clock begins long before the moments that packages count from.
		time.Sleep(time.Until(now) + time.Minute)
		// Time stops with the test, so those that sleep must end first.
		t.Cleanup(func() { time.Sleep(time.Hour) })
		test(t)
	})
}

// newVirtualNode has no sockets, which would keep virtual time from passing.
func newVirtualNode(t *testing.T, floor int64) *testNode {
	n := &testNode{t: t, address: "127.0.0.1:1", memory: ledger.New(floor)}
	p := &pipes{node: n, dialed: make(chan net.Conn), closed: make(chan struct{})}
	n.dial = p.dial
	n.serve(new(transport.Network), p, &catena.Options{Network: p})
	return n
}

// pipes is both a node's listener and its client's network.
type pipes struct {
	node    *testNode
	dialed  chan net.Conn
	closed  chan struct{}
	closing sync.Once
}

func (p *pipes) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case p.dialed <- far:
		return near, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.dialed:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *pipes) Close() error {
	p.closing.Do(func() { close(p.closed) })
	return nil
}

func (p *pipes) Addr() net.Addr { return &net.TCPAddr{} }

func (p *pipes) Dial(context.Context, string, string, http.Header) (net.Conn, error) {
	near, far := net.Pipe()
	go p.node.serveLink(far)
	return near, nil
}

func (p *pipes) HTTPClient() *http.Client {
	return &http.Client{Transport: &http.Transport{DialContext: p.dial}}
}

func (p *pipes) URL(address, path string) string { return new(transport.Network).URL(address, path) }

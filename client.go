package catena

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/setting"
	"example.com/catena/internal/base/transport"
	"example.com/catena/internal/base/wake"
)

// DefaultTimeout bounds a call whose context has no deadline.
const DefaultTimeout = 10 * time.Second

// ErrClosed is the cause of the errors of a closed Client.
var ErrClosed = errors.New("the client is closed")

// Options adjust a Client. The zero value of each field is its default.
type Options struct {
	// ClusterID pins the cluster, as `catena status` names it. Addresses of any other
	// are then passed over. Without it, the addresses that answer must agree.
	ClusterID string
	// Timeout replaces DefaultTimeout.
	Timeout time.Duration
	// SpreadReads sends reads to all full members of a chain instead of its
	// tail. They are linearizable either way.
	SpreadReads bool
	// Network replaces plain TCP. See TLS.
	Network Network
}

// Network is how a Client reaches the nodes.
type Network interface {
	// Dial opens a stream by an HTTP upgrade of path.
	Dial(ctx context.Context, address, path string, header http.Header) (net.Conn, error)
	// HTTPClient returns a client for the addresses that URL returns.
	HTTPClient() *http.Client
	URL(address, path string) string
}

// TLS returns the Network for a cluster with mutual TLS, from three PEM files.
// A new connection reads them again, so a renewed certificate needs no restart.
func TLS(caFile, certFile, keyFile string) (Network, error) {
	n := &transport.Network{CA: caFile, Cert: certFile, Key: keyFile}
	if !n.Secure() {
		return nil, errors.New("TLS needs the files of a CA, a certificate and a key")
	}
	if err := n.Check(); err != nil {
		return nil, err
	}
	return n, nil
}

// Client talks to one cluster. It is safe for concurrent use, and a process
// needs only one.
type Client struct {
	options Options
	started time.Time
	// life ends at Close, or when the seeds disagree. Every goroutine stops then, and is counted in running.
	life    context.Context
	end     context.CancelCauseFunc
	running sync.WaitGroup

	watcher watcher
	poller  poller

	// routes is nil until the first map arrives. Calls wait in unrouted until then.
	routes   atomic.Pointer[routes]
	unrouted *lane
	// mu orders changes of routes, and guards links. Locks are taken in the order client, lane, and then link or watcher.
	mu    sync.Mutex
	links map[endpoint]*link
}

// NewClient returns a client of the cluster that has a node at any of the
// addresses, which are HOST:PORT with commas between them. It does not touch
// the network until the first call. The options may be nil.
func NewClient(addresses string, options *Options) (*Client, error) {
	seeds, err := setting.Addresses(addresses)
	if err != nil {
		return nil, fmt.Errorf("the cluster's addresses: %w", err)
	}
	c := &Client{started: time.Now(), options: *cmp.Or(options, &Options{}), links: map[endpoint]*link{}}
	if timeout := c.options.Timeout; timeout < 0 {
		return nil, fmt.Errorf("the timeout %v is negative", timeout)
	} else if timeout > 0 && timeout < 100*time.Microsecond {
		return nil, fmt.Errorf("no call ends within the timeout %v; give it a unit, like 10 * time.Second", timeout)
	}
	if pin := c.options.ClusterID; pin != "" && strings.TrimSpace(pin) == "" {
		return nil, fmt.Errorf("the cluster ID %q is blank", pin)
	}
	c.options.Timeout = cmp.Or(c.options.Timeout, DefaultTimeout)
	if c.options.Network == nil {
		c.options.Network = &transport.Network{}
	}
	c.life, c.end = context.WithCancelCause(context.Background())
	c.unrouted = &lane{client: c, flow: newFlow(unroutedBudget)}
	c.poller = poller{client: c, seeds: seeds, http: c.options.Network.HTTPClient(), taste: maphash.MakeSeed(), asking: map[string]bool{}}
	c.poller.cluster = cluster.ID(strings.TrimSpace(c.options.ClusterID))
	c.watcher = watcher{client: c, wake: wake.New()}
	c.running.Go(c.watcher.run)
	return c, nil
}

// Close ends the calls in progress, as unknown or retryable, and returns after
// their callbacks. A callback must not call it.
func (c *Client) Close() {
	c.stop(ErrClosed)
	c.running.Wait()
	c.poller.http.CloseIdleConnections()
}

// stop ends the calls in progress, and all later ones, for a cause.
func (c *Client) stop(cause error) {
	c.mu.Lock()
	c.end(cause)
	lanes := []*lane{c.unrouted}
	if r := c.routes.Load(); r != nil {
		lanes = append(lanes, r.lanes...)
	}
	c.mu.Unlock()
	for _, l := range lanes {
		for _, k := range l.close() {
			k.giveUp(cause, "")
		}
	}
}

// instant is a time since the client started, on the monotonic clock.
type instant = time.Duration

func (c *Client) now() instant { return time.Since(c.started) }

package catena

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"example.com/catena/internal/base/net/seeds"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/text/setting"
	"example.com/catena/internal/dispatch"
)

// DefaultTimeout bounds a call whose context has no deadline.
const DefaultTimeout = 10 * time.Second

// ErrClosed is the cause of the errors of a closed Client.
var ErrClosed = dispatch.ErrClosed

// ErrWrongCluster is the cause of a call's error when the client's addresses
// belong to different clusters, or lead only to another than the client's own.
// The outcome is Invalid, or Unknown if an attempt may have reached the client's own cluster.
var ErrWrongCluster = seeds.ErrWrongCluster

// Options adjust a Client. The zero value of each field is its default.
type Options struct {
	// ClusterID pins the cluster, as `catena status` names it. Addresses of any other
	// are then passed over. Without it, the addresses that answer must agree.
	ClusterID string
	// Timeout replaces DefaultTimeout.
	Timeout time.Duration
	// SpreadReads sends reads to all full members of a chain instead of its
	// tail. They are linearizable either way. With three replicas, one hot shard
	// then answers about 1.5 times as many gets. It is off because each read costs
	// the servers about twice the CPU, and most shards are not hot. Turn it on when
	// the tail of one shard is busy with reads while its other members have CPU to
	// spare. See journal/reads.md.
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
	timeout    time.Duration
	dispatcher *dispatch.Dispatcher
}

// NewClient returns a client of the cluster that has a node at any of the
// addresses, which are HOST:PORT with commas between them. It does not touch
// the network until the first call. The options may be nil.
func NewClient(addresses string, options *Options) (*Client, error) {
	hosts, err := setting.Addresses(addresses)
	if err != nil {
		return nil, fmt.Errorf("the cluster's addresses: %w", err)
	}
	given := cmp.Or(options, &Options{})
	if timeout := given.Timeout; timeout < 0 {
		return nil, fmt.Errorf("the timeout %v is negative", timeout)
	} else if timeout > 0 && timeout < 100*time.Microsecond {
		return nil, fmt.Errorf("no call ends within the timeout %v; give it a unit, like 10 * time.Second", timeout)
	}
	pin := strings.TrimSpace(given.ClusterID)
	if given.ClusterID != "" && pin == "" {
		return nil, fmt.Errorf("the cluster ID %q is blank", given.ClusterID)
	}
	settings := dispatch.Options{
		Seeds: hosts, Cluster: cluster.ID(pin), Timeout: cmp.Or(given.Timeout, DefaultTimeout), SpreadReads: given.SpreadReads, Network: given.Network,
	}
	if given.Network == nil {
		settings.Network = &transport.Network{}
	}
	return &Client{settings.Timeout, dispatch.New(settings)}, nil
}

// Connect opens the connections that calls would otherwise open as they need them, so that the first calls wait
// for no handshake. It is optional, and the client is usable whatever it returns. An error names what it
// could not reach by the deadline, which is that of a call.
func (c *Client) Connect(ctx context.Context) error {
	if _, bounded := ctx.Deadline(); !bounded {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.timeout)
		defer cancel()
	}
	return c.dispatcher.Connect(ctx)
}

// Close ends the calls in progress, as unknown or retryable, and returns after
// their callbacks. A callback must not call it.
func (c *Client) Close() { c.dispatcher.Close() }

// ClusterID returns the ID of the client's cluster, which Options.ClusterID
// takes. Without that option it is empty until a call has reached the cluster.
func (c *Client) ClusterID() string { return string(c.dispatcher.ClusterID()) }

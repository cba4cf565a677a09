// Package dispatch carries the Go client's calls to the right nodes. It finds the
// cluster, follows its map, batches calls and sends them again. It sees requests
// and replies only in their encoded form.
//
// Its invariants:
//   - Every attempt at a write carries the same bytes.
//   - A call is marked as in doubt once an attempt may have arrived unanswered.
//   - An attempt is never repeated for being slow, whether it took a datagram or the stream.
//   - Each accepted call is finished exactly once.
//   - A shard's calls wait in that shard's own bounded queue, so a stalled
//     shard holds up no other.
//   - The map is a hint. A call follows its partition to the shard that owns it,
//     and one that finds no owner holds up no other.
//   - With no call in progress, no timer runs and nothing is sent, as long as one
//     connection is open and the cluster keeps its nodes.
package dispatch

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/datagram"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// ErrClosed is the cause of the failures after Close.
var ErrClosed = errors.New("the client is closed")

// Options are catena.Options, checked and with the defaults filled in.
type Options struct {
	Seeds       []string
	Cluster     cluster.ID
	Timeout     time.Duration
	SpreadReads bool
	Network     Network
}

// Network is catena.Network.
type Network interface {
	Dial(ctx context.Context, address, path string, header http.Header) (net.Conn, error)
	HTTPClient() *http.Client
	URL(address, path string) string
}

// Metered is the Network of a client inside a node, which reserves the memory for large frames of answers.
type Metered interface {
	Account() *ledger.Account
}

// Clocked is the Network of a client inside a node, which goes by the cluster's time, since its own clock may be wrong.
type Clocked interface {
	// ClusterTime returns the zero value while that is not known.
	ClusterTime(now time.Time) time.Time
}

// Date returns the time to tell the cluster for now, which is from time.Now.
func (d *Dispatcher) Date(now time.Time) time.Time {
	if d.clock == nil {
		return now
	}
	return cmp.Or(d.clock.ClusterTime(now), now)
}

// Dispatcher serves one client. It is safe for concurrent use.
type Dispatcher struct {
	// Every call needs the first fields, which so share two lines of memory.
	clock   Clocked
	started time.Time
	bulk    bulk
	// routes is nil until the first map arrives. Calls wait in unrouted until then.
	routes  atomic.Pointer[routes]
	options Options
	// life ends at Close, or when the seeds disagree. Every goroutine stops then, and is counted in running.
	life    context.Context
	end     context.CancelCauseFunc
	running sync.WaitGroup
	closing sync.Once

	watcher watcher
	poller  poller
	standby standby
	socket  *datagram.Socket

	unrouted *lane
	// redirected counts the times that a map has given waiting calls another node.
	redirected atomic.Uint64
	// astray has the calls that wait to ask again who owns their partitions.
	astray *lane
	// mu orders changes of routes, and guards links. Locks are taken in the order dispatcher, lane, and then link or watcher.
	mu    sync.Mutex
	links map[endpoint]*link
}

// New does not touch the network. The first call does.
func New(options Options) *Dispatcher {
	d := &Dispatcher{started: time.Now(), options: options, socket: datagram.NewSocket(), links: map[endpoint]*link{}}
	d.clock, _ = options.Network.(Clocked)
	d.life, d.end = context.WithCancelCause(context.Background())
	d.unrouted = &lane{owner: d, flow: newFlow(allRoom / 4)}
	d.astray = &lane{owner: d, flow: newFlow(allRoom / 4)}
	d.poller = poller{owner: d, seeds: options.Seeds, http: options.Network.HTTPClient(), taste: maphash.MakeSeed(), asking: map[string]bool{}}
	d.poller.cluster = options.Cluster
	d.watcher.start(d)
	d.standby.start(d)
	return d
}

// Close finishes the calls in progress, and returns when every goroutine has ended.
// So does a second call at the same time.
func (d *Dispatcher) Close() {
	d.closing.Do(func() {
		d.stop(ErrClosed)
		d.watcher.stop()
		d.running.Wait()
		d.socket.Close()
		d.poller.http.CloseIdleConnections()
	})
}

// stop ends the calls in progress, and all later ones, for a cause.
func (d *Dispatcher) stop(cause error) {
	d.mu.Lock()
	d.end(cause)
	lanes := []*lane{d.unrouted, d.astray}
	if r := d.routes.Load(); r != nil {
		lanes = append(lanes, r.lanes...)
	}
	d.mu.Unlock()
	for _, l := range lanes {
		for _, k := range l.close() {
			k.giveUp(cause, "")
		}
	}
}

func (d *Dispatcher) ended() *Failure {
	return &Failure{Reason: wire.ReasonDeadline, Cause: context.Cause(d.life)}
}

// instant is a time since the client started, on the monotonic clock.
type instant = time.Duration

func (d *Dispatcher) now() instant { return time.Since(d.started) }

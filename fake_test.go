package catena

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena/internal/base/net/seeds"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/testport"
)

// fakeCluster is nodes that serve a map, and leave each call to the test.
type fakeCluster struct {
	t     testing.TB
	nodes []*fakeNode
	delta atomic.Pointer[cluster.Delta]
	polls atomic.Int64
}

type fakeNode struct {
	cluster *fakeCluster
	name    cluster.NodeName
	server  *httptest.Server
	mux     *http.ServeMux
	// arrivals gets the calls that respond, if set, does not answer by appending to b.
	arrivals chan *arrival
	respond  atomic.Pointer[func(b []byte, r *wire.Request) []byte]
	// silent makes requests for the map hang.
	silent atomic.Bool
	// deaf leaves unanswered those that come on a connection for calls.
	deaf atomic.Bool
	// gate, while it is locked, holds up every request.
	gate sync.RWMutex
}

type arrival struct {
	wire.Request
	tag  wire.Tag
	conn net.Conn
}

// newFakeCluster starts nodes, and puts each shard on all of them in order.
func newFakeCluster(t testing.TB, nodes, shards int) *fakeCluster {
	f := &fakeCluster{t: t}
	d := &cluster.Delta{Cluster: "test", Settings: cluster.Settings{Shards: shards, Replicas: nodes}}
	var all []int
	for i := range nodes {
		n := &fakeNode{cluster: f, name: cluster.NodeName(fmt.Sprint("n", i)), arrivals: make(chan *arrival, 1<<16)}
		mux := http.NewServeMux()
		n.mux = mux
		mux.HandleFunc(cluster.MapPath, n.serveMap)
		mux.HandleFunc(wire.ClientPath, n.serveCalls)
		seeds.Routes(mux, f.id)
		seeds.AddressRoutes(mux, f.addresses)
		n.server = testport.Server(t, n.delayed(seeds.Guard(f.id, mux)))
		n.server.Start()
		d.Nodes = append(d.Nodes, cluster.Node{Name: n.name, Address: n.server.Listener.Addr().String(), State: cluster.NodeUp})
		f.nodes, all = append(f.nodes, n), append(all, i)
	}
	f.delta.Store(d)
	f.publish(all...)
	return f
}

func (f *fakeCluster) addresses() (servers seeds.Servers) {
	for _, n := range f.delta.Load().Nodes {
		servers.Nodes = append(servers.Nodes, n.Address)
	}
	return servers
}

func (f *fakeCluster) id() cluster.ID { return f.delta.Load().Cluster }

// publish gives every shard this chain.
func (f *fakeCluster) publish(chain ...int) { f.publishEach(func(int) []int { return chain }) }

func (f *fakeCluster) publishEach(chainOf func(shard int) []int) {
	d := *f.delta.Load()
	d.Version, d.Shards = d.Version+1, nil
	for shard := range d.Settings.Shards {
		config := &cluster.Config{Shard: cluster.ShardID(shard), Epoch: cluster.Epoch(d.Version), Open: true}
		for _, i := range chainOf(shard) {
			config.Members = append(config.Members, cluster.Member{Peer: cluster.Peer{Node: f.nodes[i].name, Run: 1}, Role: cluster.Full})
		}
		d.Shards = append(d.Shards, config)
	}
	f.delta.Store(&d)
}

func (f *fakeCluster) client(options *Options) *Client {
	c, err := NewClient(f.delta.Load().Nodes[0].Address, options)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(c.Close)
	return c
}

func (n *fakeNode) delayed(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n.gate.RLock()
		n.gate.RUnlock() //nolint:staticcheck // passing the gate is all that is wanted
		next.ServeHTTP(w, r)
	})
}

func (n *fakeNode) serveMap(w http.ResponseWriter, r *http.Request) {
	n.cluster.polls.Add(1)
	if n.silent.Load() {
		<-r.Context().Done()
		return
	}
	_ = json.NewEncoder(w).Encode(n.cluster.delta.Load())
}

func (n *fakeNode) serveCalls(w http.ResponseWriter, r *http.Request) {
	conn, err := transport.Accept(w, r)
	if err != nil {
		return
	}
	defer conn.Close()
	var request wire.Request
	var out, reply []byte
	for frames := transport.NewFrameReader(conn); ; {
		shard, body, err := frames.Next()
		if err != nil {
			return
		}
		out = transport.BeginFrame(out[:0], shard)
		empty := len(out)
		if shard == wire.MapShard && !n.silent.Load() && !n.deaf.Load() {
			// An empty answer has the client fetch the map by HTTP.
			out = wire.AppendAnswer(out, wire.MapTag, nil)
		}
		if shard == wire.MapShard || shard == wire.SlackShard {
			body = nil
		}
		for d := wire.NewDecoder(body); d.More(); {
			tag, _, encoded := wire.DecodeCall(&d)
			if err := request.Decode(encoded); err != nil {
				n.cluster.t.Errorf("node %s: %v", n.name, err)
			}
			if respond := n.respond.Load(); respond != nil {
				if reply = (*respond)(reply[:0], &request); len(reply) > 0 {
					out = wire.AppendAnswer(out, tag, reply)
					continue
				}
			}
			n.arrivals <- &arrival{request, tag, conn}
		}
		if transport.EndFrame(out); len(out) > empty {
			_, _ = conn.Write(out)
		}
	}
}

func (n *fakeNode) respondWith(respond func(b []byte, r *wire.Request) []byte) {
	n.respond.Store(&respond)
}

func (n *fakeNode) always(o wire.Outcome) {
	n.respondWith(func(b []byte, _ *wire.Request) []byte { return o.Append(b) })
}

func (n *fakeNode) next() *arrival {
	n.cluster.t.Helper()
	return receive(n.cluster.t, n.arrivals)
}

func (a *arrival) answer(o wire.Outcome, values ...wire.Value) {
	reply := o.Append(nil)
	for _, v := range values {
		reply = v.Append(reply)
	}
	a.send(reply)
}

func (a *arrival) send(reply []byte) {
	frame := wire.AppendAnswer(transport.BeginFrame(nil, 0), a.tag, reply)
	transport.EndFrame(frame)
	_, _ = a.conn.Write(frame)
}

var (
	applied    = wire.Outcome{Status: wire.Applied, Version: 7}
	replayed   = wire.Outcome{Status: wire.Applied, Version: 7, Replay: true}
	conflict   = wire.Outcome{Status: wire.Conflict, Reason: wire.ReasonVersionDiffers}
	cancelled  = wire.Outcome{Status: wire.Refused, Reason: wire.ReasonCancelled}
	wrongNode  = wire.Outcome{Status: wire.Retryable, Reason: wire.ReasonWrongNode}
	overloaded = wire.Outcome{Status: wire.Retryable, Reason: wire.ReasonOverloaded}
	unknown    = wire.Outcome{Status: wire.Unknown}
)

func receive[T any](t testing.TB, from <-chan T) T {
	t.Helper()
	select {
	case v := <-from:
		return v
	case <-time.After(30 * time.Second):
		t.Fatal("nothing arrived")
		panic("unreachable")
	}
}

// pending is a blocking call in another goroutine.
type pending struct {
	t      testing.TB
	cancel context.CancelFunc
	done   chan struct{}
	result Result
	err    error
}

func begin(t testing.TB, call func(context.Context) (Result, error)) *pending {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	t.Cleanup(cancel)
	p := &pending{t: t, cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(p.done)
		p.result, p.err = call(ctx)
	}()
	return p
}

func beginCommit(t testing.TB, c *Client, txn *Txn) *pending {
	return begin(t, func(ctx context.Context) (Result, error) { return c.Commit(ctx, txn) })
}

func (p *pending) expect(want Outcome) *pending {
	p.t.Helper()
	if receive(p.t, p.done); OutcomeOf(p.err) != want {
		p.t.Fatalf("got %v (%v), want %v", OutcomeOf(p.err), p.err, want)
	}
	return p
}

// tally counts the outcomes of asynchronous commits.
type tally struct {
	sync.WaitGroup
	outcomes [TooOld + 1]atomic.Int64
}

func (y *tally) commit(ctx context.Context, c *Client, txn *Txn) error {
	y.Add(1)
	err := c.CommitAsync(ctx, txn, func(_ Result, err error) {
		y.outcomes[OutcomeOf(err)].Add(1)
		y.Done()
	})
	if err != nil {
		y.Done()
	}
	return err
}

func put(partition string) *Txn { return NewTxn(partition).Put("k", []byte("v")) }

// partitionOn returns a partition of that shard.
func partitionOn(shard cluster.ShardID, shards int) string {
	for i := 0; ; i++ {
		if p := fmt.Sprint("realm-", i); cluster.ShardOf(p, shards) == shard {
			return p
		}
	}
}

package membership

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/net/seeds"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/agent"
	"example.com/catena/internal/membership/feed"
)

var network = new(transport.Network)

func must[T any](v T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		check(t, err)
		return v
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// member is a member in this process. It keeps its port while it is stopped, so
// that nothing else can take the address.
type member struct {
	Options
	port     net.Listener
	listener atomic.Pointer[runListener]
	// silent makes every connection to the member swallow its bytes.
	silent atomic.Bool
	// deafToNodes does the same to the nodes' streams alone, and slow holds all bytes up.
	deafToNodes, slow atomic.Bool
	// deafTo does it to the stream of one node, and deafToNewNodes to the streams that begin meanwhile.
	deafToNewNodes atomic.Bool
	deafTo         atomic.Pointer[cluster.NodeName]
	stop           func()
	ended          chan error
}

func newMember(t *testing.T, name string) *member {
	m := &member{port: must(new(transport.Network).Listen("127.0.0.1:0"))(t), stop: func() {}}
	m.Options = Options{
		Name: name, Dir: filepath.Join(t.TempDir(), name), Listen: m.port.Addr().String(),
		Shards: 8, Replicas: 3, MinCopies: 2, IDWindow: time.Hour, Nodes: 4,
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	go func() {
		for {
			conn, err := m.port.Accept()
			if err != nil {
				return
			}
			if l := m.listener.Load(); l == nil || !l.hand(&mutableConn{Conn: conn, member: m}) {
				_ = conn.Close()
			}
		}
	}()
	t.Cleanup(func() {
		m.stop()
		_ = m.port.Close()
	})
	return m
}

func (m *member) start(t *testing.T) {
	o := m.Options
	check(t, o.complete())
	l := m.listen()
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	var running sync.WaitGroup
	running.Go(func() {
		defer l.close()
		ended <- serve(ctx, &o, l)
	})
	m.ended = ended
	m.stop = func() {
		cancel()
		running.Wait()
	}
}

func (m *member) listen() *runListener {
	l := &runListener{Listener: m.port, conns: make(chan net.Conn)}
	l.open, l.close = context.WithCancel(context.Background())
	m.listener.Store(l)
	return l
}

// runListener gives one run of a member the connections to its port.
type runListener struct {
	net.Listener
	conns chan net.Conn
	open  context.Context
	close context.CancelFunc
}

func (l *runListener) hand(conn net.Conn) bool {
	select {
	case l.conns <- conn:
		return true
	case <-l.open.Done():
		return false
	}
}

func (l *runListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *runListener) Close() error {
	l.close()
	return nil
}

type mutableConn struct {
	net.Conn
	member   *member
	fromNode atomic.Bool
	shunned  atomic.Bool
}

func (c *mutableConn) silent() bool {
	return c.member.silent.Load() || c.shunned.Load() || c.fromNode.Load() && c.member.deafToNodes.Load()
}

func (c *mutableConn) Read(p []byte) (int, error) {
	for {
		n, err := c.Conn.Read(p)
		if bytes.Contains(p[:n], []byte(path.Base(feed.Path)+" HTTP/")) {
			c.fromNode.Store(true)
			c.shunned.Store(c.member.deafToNewNodes.Load())
		}
		if name := c.member.deafTo.Load(); name != nil && c.fromNode.Load() && bytes.Contains(p[:n], fmt.Appendf(nil, "%q", *name)) {
			c.shunned.Store(true)
		}
		waitWhile(&c.member.slow)
		if err != nil || !c.silent() {
			return n, err
		}
	}
}

func (c *mutableConn) Write(p []byte) (int, error) {
	if c.silent() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func waitWhile(flag *atomic.Bool) {
	for flag.Load() {
		time.Sleep(time.Millisecond)
	}
}

// answer plays a replica that always has all the data.
func answer(c *cluster.Config, self cluster.Peer) (r cluster.Report, member bool) {
	i := c.Index(self)
	if i < 0 {
		return r, false
	}
	return cluster.Report{Shard: c.Shard, Epoch: c.Epoch, WantOpen: i == len(c.FullMembers())-1, CaughtUp: c.Members[i].Role != cluster.Full}, true
}

// node is an agent with no storage behind it.
type node struct {
	*agent.Agent
	name    cluster.NodeName
	address string
	cut     atomic.Pointer[[]cluster.Peer]
	// sawDown says that a map has had a node that is down.
	sawDown atomic.Bool
	// hung holds its heartbeats up.
	hung   atomic.Bool
	memory memory
	peer   cluster.Peer
	stop   func()
	ended  chan error
}

func startNode(t *testing.T, number int, id cluster.ID, addresses []string) *node {
	port := must(new(transport.Network).Listen("127.0.0.1:0"))(t)
	n := &node{name: cluster.NodeName(fmt.Sprint("n", number)), address: port.Addr().String(), ended: make(chan error, 1)}
	n.peer = cluster.Peer{Node: n.name, Run: cluster.RunID(100 + number)}
	n.cut.Store(new([]cluster.Peer))
	var version cluster.MapVersion
	n.Agent = agent.New(agent.Options{
		Network: network, Addresses: addresses, Binding: cluster.Binding{Cluster: id}, Memos: func() []cluster.Memo { return nil }, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		Memory: &n.memory,
		Registration: cluster.Registration{
			Peer: n.peer, Address: n.address, Rack: string(n.name), Host: string(n.name), PID: number + 1, Dir: "data", Runs: []cluster.RunID{n.peer.Run},
		},
		Bind: func(b cluster.Binding) error {
			if id != "" {
				t.Errorf("%s adopts %q after %q", n.name, b.Cluster, id)
			}
			id = b.Cluster
			return nil
		},
		Health: func() cluster.Health {
			waitWhile(&n.hung)
			return cluster.Health{Cut: *n.cut.Load()}
		},
		OnMap: func(v *agent.View, changed []*cluster.Config) {
			m := v.Map()
			for _, other := range m.Nodes {
				if other.State == cluster.NodeDown {
					n.sawDown.Store(true)
				}
			}
			if m.Version < version || m.Cluster != id {
				t.Errorf("%s got version %d of %q after version %d of %q", n.name, m.Version, m.Cluster, version, id)
			}
			version = m.Version
			for _, c := range changed {
				if r, member := answer(c, n.peer); member {
					n.Report(r)
				}
			}
		},
	})
	mux := http.NewServeMux()
	n.Routes(mux)
	seeds.Routes(mux, func() cluster.ID { return admin.Describe(n.Map()).Cluster })
	server := network.Server(mux)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = server.Serve(port) })
	running.Go(func() { n.ended <- n.Run(ctx) })
	n.stop = func() {
		cancel()
		_ = server.Close()
		running.Wait()
	}
	t.Cleanup(n.stop)
	return n
}

// rig is three members and some nodes, usually four.
type rig struct {
	*testing.T
	members []*member
	nodes   []*node
	// admin goes through a node, as an operator would.
	admin *admin.Client
}

func newMembers(t *testing.T) []*member {
	members := []*member{newMember(t, "m0"), newMember(t, "m1"), newMember(t, "m2")}
	for _, m := range members {
		m.Peers = []string{members[0].Listen, members[1].Listen, members[2].Listen}
	}
	return members
}

func startRig(t *testing.T) *rig { return startRigOf(t, 4, 8) }

func startRigOf(t *testing.T, nodes, shards int) *rig {
	t.Parallel()
	r := &rig{T: t, members: newMembers(t)}
	for _, m := range r.members {
		m.Nodes, m.Shards = nodes, shards
		m.start(t)
	}
	for i := range nodes {
		// One address is enough to find the others.
		r.nodes = append(r.nodes, startNode(t, i, "", []string{r.members[i%3].Listen}))
	}
	r.admin = admin.NewClient(network, []string{r.nodes[0].address})
	t.Cleanup(r.admin.Close)
	r.await("the cluster is whole", func(s *admin.Status) bool { return s.Whole && len(s.Nodes) == nodes })
	return r
}

func (r *rig) await(what string, holds func(*admin.Status) bool) (status *admin.Status) {
	r.Helper()
	eventually(r, what, func() bool {
		got, err := r.admin.Status(r.Context())
		if errors.Is(err, context.DeadlineExceeded) {
			return false // on a crowded machine one answer can take longer than the client waits
		}
		status = must(got, err)(r)
		return holds(status)
	})
	return status
}

func (r *rig) leader() *member {
	status := r.await("there is a leader", func(s *admin.Status) bool { return s.Current })
	address := status.Membership[slices.IndexFunc(status.Membership, func(m admin.ServiceMember) bool { return m.Leader })].Address
	return r.members[slices.IndexFunc(r.members, func(m *member) bool { return m.Listen == address })]
}

func (r *rig) others(than *member) []*member {
	return slices.DeleteFunc(slices.Clone(r.members), func(m *member) bool { return m == than })
}

// killAndRepair stops the last node, and waits until every node's own map has open chains without it.
func (r *rig) killAndRepair() {
	r.Helper()
	dead, live := r.nodes[len(r.nodes)-1], r.nodes[:len(r.nodes)-1]
	dead.stop()
	for _, n := range live {
		n.cut.Store(&[]cluster.Peer{dead.peer})
		n.Nudge()
	}
	for _, n := range live {
		eventually(r, "the chains are repaired", func() bool {
			m := n.Map()
			return m != nil && !slices.ContainsFunc(m.Shards, func(c *cluster.Config) bool { return !c.Open || c.Index(dead.peer) >= 0 })
		})
	}
}

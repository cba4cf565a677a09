package replica

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/testport"
	"example.com/catena/internal/replication/bulk"
	"example.com/catena/internal/replication/front"
	"example.com/catena/internal/replication/wal"
	"example.com/catena/internal/storage/background"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/engine"
)

// patience ends a test that hangs. It is no measure of speed.
const patience = 20 * time.Second

// rig runs one shard on real logs and stores, and plays the membership service.
// Nothing ticks, so a lost wake-up shows as a hang.
type rig struct {
	testing.TB
	dir  string
	runs cluster.RunID
	// floor and disk are for the nodes started from now on.
	floor int
	disk  vfs.FS
	// cut loses every message between nodes.
	cut atomic.Bool
	// carry, if set, gives each message as it is to arrive, or nil to lose it.
	carry atomic.Pointer[func(to cluster.NodeName, message []byte) []byte]

	mu    sync.Mutex
	nodes map[cluster.NodeName]*testNode
}

func newRig(t testing.TB) *rig {
	return &rig{TB: t, dir: t.TempDir(), floor: maxShare, disk: vfs.Default, nodes: map[cluster.NodeName]*testNode{}}
}

type testNode struct {
	*Set
	rig     *rig
	address string
	report  atomic.Pointer[cluster.Report]
	// beforeIO, if set, sees each operation on the databases' files.
	beforeIO atomic.Pointer[func(errorfs.Op)]
	// beforeLogRead, if set, runs before the node reads its own log.
	beforeLogRead atomic.Pointer[func()]
	// logCrowded stands for a log with a great backlog.
	logCrowded atomic.Bool
	// taken is how much of the disk the node believes to be in use.
	taken  atomic.Int64
	cancel context.CancelCauseFunc
	stop   func()
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) until(what string, done func() bool) {
	r.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("waited in vain until %s", what)
		}
	}
}

func (r *rig) shardDir(name cluster.NodeName) string {
	return filepath.Join(r.dir, string(name), "shards", "0")
}

// start begins a run of the named node, on what its last run left.
func (r *rig) start(name cluster.NodeName) *testNode {
	r.Helper()
	n, err := r.tryStart(name)
	r.must(err)
	return n
}

func (r *rig) tryStart(name cluster.NodeName) (*testNode, error) {
	ctx, cancel := context.WithCancelCause(context.Background())
	n := &testNode{rig: r, cancel: cancel}
	n.report.Store(new(cluster.Report))
	fs := errorfs.Wrap(r.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if hook := n.beforeIO.Load(); hook != nil {
			(*hook)(op)
		}
		return nil
	}))
	shards := filepath.Dir(r.shardDir(name))
	r.must(durable.MakeDir(r.disk, shards))
	pool, err := rounds.Start(2)
	r.must(err)
	r.Cleanup(pool.Close)
	log, err := wal.Open(wal.Options{FS: r.disk, Rounds: pool, Dir: filepath.Join(shards, "..", "log"), SizeCap: 64 << 20, FlushAfter: 32 << 20, Fatal: cancel})
	r.must(err)
	memory := ledger.New(int64(r.floor))
	stores, err := store.NewEnv(engine.Options{FS: fs, Ledger: memory, Memory: 64 << 20, Fatal: cancel})
	r.must(err)
	r.runs++
	readLog := func(shard cluster.ShardID, span cluster.Span) ([]cluster.Entry, error) {
		if hook := n.beforeLogRead.Load(); hook != nil {
			(*hook)()
		}
		return log.Read(shard, span, 1<<20)
	}
	self := cluster.Peer{Node: name, Run: r.runs}
	machine, err := Real{
		Rounds: pool, FS: fs, Dir: shards, Shards: 1000, Log: log, Stores: stores, Space: n.account(ctx),
		Bulk:   background.NewScheduler().NewInflow(),
		Copier: bulk.NewClient(name, readLog, new(transport.Network), r.addresses, func() release.Levels { return release.Levels{Pinned: release.Highest} }),
	}.Machine()
	r.must(err)
	n.Set, err = Start(ctx, Options{
		Self: self, Machine: machine, Sizes: UsualSizes, Ledger: memory,
		Rounds: pool, Peers: carrier{r, self},
		Report: func(report cluster.Report) { n.report.Store(&report) },
		Fatal:  cancel, LogCrowded: n.logCrowded.Load, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		r.must(log.Close())
		return nil, err
	}
	// A start counts as a small write, so the speed of the disk would decide whether the first saves are paced.
	n.smallWriteAt.Store(-int64(smallWritesLinger))
	// Others find this node's log empty, and so copy a snapshot.
	mux := http.NewServeMux()
	bulk.NewServer(func(cluster.ShardID, cluster.Span) ([]cluster.Entry, error) { return nil, nil }, n.Store, n.Space.Disk, memory, 1<<30).Routes(mux)
	server := testport.Server(r, mux)
	server.Start()
	n.address = server.Listener.Addr().String()
	n.stop = sync.OnceFunc(func() {
		cancel(nil)
		n.Wait()
		server.Close()
		r.must(stores.Close())
		r.must(log.Close())
		if cause := context.Cause(ctx); !errors.Is(cause, context.Canceled) {
			r.Errorf("%s failed: %v", name, cause)
		}
	})
	r.Cleanup(n.stop)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.nodes[name] = n
	return n, nil
}

// carrier takes one node's messages to the others.
type carrier struct {
	*rig
	from cluster.Peer
}

func (c carrier) Send(to cluster.Peer, shard cluster.ShardID, encode func([]byte) []byte) {
	message, in := reused(encode(nil))
	defer in.Release()
	if to == elsewhere {
		c.node(c.from.Node).answerFromElsewhere(shard, message)
		return
	}
	if carry := c.carry.Load(); carry != nil {
		message = (*carry)(to.Node, message)
	}
	if !c.cut.Load() && message != nil {
		c.node(to.Node).Deliver(c.from, shard, message, in)
	}
}

func (c carrier) SendParts(to cluster.Peer, shard cluster.ShardID, encode func([]byte) []byte, parts [][]byte, _ buffer.Retained) {
	c.Send(to, shard, func(b []byte) []byte { return append(encode(b), slices.Concat(parts...)...) })
}

func (c carrier) SendLater(to cluster.Peer, shard cluster.ShardID, encode func([]byte) []byte) {
	c.Send(to, shard, encode)
}

// reused copies a body into a buffer, as a stream does, so that a release which comes too early shows.
func reused(body []byte) ([]byte, *buffer.Buffer) {
	b, in := buffer.New(len(body))
	return append(b, body...), in
}

func (r *rig) node(name cluster.NodeName) *testNode {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.nodes[name]
}

func (r *rig) addresses() *cluster.Map {
	r.mu.Lock()
	defer r.mu.Unlock()
	m := &cluster.Map{Nodes: map[cluster.NodeName]cluster.Node{}}
	for name, n := range r.nodes {
		m.Nodes[name] = cluster.Node{Address: n.address}
	}
	return m
}

func (n *testNode) as(role cluster.Role) cluster.Member {
	return cluster.Member{Peer: n.Self, Role: role}
}

func (n *testNode) configure(c *cluster.Config) {
	n.Configure(cluster.Settings{Shards: 1, IDWindow: time.Hour}, release.Highest, []*cluster.Config{c})
}

// open publishes an open epoch to its members, and waits until its head leads.
func (r *rig) open(epoch cluster.Epoch, members ...cluster.Member) {
	r.Helper()
	for _, m := range members {
		r.node(m.Node).configure(&cluster.Config{Epoch: epoch, Members: members, Open: true})
	}
	r.until("the head leads", func() bool { return r.node(members[0].Node).CheckHead(0) == nil })
}

// inside runs task in a step of the replica, and waits for it.
func (n *testNode) inside(task func(*replica)) { n.insideShard(0, task) }

func (n *testNode) insideShard(shard cluster.ShardID, task func(*replica)) {
	r, done := n.all()[shard], make(chan struct{})
	r.inbox.do(func() {
		defer close(done)
		task(r)
	})
	<-done
}

// testClient is a connection to one node. It tags its calls 1, 2 and so on.
type testClient struct {
	*front.Client
	sender front.Outlet
	node   *testNode
	tag    wire.Tag
	hungUp atomic.Bool

	mu      sync.Mutex
	replies map[wire.Tag][]byte
}

func (n *testNode) connect() *testClient { return n.connectAs(transport.Caller{}) }

func (n *testNode) connectAs(caller transport.Caller) *testClient {
	c := &testClient{node: n, replies: map[wire.Tag][]byte{}}
	sender := transport.NewSenderIn(n.Rounds, rounds.ToAnswer, math.MaxInt, nil).Charge(&n.Ledger.Reads)
	c.sender, c.Client = sender, n.Front.Connect(sender, caller, c.hangUp)
	from, to := io.Pipe()
	go func() { to.CloseWithError(sender.Run(to, n.rig.Context().Done())) }()
	go func() {
		frames := transport.NewFrameReader(from)
		for _, body, err := frames.Next(); err == nil; _, body, err = frames.Next() {
			c.mu.Lock()
			for d := wire.NewDecoder(body); d.More(); {
				tag, reply := wire.DecodeAnswer(&d)
				c.replies[tag] = reply
			}
			c.mu.Unlock()
		}
	}()
	return c
}

func (c *testClient) hangUp() { c.hungUp.Store(true) }

// sendAged submits one frame that arrived age ago, and returns its last tag.
func (c *testClient) sendAged(age, patience time.Duration, requests ...[]byte) wire.Tag {
	return c.sendAt(c.node.now()-age, patience, requests...)
}

// sendAt is for frames that are to arrive together, however long it takes to make them.
func (c *testClient) sendAt(arrived, patience time.Duration, requests ...[]byte) wire.Tag {
	var body []byte
	for _, request := range requests {
		c.tag++
		body = wire.AppendCall(body, c.tag, patience, request)
	}
	c.submit(body, arrived)
	return c.tag
}

func (c *testClient) submit(body []byte, arrived time.Duration) {
	body, in := reused(body)
	defer in.Release()
	c.Heard(c.node.started.Add(arrived))
	c.Frame(0, body, in)
}

func (c *testClient) call(requests ...[]byte) wire.Tag { return c.sendAged(0, time.Hour, requests...) }

func (c *testClient) reply(tag wire.Tag) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.replies[tag]
}

// expect waits for a call's answer, checks its status, and returns what follows the outcome.
func (c *testClient) expect(tag wire.Tag, want wire.Status) (o wire.Outcome, rest wire.Decoder) {
	r := c.node.rig
	r.Helper()
	r.until("a call is answered", func() bool { return c.reply(tag) != nil })
	rest = wire.NewDecoder(c.reply(tag))
	if o.Decode(&rest); o.Status != want {
		r.Fatalf("call %d got %+v, want the status %d", tag, o, want)
	}
	return o, rest
}

func commit(id string, op wire.Op) []byte {
	return (&wire.Request{Kind: wire.KindCommit, Partition: []byte("p"), Name: []byte(id), Ops: op.Append(nil)}).Append(nil)
}

func put(id, key string, size int) []byte {
	return commit(id, wire.Op{Code: wire.OpPut, Key: []byte(key), Value: make([]byte, size)})
}

func increment(id string) []byte {
	return commit(id, wire.Op{Code: wire.OpAdd, Key: []byte("count"), N: 1, Min: wire.NoFloor, Max: wire.NoCeiling})
}

func get(key string) []byte {
	op := wire.Op{Code: wire.OpGet, Key: []byte(key)}
	return (&wire.Request{Kind: wire.KindRead, Partition: []byte("p"), Ops: op.Append(nil)}).Append(nil)
}

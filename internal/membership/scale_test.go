package membership

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"hash/maphash"
	"log/slog"
	"maps"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/feed"
)

var (
	scaleNodes  = flag.Int("nodes", 3000, "the nodes in BenchmarkScale")
	scaleShards = flag.Int("shards", 5000, "the shards in BenchmarkScale")
	scalePort   = flag.Int("port", 21000, "the first of three ports for BenchmarkScale")
)

// TestMain turns this binary into a member for BenchmarkScale, which measures each one's CPU time.
func TestMain(m *testing.M) {
	flag.Parse()
	if listen := os.Getenv("SCALE_MEMBER"); listen != "" {
		fmt.Println(Run(context.Background(), Options{
			Dir: os.Getenv("SCALE_DIR"), Listen: listen, Peers: scalePeers(), Nodes: *scaleNodes,
			Shards: *scaleShards, Replicas: 3, MinCopies: 2, IDWindow: time.Hour, Logger: slog.New(slog.DiscardHandler),
		}))
		return
	}
	m.Run()
}

func scalePeers() (peers []string) {
	for i := range 3 {
		peers = append(peers, fmt.Sprint("127.0.0.1:", *scalePort+i))
	}
	return peers
}

// crowd is thousands of nodes that speak the feed. Unlike agents, which have a
// machine each, they share one map and decode each frame once.
type crowd struct {
	nodes    []*extra
	seed     maphash.Seed
	frames   sync.Map // by hash, func() *feed.Down
	received atomic.Int64
	newest   atomic.Pointer[cluster.Map]
	applying sync.Mutex
	dead     atomic.Pointer[map[cluster.NodeName]bool]
}

// decode keeps the newest map from the updates, each of which it reads once.
func (c *crowd) decode(body []byte) *feed.Down {
	c.received.Add(int64(len(body)))
	once, _ := c.frames.LoadOrStore(maphash.Bytes(c.seed, body), sync.OnceValue(func() *feed.Down {
		down, err := feed.Decode[feed.Down](body)
		if err != nil {
			panic(err)
		}
		c.applying.Lock()
		defer c.applying.Unlock()
		if m := c.newest.Load(); down.Update != nil && (m == nil || down.Update.Since <= m.Version) {
			c.newest.Store(m.With(&down.Update.Delta))
		}
		return down
	}))
	return once.(func() *feed.Down)()
}

// extra is one node of a crowd.
type extra struct {
	crowd *crowd
	cluster.Registration
	stop context.CancelFunc
	// herald says that clients ask the node for the map.
	herald bool

	mu        sync.Mutex
	leader    net.Conn
	term      uint64
	version   cluster.MapVersion
	heartbeat time.Duration
	configs   map[cluster.ShardID]*cluster.Config
	// caughtUp says that the node has no gap in any chain that it joins.
	caughtUp bool
}

func (e *extra) listen(ctx context.Context, address string) {
	for ; ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
		conn, err := network.Dial(ctx, address, feed.Path, nil)
		if err != nil {
			continue
		}
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		frames := transport.NewFrameReader(conn)
		for _, body, err := frames.Next(); err == nil; _, body, err = frames.Next() {
			e.handle(conn, e.crowd.decode(body))
		}
	}
}

func (e *extra) handle(conn net.Conn, d *feed.Down) {
	e.mu.Lock()
	defer e.mu.Unlock()
	var up feed.Up
	var configs []*cluster.Config
	switch e.heartbeat = cmp.Or(d.Heartbeat, e.heartbeat); {
	case d.Notice != nil && d.Notice.Leading >= max(e.term, 1):
		e.leader, e.term = conn, d.Notice.Leading
		e.Binding, e.Since = d.Notice.Binding, e.version
		up.Hello = &feed.Hello{Term: e.term, Registration: e.Registration}
		configs = slices.Collect(maps.Values(e.configs))
	case d.Update != nil:
		if e.version = d.Update.Delta.Version; e.herald {
			e.sendLocked(&up)
		}
	case d.Preview != nil:
		configs = d.Preview.Shards
	case d.Probe:
		e.sendLocked(&up)
	}
	e.reportLocked(&up, configs)
}

func (e *extra) catchUp() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.caughtUp = true
	e.reportLocked(new(feed.Up), slices.Collect(maps.Values(e.configs)))
}

func (e *extra) reportLocked(up *feed.Up, configs []*cluster.Config) {
	for _, c := range configs {
		r, member := answer(c, e.Peer)
		if !member {
			delete(e.configs, c.Shard)
			continue
		}
		r.CaughtUp = r.CaughtUp && e.caughtUp
		up.Reports, e.configs[c.Shard] = append(up.Reports, r), c
	}
	if up.Hello != nil || up.Reports != nil {
		e.sendLocked(up)
	}
}

func (e *extra) cutLocked() (cut []cluster.Peer) {
	dead := *e.crowd.dead.Load()
	for _, c := range e.configs {
		for _, m := range c.Members {
			if dead[m.Node] {
				cut = append(cut, m.Peer)
			}
		}
	}
	return cut
}

func (e *extra) sendLocked(up *feed.Up) {
	if up.Health.Cut, up.Audience = e.cutLocked(), e.herald; e.leader != nil {
		_, _ = e.leader.Write(feed.Encode(up))
	}
}

func (e *extra) beat(ctx context.Context) {
	for ctx.Err() == nil {
		e.mu.Lock()
		e.sendLocked(new(feed.Up))
		gap := e.heartbeat
		e.mu.Unlock()
		time.Sleep(gap)
	}
}

func startCrowd(ctx context.Context) *crowd {
	c := &crowd{seed: maphash.MakeSeed()}
	c.dead.Store(new(map[cluster.NodeName]bool))
	for i := range *scaleNodes {
		peer := cluster.Peer{Node: cluster.NodeName(fmt.Sprint("node-", i)), Run: cluster.RunID(maphash.Comparable(c.seed, i))}
		e := &extra{crowd: c, herald: i < cluster.Heralds, heartbeat: 100 * time.Millisecond, configs: map[cluster.ShardID]*cluster.Config{}, Registration: cluster.Registration{
			Knows: release.Highest,
			Peer:  peer, Address: fmt.Sprintf("host-%d:%d", i/3, 7400+i%3), Host: fmt.Sprint("host-", i/3), Rack: fmt.Sprint("rack-", i/3%4), Runs: []cluster.RunID{peer.Run},
		}}
		running, stop := context.WithCancel(ctx)
		c.nodes, e.stop = append(c.nodes, e), stop
		go e.beat(running)
		for _, address := range scalePeers() {
			go e.listen(running, address)
		}
	}
	return c
}

// kill stops some of one rack's nodes.
func (c *crowd) kill(count int) {
	dead := map[cluster.NodeName]bool{}
	for _, e := range c.nodes {
		if e.Rack == "rack-0" && len(dead) < count {
			dead[e.Node] = true
			e.stop()
		}
	}
	c.dead.Store(&dead)
	for _, e := range c.nodes {
		e.mu.Lock()
		if len(e.cutLocked()) > 0 && !dead[e.Node] {
			e.sendLocked(new(feed.Up))
		}
		e.mu.Unlock()
	}
}

// mapsAreCurrent reports whether every live herald has a map whose chains are open and alive.
func (c *crowd) mapsAreCurrent() bool {
	m, dead := c.newest.Load(), *c.dead.Load()
	return m != nil && !slices.ContainsFunc(m.Shards, func(config *cluster.Config) bool {
		return !config.Open || slices.ContainsFunc(config.Members, func(m cluster.Member) bool { return dead[m.Node] })
	}) && !slices.ContainsFunc(c.nodes, func(e *extra) bool {
		e.mu.Lock()
		defer e.mu.Unlock()
		return e.herald && !dead[e.Node] && e.version < m.Version
	})
}

// BenchmarkScale runs three member processes under a crowd, and logs the cost of each event:
//
//	go test -run '^$' -bench Scale -benchtime 1x ./internal/membership -nodes 3000 -shards 5000
func BenchmarkScale(b *testing.B) {
	processes := map[string]*exec.Cmd{}
	for _, address := range scalePeers() {
		cmd := exec.CommandContext(b.Context(), os.Args[0], os.Args[1:]...)
		cmd.Env = append(os.Environ(), "GOMAXPROCS=2", "SCALE_MEMBER="+address, "SCALE_DIR="+b.TempDir())
		cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
		check(b, cmd.Start())
		b.Cleanup(func() { _ = cmd.Wait() })
		processes[address] = cmd
	}
	client := admin.NewClient(network, scalePeers())
	leader := func() (cmd *exec.Cmd) {
		eventually(b, "there is a leader", func() bool {
			s, err := client.Status(b.Context())
			if err == nil && s.Current {
				cmd = processes[s.Membership[slices.IndexFunc(s.Membership, func(m admin.ServiceMember) bool { return m.Leader })].Address]
			}
			return cmd != nil
		})
		return cmd
	}
	c := new(crowd)
	measure := func(event string, do func()) {
		proc := must(procfs.NewProc(leader().Process.Pid))(b)
		before, began, received := must(proc.Stat())(b), time.Now(), c.received.Load()
		do()
		eventually(b, event+" is over", c.mapsAreCurrent)
		after := must(proc.Stat())(b)
		m := c.newest.Load()
		var epochs cluster.Epoch
		for _, config := range m.Shards {
			epochs += config.Epoch
		}
		b.Logf("%-28s %5.2f s; leader %5.2f CPU s, %3d MB; %4d MB sent; version %d; %d epochs", event, time.Since(began).Seconds(),
			after.CPUTime()-before.CPUTime(), after.ResidentMemory()>>20, (c.received.Load()-received)>>20, m.Version, epochs)
	}
	defer func() {
		if s, err := client.Status(b.Context()); b.Failed() && err == nil {
			b.Log(s.Problem)
		}
	}()
	measure("cold start", func() { c = startCrowd(b.Context()) })
	measure("10 s idle", func() { time.Sleep(10 * time.Second) })
	measure("3% of nodes die", func() { c.kill(*scaleNodes * 3 / 100) })
	time.Sleep(2 * time.Second)
	measure("25% of nodes die", func() { c.kill(*scaleNodes / 4) })
	measure("joiners catch up over 10 s", func() {
		began := time.Now()
		for i, e := range c.nodes {
			time.Sleep(time.Until(began.Add(10 * time.Second * time.Duration(i) / time.Duration(len(c.nodes)))))
			e.catchUp()
		}
	})
	old := leader()
	began := time.Now()
	check(b, old.Process.Kill())
	_, _ = old.Process.Wait()
	leader()
	b.Logf("a new leader after %.2f s", time.Since(began).Seconds())
	measure("its first 3 s", func() { time.Sleep(3 * time.Second) })
}

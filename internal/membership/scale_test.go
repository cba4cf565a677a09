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
	"syscall"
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
	scaleLeader = flag.Bool("with-leader", false, "freeze the leader too when BenchmarkScale loses a rack")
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
	// up and down count the frames to and from the leader.
	up, down atomic.Int64
	newest   atomic.Pointer[cluster.Map]
	applying sync.Mutex
	dead     atomic.Pointer[map[cluster.NodeName]bool]
	// openedAt has, by shard, the time at which a tail first heard that a chain without dead members is open.
	openedAt sync.Map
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
	// herald says that clients ask the node for the map.
	herald bool

	mu        sync.Mutex
	leader    net.Conn
	term      uint64
	version   cluster.MapVersion
	heartbeat time.Duration
	beatAt    time.Time
	configs   map[cluster.ShardID]*cluster.Config
	reports   map[cluster.ShardID]cluster.Report
	unsent    []cluster.Report
	// misses says that the node has noticed its dead neighbours.
	misses bool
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
	if e.crowd.isDead(e.Node) {
		return
	}
	if conn == e.leader {
		e.crowd.down.Add(1)
	}
	switch e.heartbeat = cmp.Or(d.Heartbeat, e.heartbeat); {
	case d.Notice != nil && d.Notice.Leading >= max(e.term, 1):
		e.leader, e.term = conn, d.Notice.Leading
		e.Binding, e.Since, e.unsent = d.Notice.Binding, e.version, slices.Collect(maps.Values(e.reports))
		e.sendLocked(&feed.Up{Hello: &feed.Hello{Term: e.term, Registration: e.Registration}})
	case d.Update != nil:
		if e.version = d.Update.Delta.Version; e.herald {
			e.sendLocked(new(feed.Up))
		}
	case d.Preview != nil:
		e.takeLocked(d.Preview.Shards)
	case d.Probe:
		e.sendLocked(new(feed.Up))
	}
}

func (e *extra) catchUp() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.caughtUp = true
	e.takeLocked(slices.Collect(maps.Values(e.configs)))
}

// takeLocked reports as replicas do: first that they have taken their epochs, and then what has come of those.
func (e *extra) takeLocked(configs []*cluster.Config) {
	var taken, done []cluster.Report
	missed := len(e.cutLocked())
	for _, c := range configs {
		r, member := answer(c, e.Peer)
		if !member {
			delete(e.configs, c.Shard)
			continue
		}
		if full := c.FullMembers(); c.Open && full[len(full)-1].Peer == e.Peer && !e.crowd.hasDead(c) {
			e.crowd.openedAt.LoadOrStore(c.Shard, time.Now())
		}
		if e.reports[c.Shard].Epoch != r.Epoch {
			taken = append(taken, cluster.Report{Shard: r.Shard, Epoch: r.Epoch})
		}
		r.CaughtUp, r.WantOpen = r.CaughtUp && e.caughtUp, r.WantOpen && !c.Open
		done, e.configs[c.Shard] = append(done, r), c
	}
	e.reportLocked(taken, len(e.cutLocked()) != missed)
	e.reportLocked(done, false)
}

func (e *extra) reportLocked(reports []cluster.Report, urgent bool) {
	for _, r := range reports {
		if old := e.reports[r.Shard]; r != old {
			urgent = urgent || !r.CanWait(old)
			e.reports[r.Shard], e.unsent = r, append(e.unsent, r)
		}
	}
	if urgent {
		e.sendLocked(new(feed.Up))
	}
}

func (e *extra) cutLocked() (cut []cluster.Peer) {
	for _, c := range e.configs {
		for _, m := range c.Members {
			if e.misses && e.crowd.isDead(m.Node) && !slices.Contains(cut, m.Peer) {
				cut = append(cut, m.Peer)
			}
		}
	}
	return cut
}

var usualPace = &cluster.Pace{WriteLoad: 123456.7, CPULoad: 0.0512345, NetLoad: 234567.8, Calls: 12.34567, BusyCores: 0.3456789, Of: [...]cluster.Range{
	cluster.Lag: {Known: true, Least: 0.0001234567, Most: 0.0004567891}, cluster.Loss: {Known: true},
	cluster.Trip: {Known: true, Least: 0.001234567, Most: 0.002345678}, cluster.Sync: {Known: true, Least: 0.001234567, Most: 0.002345678}, cluster.Read: {},
}}

func (e *extra) sendLocked(up *feed.Up) {
	if e.beatAt = time.Now(); e.leader == nil || e.crowd.isDead(e.Node) {
		return
	}
	up.Reports, e.unsent = e.unsent, nil
	up.Health.Cut, up.Health.Pace, up.Audience = e.cutLocked(), usualPace, e.herald
	e.crowd.up.Add(1)
	_, _ = e.leader.Write(feed.Encode(up))
}

func (e *extra) beat(ctx context.Context) {
	for ctx.Err() == nil {
		e.mu.Lock()
		if time.Since(e.beatAt) >= e.heartbeat {
			e.sendLocked(new(feed.Up))
		}
		due := e.beatAt.Add(e.heartbeat)
		e.mu.Unlock()
		time.Sleep(time.Until(due))
	}
}

func startCrowd(ctx context.Context) *crowd {
	c := &crowd{seed: maphash.MakeSeed()}
	c.dead.Store(new(map[cluster.NodeName]bool))
	for i := range *scaleNodes {
		peer := cluster.Peer{Node: cluster.NodeName(fmt.Sprint("node-", i)), Run: cluster.RunID(maphash.Comparable(c.seed, i))}
		e := &extra{crowd: c, herald: i < cluster.Heralds, heartbeat: 100 * time.Millisecond, Registration: cluster.Registration{
			Knows: release.Highest,
			Peer:  peer, Address: fmt.Sprintf("host-%d:%d", i/3, 7400+i%3), Host: fmt.Sprint("host-", i/3), Rack: fmt.Sprint("rack-", i/3%4), Runs: []cluster.RunID{peer.Run},
		}}
		e.configs, e.reports = map[cluster.ShardID]*cluster.Config{}, map[cluster.ShardID]cluster.Report{}
		c.nodes = append(c.nodes, e)
		go e.beat(ctx)
		for _, address := range scalePeers() {
			go e.listen(ctx, address)
		}
	}
	return c
}

func (c *crowd) isDead(name cluster.NodeName) bool { return (*c.dead.Load())[name] }

func (c *crowd) hasDead(config *cluster.Config) bool {
	return slices.ContainsFunc(config.Members, func(m cluster.Member) bool { return c.isDead(m.Node) })
}

// lose has some of one rack's nodes vanish, which closes no connection. Their neighbours notice that after missedAfter.
func (c *crowd) lose(count int) {
	const missedAfter = 200 * time.Millisecond
	dead := map[cluster.NodeName]bool{}
	for _, e := range c.nodes {
		if e.mu.Lock(); e.Rack == "rack-0" && len(dead) < count {
			dead[e.Node] = true
		}
		e.misses = false
		e.mu.Unlock()
	}
	c.dead.Store(&dead)
	c.openedAt.Clear()
	time.Sleep(missedAfter)
	for _, e := range c.nodes {
		e.mu.Lock()
		e.misses = true
		e.reportLocked(nil, len(e.cutLocked()) > 0)
		e.mu.Unlock()
	}
}

// waits returns how long after a time the chains were opened, the shortest first.
func (c *crowd) waits(since time.Time) (waits []time.Duration) {
	for _, at := range c.openedAt.Range {
		if wait := at.(time.Time).Sub(since); wait > 0 {
			waits = append(waits, wait.Round(time.Millisecond))
		}
	}
	slices.Sort(waits)
	return waits
}

// mapsAreCurrent reports whether every live herald has a map whose chains are open and alive.
func (c *crowd) mapsAreCurrent() bool {
	m := c.newest.Load()
	return m != nil && !slices.ContainsFunc(m.Shards, func(config *cluster.Config) bool {
		return !config.Open || c.hasDead(config)
	}) && !slices.ContainsFunc(c.nodes, func(e *extra) bool {
		e.mu.Lock()
		defer e.mu.Unlock()
		return e.herald && !c.isDead(e.Node) && e.version < m.Version
	})
}

// BenchmarkScale runs three member processes under a crowd, and prints the cost of each event:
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
		up, down := c.up.Load(), c.down.Load()
		do()
		eventually(b, event+" is over", c.mapsAreCurrent)
		after := must(proc.Stat())(b)
		m := c.newest.Load()
		var epochs cluster.Epoch
		for _, config := range m.Shards {
			epochs += config.Epoch
		}
		fmt.Printf("%-28s %5.2f s; leader %5.2f CPU s, %3d MB; frames %6d in, %6d out, of %3d MB; version %d; %d epochs\n", event, time.Since(began).Seconds(),
			after.CPUTime()-before.CPUTime(), after.ResidentMemory()>>20, c.up.Load()-up, c.down.Load()-down, (c.received.Load()-received)>>20, m.Version, epochs)
	}
	defer func() {
		if s, err := client.Status(b.Context()); b.Failed() && err == nil {
			b.Log(s.Problem)
		}
	}()
	measure("cold start", func() { c = startCrowd(b.Context()) })
	measure("10 s idle", func() { time.Sleep(10 * time.Second) })
	lose := func(event string, count int, with func()) {
		var began time.Time
		measure(event, func() {
			began = time.Now()
			with()
			c.lose(count)
		})
		waits := c.waits(began)
		fmt.Printf("  half of the tails could commit after %v, and all after %v\n", waits[len(waits)/2], waits[len(waits)-1])
		time.Sleep(2 * time.Second)
	}
	lose("3% of nodes vanish", *scaleNodes*3/100, func() {})
	if *scaleLeader {
		old := leader()
		lose("25% do, with the leader", *scaleNodes/4, func() { check(b, old.Process.Signal(syscall.SIGSTOP)) })
		return
	}
	lose("25% do", *scaleNodes/4, func() {})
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
	fmt.Printf("a new leader after %.2f s\n", time.Since(began).Seconds())
	measure("its first 3 s", func() { time.Sleep(3 * time.Second) })
}

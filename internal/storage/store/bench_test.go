package store

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// These benchmarks report the CPU time of the whole process, so flushes,
// compactions and reads count; the drawing of requests is taken out. They need
// millions of trades to reach a steady state:
//
//	go test ./internal/storage/store -run '^$' -bench . -benchtime 8000000x

// scenario is a node's share of a workload. Each shard has a market of its own.
type scenario struct {
	name                    string
	shards, realms, players int
	zipf, named             bool
	memory                  int64
}

var scenarios = []scenario{
	// The reference trade: 10 million keys, which fit in memory.
	{"warm", 16, 62, 1000, true, false, 4 << 30},
	{"named", 16, 62, 1000, true, true, 4 << 30},
	{"tight", 16, 62, 1000, true, false, 1 << 30},
	// About 1.3 GB on disk, ten times the budget. In the last, no player is favoured.
	{"cold", 4, 1000, 1000, true, false, 128 << 20},
	{"uniform", 4, 1000, 1000, false, false, 128 << 20},
}

const (
	tradesPerEntry = 64
	// logEntries is about what a log of 1 GiB holds, before it asks for flushes.
	logEntries = 1 << 30 / 245 / tradesPerEntry
	// tradesPerMillisecond is how fast the clock in the IDs runs.
	tradesPerMillisecond = 900
)

type benchNode struct {
	replicas []*replica
	market   *market
	written  *atomic.Int64
	// excluded is CPU time that is not the store's.
	excluded time.Duration
}

type countingFS struct {
	vfs.FS
	written *atomic.Int64
}

type countingFile struct {
	vfs.File
	written *atomic.Int64
}

func (c countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := c.FS.Create(name, category)
	return countingFile{f, c.written}, err
}

func (c countingFile) Write(b []byte) (int, error) {
	c.written.Add(int64(len(b)))
	return c.File.Write(b)
}

func (c countingFile) WriteAt(b []byte, offset int64) (int, error) {
	c.written.Add(int64(len(b)))
	return c.File.WriteAt(b, offset)
}

func newBenchNode(b *testing.B, s scenario) *benchNode {
	n := &benchNode{market: newMarket(s.realms, s.players, s.zipf), written: new(atomic.Int64)}
	dir := b.TempDir()
	e := newEnv(b, countingFS{vfs.Default, n.written}, s.memory)
	n.replicas = openReplicas(b, e, numbered(dir+"/", s.shards)...)
	for _, r := range n.replicas {
		r.forgetful = true
		n.market.load(r)
		r.flush()
	}
	n.quiesce()
	n.market.named = s.named
	return n
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		panic(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// quiesce flushes, and waits until the compactions have stopped writing.
func (n *benchNode) quiesce() {
	for _, r := range n.replicas {
		r.flush()
	}
	for last := int64(-1); last != n.written.Load(); time.Sleep(300 * time.Millisecond) {
		last = n.written.Load()
	}
}

// measure gives each shard in turn a batch, until b.N calls are done.
func (n *benchNode) measure(b *testing.B, unit string, draw func(*replica, []Call), run func(*replica, []Call)) {
	calls := make([]Call, tradesPerEntry)
	b.ReportAllocs()
	b.ResetTimer()
	cpu, written := cpuTime(), n.written.Load()
	for i := 0; i*len(calls) < b.N; i++ {
		r := n.replicas[i%len(n.replicas)]
		r.clock.Wall = startClock.Wall.Add(time.Duration(1+i*len(calls)/tradesPerMillisecond) * time.Millisecond)
		start := time.Now()
		draw(r, calls)
		n.excluded += time.Since(start)
		run(r, calls)
		if r.Applied().Seq-r.frozenAt.Seq >= cluster.Seq(logEntries/len(n.replicas)) {
			r.Flush()
		}
		r.owner.poll()
	}
	n.quiesce()
	b.ReportMetric(float64(cpuTime()-cpu-n.excluded)/float64(b.N), "cpu-ns/"+unit)
	b.ReportMetric(float64(n.written.Load()-written)/float64(b.N), "disk-B/"+unit)
	b.ReportMetric(0, "ns/op")
}

func eachScenario(b *testing.B, run func(*testing.B, *benchNode)) {
	for _, s := range scenarios {
		b.Run(s.name, func(b *testing.B) {
			// The trial run of one iteration would only repeat the loading.
			if b.N > 1 {
				run(b, newBenchNode(b, s))
			}
		})
	}
}

func wantApplied(b *testing.B) func(*Call, []byte) {
	return func(_ *Call, reply []byte) {
		if status := wire.Status(reply[0]); status != wire.Applied && status != wire.Refused {
			b.Fatalf("got %q", reply)
		}
	}
}

func BenchmarkHead(b *testing.B) {
	eachScenario(b, func(b *testing.B, n *benchNode) {
		reply := wantApplied(b)
		n.measure(b, "trade",
			func(r *replica, calls []Call) { n.market.draw(calls, r.clock.Wall) },
			func(r *replica, calls []Call) { r.executeAll(calls, reply) })
	})
}

// BenchmarkFollower applies entries that are made up, without a head, to look like those of trades.
func BenchmarkFollower(b *testing.B) {
	eachScenario(b, func(b *testing.B, n *benchNode) {
		var payload []byte
		size := 0
		n.measure(b, "trade",
			func(r *replica, _ []Call) {
				payload = n.market.entry(payload[:0], r.applied.Version, r.clock.Wall)
				size += len(payload)
			},
			func(r *replica, _ []Call) {
				r.apply(cluster.Entry{Position: cluster.Position{Epoch: 1, Seq: r.Applied().Seq + 1}, Payload: payload})
			})
		b.ReportMetric(float64(size)/float64(b.N), "entry-B/trade")
	})
}

func BenchmarkGet(b *testing.B) {
	eachScenario(b, func(b *testing.B, n *benchNode) {
		reply := wantApplied(b)
		n.measure(b, "get",
			func(_ *replica, calls []Call) { n.market.drawGets(calls) },
			func(r *replica, calls []Call) { r.executeAll(calls, reply) })
	})
}

// BenchmarkColdLogin reads whole players of Kestrel's shape from the disk, under eight layers of trades and some in memory.
func BenchmarkColdLogin(b *testing.B) {
	if b.N == 1 {
		return
	}
	const layers, entriesInLayer = 8, 100
	n := newBenchNode(b, scenario{shards: 4, realms: 20, players: 100, memory: 2 << 30})
	reply, trades := wantApplied(b), make([]Call, tradesPerEntry)
	for _, r := range n.replicas {
		n.market.loadInventories(r)
		for range layers + 1 {
			r.flush()
			for range entriesInLayer {
				n.market.draw(trades, r.clock.Wall)
				r.executeAll(trades, reply)
			}
		}
	}
	b.ReportAllocs()
	b.ResetTimer()
	cpu := cpuTime()
	for i := range b.N {
		n.replicas[i%len(n.replicas)].executeAll([]Call{n.market.drawLogin()}, reply)
	}
	b.ReportMetric(float64(cpuTime()-cpu)/float64(b.N), "cpu-ns/login")
}

package shares

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/catena"
	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

const (
	quiet, busy = "quiet", "busy"
	// The busy partition has this many tiny keys, which fill more than one reply, and as many saves as fill three.
	tinyKeys, saves, saveSize = 1_000_000, 500, 50_000
	guards                    = 100
	loadCores                 = 4
)

type bench struct {
	*testing.B
	cluster *testcluster.Cluster
}

// load keeps the busy partition busy until ctx ends, and counts the calls that succeed.
type load func(ctx context.Context, c *catena.Client, done *atomic.Int64)

func BenchmarkQuietPartition(b *testing.B) {
	cluster := testcluster.New(b, testcluster.Options{
		NodeMemory: bytesize.GiB, Settings: launch.Settings{Nodes: 3, Shards: 1}, MemberFlags: testcluster.PatientService,
	})
	whole := bench{b, cluster}
	whole.fill()
	for _, c := range []struct {
		name string
		load load
	}{
		{"calm", func(context.Context, *catena.Client, *atomic.Int64) {}},
		{"scans", scans("tiny/", 16)},
		{"scans of saves", scans("save/", 16)},
		{"scans and trades", both(scans("tiny/", 4), updates)},
		{"range guards", whole.guardedCommits()},
		{"trades", flood},
	} {
		for _, clients := range []string{"own process", "one client"} {
			b.Run(c.name+"/"+clients, func(b *testing.B) { bench{b, cluster}.time(c.load, clients == "one client") })
		}
	}
}

func (b bench) connect() *catena.Client {
	c, err := catena.NewClient(b.cluster.Address(), &catena.Options{Timeout: 30 * time.Second})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(c.Close)
	return c
}

func tiny(n int) string { return fmt.Sprintf("tiny/%07d", n) }

func (b bench) fill() {
	c := b.connect()
	var writers errgroup.Group
	writers.SetLimit(8)
	commit := func(txn *catena.Txn) {
		writers.Go(func() error { _, err := c.Commit(b.Context(), txn); return err })
	}
	for first := 0; first < tinyKeys; first += 500 {
		txn := catena.NewTxn(busy)
		for n := range 500 {
			txn.SetCounter(tiny(first+n), 1)
		}
		commit(txn)
	}
	for n := range saves {
		commit(catena.NewTxn(busy).Put(fmt.Sprint("save/", n), make([]byte, saveSize)))
	}
	if err := writers.Wait(); err != nil {
		b.Fatal(err)
	}
}

// repeat runs call on so many goroutines until ctx ends.
func repeat(ctx context.Context, goroutines int, done *atomic.Int64, call func() error) {
	var running sync.WaitGroup
	for range goroutines {
		running.Go(func() {
			for ctx.Err() == nil {
				if call() == nil {
					done.Add(1)
				}
			}
		})
	}
	running.Wait()
}

func both(first, second load) load {
	return func(ctx context.Context, c *catena.Client, done *atomic.Int64) {
		var running sync.WaitGroup
		running.Go(func() { second(ctx, c, new(atomic.Int64)) })
		first(ctx, c, done)
		running.Wait()
	}
}

// The calls of a load do not end with its context, so none is left in the nodes when the next case begins.
var lasting = context.Background()

func scans(prefix string, readers int) load {
	return func(ctx context.Context, c *catena.Client, done *atomic.Int64) {
		repeat(ctx, readers, done, func() error {
			_, err := c.Read(lasting, catena.NewQuery(busy).Paged().Scan(catena.Prefix(prefix), 0))
			return err
		})
	}
}

// updates rewrites keys in the range that the scans read.
func updates(ctx context.Context, c *catena.Client, done *atomic.Int64) {
	repeat(ctx, 2, done, func() error {
		_, err := c.Commit(lasting, catena.NewTxn(busy).Add(tiny(rand.IntN(tinyKeys)), 1))
		return err
	})
}

// guardedCommits reads the tiny keys in pages, and commits with all of their guards. The commit has a change of
// its own ahead of the conditions, so the head cannot remember them, and checks every key every time.
func (b bench) guardedCommits() load {
	return func(ctx context.Context, c *catena.Client, done *atomic.Int64) {
		var unchanged []catena.Condition
		for rest := catena.Prefix("tiny/"); len(unchanged) < guards; {
			got, err := c.Read(lasting, catena.NewQuery(busy).Scan(rest, tinyKeys/guards))
			if err != nil {
				b.Error(err)
				return
			}
			unchanged, rest.Start = append(unchanged, got.Pages[0].Unchanged()), got.Pages[0].Next
		}
		commit := func(txn *catena.Txn) error { _, err := c.Commit(lasting, txn); return err }
		if err := commit(catena.NewTxn(busy).Guard(unchanged...).Add("total", 1)); err != nil {
			b.Error(err)
		}
		repeat(ctx, 2, done, func() error { return commit(catena.NewTxn(busy).Add("total", 1).Require(unchanged...)) })
	}
}

func trade(partition string) *catena.Txn {
	txn := catena.NewTxn(partition)
	for range 4 {
		txn.Add(fmt.Sprint("gold/", rand.IntN(1000)), 1)
	}
	return txn
}

// flood offers trades faster than the shard takes them.
func flood(ctx context.Context, c *catena.Client, done *atomic.Int64) {
	var pending sync.WaitGroup
	finish := func(_ catena.Result, err error) {
		if pending.Done(); err == nil {
			done.Add(1)
		}
	}
	repeat(ctx, 3, new(atomic.Int64), func() error {
		pending.Add(1)
		if err := c.CommitAsync(lasting, trade(busy), finish); err != nil {
			pending.Done()
			time.Sleep(time.Millisecond)
		}
		return nil
	})
	pending.Wait()
}

func (b bench) time(l load, oneClient bool) {
	var (
		running sync.WaitGroup
		done    atomic.Int64
	)
	// Otherwise collecting the garbage of the replies takes every core from the nodes.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(loadCores))
	c := b.connect()
	ctx, stop := context.WithCancel(b.Context())
	running.Go(func() { l(ctx, c, &done) })
	time.Sleep(time.Second)
	before, began := done.Load(), time.Now()
	var got result
	if oneClient {
		got = probe(c)
	} else if err := probeElsewhere(b.cluster.Address(), &got); err != nil {
		b.Error(err)
	}
	b.ReportMetric(float64(done.Load()-before)/time.Since(began).Seconds(), "busy-calls/s")
	stop()
	running.Wait()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(got.Trade.Seconds()*1000, "trade-p99-ms")
	b.ReportMetric(got.Read.Seconds()*1000, "read-p99-ms")
	if got.Failed > 0 {
		b.Errorf("%d of the quiet partition's calls failed", got.Failed)
	}
}

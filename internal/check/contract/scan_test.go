package contract

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"example.com/catena"
	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// These benchmarks time scans through the client, on three real nodes. Run each once:
//
//	go test ./internal/check/contract -run '^$' -bench Scan -benchtime 1x

var scanScale = flag.Int("scan-scale", 1, "multiplies the keys of the scan benchmarks")

const scanned = "realm"

type scanBench struct {
	*testing.B
	cluster *testcluster.Cluster
	client  *catena.Client
}

func newScanBench(b *testing.B, memory bytesize.Size) *scanBench {
	cluster := testcluster.New(b, testcluster.Options{NodeMemory: memory, Settings: launch.Settings{Nodes: 3, Shards: 1}})
	c, err := catena.NewClient(cluster.Address(), &catena.Options{Timeout: time.Minute})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(c.Close)
	b.ReportMetric(0, "ns/op")
	return &scanBench{b, cluster, c}
}

// change calls add for each number below count, in transactions of 100.
func (s *scanBench) change(count int, add func(txn *catena.Txn, n int)) {
	var writers errgroup.Group
	writers.SetLimit(16)
	for first := 0; first < count; first += 100 {
		writers.Go(func() error {
			txn := catena.NewTxn(scanned)
			for n := first; n < min(first+100, count); n++ {
				add(txn, n)
			}
			_, err := s.client.Commit(s.Context(), txn)
			return err
		})
	}
	if err := writers.Wait(); err != nil {
		s.Fatal(err)
	}
}

func (s *scanBench) scan(prefix string, limit, want int) time.Duration {
	start := time.Now()
	got, err := s.client.Read(s.Context(), catena.NewQuery(scanned).Paged().Scan(catena.Prefix(prefix), limit))
	if err != nil {
		s.Error(err)
	} else if len(got.Pages[0].Items) != want {
		s.Errorf("%s has %d keys, want %d", prefix, len(got.Pages[0].Items), want)
	}
	return time.Since(start)
}

// report gives the time of the first scan, and the median of 51.
func (s *scanBench) report(name string, scan func() time.Duration) {
	times := make([]time.Duration, 51)
	for i := range times {
		times[i] = scan()
	}
	s.ReportMetric(float64(times[0].Microseconds()), name+"-first-µs")
	slices.Sort(times)
	s.ReportMetric(float64(times[len(times)/2].Microseconds()), name+"-µs")
}

// flush has every replica write its tables, as a checksum does.
func (s *scanBench) flush() { verify(s.B, s.cluster) }

func (s *scanBench) reportPeakMemory() {
	var peak uint64
	for _, node := range s.cluster.Nodes() {
		proc, err := procfs.NewProc(node.PID())
		if err != nil {
			s.Fatal(err)
		}
		status, _ := proc.NewStatus()
		peak = max(peak, status.VmHWM)
	}
	s.ReportMetric(float64(peak>>20), "peak-MiB")
}

func player(n int) string { return fmt.Sprintf("player/%08d/", n) }
func job(n int) string    { return fmt.Sprintf("job/%08d", n) }

func BenchmarkScanAfterPrefixDeletes(b *testing.B) {
	s, players := newScanBench(b, 256*bytesize.MiB), 600_000**scanScale
	s.change(players, func(txn *catena.Txn, n int) {
		txn.SetCounter(player(n)+"gold", 1).Put(player(n)+"name", []byte("name"))
	})
	scan := func() time.Duration { return s.scan(player(10*rand.IntN(players/10)), 0, 2) }
	s.flush()
	s.report("fresh", scan)
	s.change(players/10*9, func(txn *catena.Txn, n int) { txn.DeletePrefix(player(n + n/9 + 1)) })
	s.report("deleted", scan)
	s.flush()
	s.report("flushed", scan)
	var readers sync.WaitGroup
	for range 64 {
		readers.Go(func() {
			for range 50 {
				scan()
			}
		})
	}
	readers.Wait()
	s.reportPeakMemory()
}

func BenchmarkScanOfAQueue(b *testing.B) {
	for name, flushed := range map[string]bool{"pushed in memory": false, "pushed to disk": true} {
		b.Run(name, func(b *testing.B) {
			s, jobs := newScanBench(b, 2*bytesize.GiB), 500_000**scanScale
			scan := func() time.Duration { return s.scan("job/", 1, 1) }
			s.change(2, func(txn *catena.Txn, n int) { txn.Put(job(jobs+n), nil) })
			s.report("fresh", scan)
			if s.change(jobs, func(txn *catena.Txn, n int) { txn.Put(job(n), []byte("work")) }); flushed {
				s.flush()
			}
			s.change(jobs, func(txn *catena.Txn, n int) { txn.Delete(job(n)) })
			s.report("deleted", scan)
			s.flush()
			s.report("flushed", scan)
		})
	}
}

func BenchmarkScanAfterNewKeys(b *testing.B) {
	s := newScanBench(b, 2*bytesize.GiB)
	scan := func() time.Duration { return s.scan("job/", 1, 1) }
	write := func(count int) time.Duration {
		s.change(count, func(txn *catena.Txn, _ int) { txn.Put(job(rand.IntN(1e8)), nil) })
		// A get waits until the tail has applied the writes, which is no part of the scan's cost.
		if _, err := s.client.Get(s.Context(), scanned, "none"); err != nil {
			s.Fatal(err)
		}
		return scan()
	}
	s.report("fresh", func() time.Duration { return write(1) })
	s.report("written", func() time.Duration { return write(23_000 * *scanScale) })
}

// BenchmarkScanOfALogin reads players of 111 keys, with 180 trades of the realm's online tenth between two logins.
func BenchmarkScanOfALogin(b *testing.B) {
	s, players := newScanBench(b, 2*bytesize.GiB), 100**scanScale
	s.change(110*players, func(txn *catena.Txn, n int) {
		if key := fmt.Sprint(player(n/110), n%110); n%110 < 10 {
			txn.SetCounter(key, 0)
		} else {
			txn.Put(key, make([]byte, 200))
		}
	})
	s.change(players, func(txn *catena.Txn, n int) { txn.Put(player(n)+"save", make([]byte, 52_000)) })
	s.flush()
	scan := func() time.Duration { return s.scan(player(rand.IntN(players)), 0, 111) }
	s.report("quiet", scan)
	var trades, stop atomic.Int64
	var traders sync.WaitGroup
	for range 32 {
		traders.Go(func() {
			for ; stop.Load() == 0; trades.Add(1) {
				txn := catena.NewTxn(scanned)
				for range 5 {
					txn.Add(fmt.Sprint(player(rand.IntN(players/10)), rand.IntN(10)), 1)
				}
				if _, err := s.client.Commit(s.Context(), txn); err != nil {
					s.Error(err)
				}
			}
		})
	}
	s.report("trading", func() time.Duration {
		for next := trades.Load() + 180; trades.Load() < next; {
			time.Sleep(100 * time.Microsecond)
		}
		return scan()
	})
	stop.Store(1)
	traders.Wait()
}

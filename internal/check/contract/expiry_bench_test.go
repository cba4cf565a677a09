package contract

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/catena"
	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/check/testcluster"
)

var slowestLoad = flag.Int("slowest-load", 100_000, "keys a second that BenchmarkExpiry counts on loading")

// BenchmarkExpiry has keys of one shard fall due in the same millisecond. One caller trades on that shard, and from a second later another scans them.
func BenchmarkExpiry(b *testing.B) {
	for _, c := range []struct{ keys, inPartition int }{{1000, 1000}, {1_000_000, 1_000_000}, {1_000_000, 10}} {
		keys := c.keys * *scanScale
		b.Run(fmt.Sprint(keys, "-in-partitions-of-", c.inPartition), func(b *testing.B) {
			newScanBench(b, 512*bytesize.MiB).expireAtOnce(keys, c.inPartition)
		})
	}
}

func (s *scanBench) must(_ any, err error) {
	if err != nil {
		s.Fatal(err)
	}
}

func (s *scanBench) expireAtOnce(keys, inPartition int) {
	deadline := time.Now().Add(3*time.Second + time.Duration(keys)*time.Second/time.Duration(*slowestLoad))
	partitionOf := func(n int) string { return fmt.Sprint("mail-", n/inPartition) }
	var writers errgroup.Group
	writers.SetLimit(256)
	for first, each := 0, min(inPartition, 100); first < keys; first += each {
		writers.Go(func() error {
			txn := catena.NewTxn(partitionOf(first))
			for n := first; n < first+each; n++ {
				txn.Put(job(n), make([]byte, 50)).ExpireAt(job(n), deadline)
			}
			_, err := s.client.Commit(s.Context(), txn)
			return err
		})
	}
	s.must(nil, writers.Wait())
	if s.flush(); time.Until(deadline) < time.Second {
		s.Fatal("the keys took too long to load")
	}
	time.Sleep(time.Until(deadline) - time.Second)
	s.tradeWhile("before", func() bool { return time.Now().Before(deadline) })
	var (
		watchers errgroup.Group
		swept    atomic.Bool
	)
	watchers.Go(func() error {
		defer swept.Store(true)
		err := awaitExpiries(s.cluster, keys)
		s.ReportMetric(float64(time.Since(deadline).Milliseconds()), "all-gone-ms")
		return err
	})
	var slowestScan time.Duration
	watchers.Go(func() error {
		for time.Sleep(time.Until(deadline.Add(time.Second))); !swept.Load(); time.Sleep(10 * time.Millisecond) {
			start, partition := time.Now(), partitionOf(rand.IntN(keys))
			if got, err := s.client.Read(s.Context(), catena.NewQuery(partition).Paged().Scan(catena.Range{}, 1)); err != nil || len(got.Pages[0].Items) > 0 {
				return cmp.Or(err, fmt.Errorf("a scan of %s shows a key %v after its deadline", partition, start.Sub(deadline)))
			}
			slowestScan = max(slowestScan, time.Since(start))
		}
		return nil
	})
	s.tradeWhile("during", func() bool { return !swept.Load() })
	s.must(nil, watchers.Wait())
	s.ReportMetric(float64(slowestScan.Milliseconds()), "slowest-scan-ms")
	s.reportPeakMemory()
}

var expiredSeries = regexp.MustCompile(`(?m)^catena_keys_expired_total (.*)`)

// awaitExpiries goes by the metrics, since a read would itself expire the keys that it meets.
func awaitExpiries(c *testcluster.Cluster, keys int) error {
	for began := time.Now(); ; time.Sleep(time.Since(began) / 100) {
		var sum float64
		for _, node := range c.Nodes() {
			response, err := http.Get("http://" + node.Address + "/metrics")
			if err != nil {
				return err
			}
			text, err := io.ReadAll(response.Body)
			if response.Body.Close(); err != nil {
				return err
			}
			expired, err := strconv.ParseFloat(string(expiredSeries.FindSubmatch(text)[1]), 64)
			if sum += expired; err != nil {
				return err
			}
		}
		if sum >= float64(keys) {
			return nil
		}
	}
}

func (s *scanBench) tradeWhile(name string, more func() bool) {
	var waits []time.Duration
	for len(waits) == 0 || more() {
		start := time.Now()
		s.must(s.client.Commit(s.Context(), catena.NewTxn("market").Add("alice/gold", -1).Add("bob/gold", 1)))
		waits = append(waits, time.Since(start))
	}
	slices.Sort(waits)
	s.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), name+"-p99-µs")
}

// BenchmarkSmallOperations times one call at a time on a partition of few keys, and of many.
func BenchmarkSmallOperations(b *testing.B) {
	for _, keys := range []int{1000, 1_000_000 * *scanScale} {
		b.Run(fmt.Sprint(keys), func(b *testing.B) {
			s, ctx := newScanBench(b, 512*bytesize.MiB), b.Context()
			s.change(keys, func(txn *catena.Txn, n int) { txn.Put(job(n), make([]byte, 16)) })
			s.flush()
			all, paid := catena.Prefix("job/"), catena.NamedID("paid")
			s.must(s.client.Commit(ctx, catena.NewTxn(scanned).WithID(paid).Put("note", make([]byte, 4000))))
			median := func(name string, calls int, call func() (any, error)) {
				times := make([]time.Duration, calls)
				for i := range times {
					start := time.Now()
					s.must(call())
					times[i] = time.Since(start)
				}
				slices.Sort(times)
				s.ReportMetric(float64(times[calls/2].Microseconds()), name+"-µs")
			}
			txn := func() *catena.Txn { return catena.NewTxn(scanned).Add("gold", 1) }
			median("first-20", 501, func() (any, error) { return s.client.Read(ctx, catena.NewQuery(scanned).Scan(all, 20)) })
			median("last-20", 501, func() (any, error) { return s.client.Read(ctx, catena.NewQuery(scanned).ScanReverse(all, 20)) })
			median("commit", 501, func() (any, error) { return s.client.Commit(ctx, txn()) })
			median("with-get", 501, func() (any, error) { return s.client.Commit(ctx, txn().Get("note")) })
			median("with-ttl", 501, func() (any, error) { return s.client.Commit(ctx, txn().PutFor("lock", nil, time.Minute)) })
			median("peek", 501, func() (any, error) { return s.client.Peek(ctx, scanned, paid) })
			median("count", 3, func() (any, error) {
				count, err := s.client.Count(ctx, scanned, all)
				if err == nil && count != keys {
					err = fmt.Errorf("counted %d keys", count)
				}
				return nil, err
			})
			median("scan-all", 3, func() (any, error) { return s.client.ScanAll(ctx, scanned, all) })
		})
	}
}

// BenchmarkExpiryUnderLoad puts keys that last a second for as long and as fast as a shard takes them. The sweep must keep up.
func BenchmarkExpiryUnderLoad(b *testing.B) {
	for _, inCommit := range []int{1, 100} {
		b.Run(fmt.Sprint(inCommit, "-in-a-commit"), func(b *testing.B) {
			const length, ttl = 15 * time.Second, time.Second
			s := newScanBench(b, 512*bytesize.MiB)
			var (
				writers errgroup.Group
				made    atomic.Int64
			)
			for end, i := time.Now().Add(length), 0; i < 1000/min(inCommit, 10); i++ {
				writers.Go(func() (err error) {
					for time.Now().Before(end) && err == nil {
						last := int(made.Add(int64(inCommit)))
						txn := catena.NewTxn(fmt.Sprint("mail-", last/inCommit%10_000))
						for n := last - inCommit; n < last; n++ {
							txn.PutFor(job(n), make([]byte, 50), ttl)
						}
						_, err = s.client.Commit(s.Context(), txn)
					}
					return err
				})
			}
			s.must(nil, writers.Wait())
			due := time.Now().Add(ttl)
			s.must(nil, awaitExpiries(s.cluster, int(made.Load())))
			s.ReportMetric(float64(time.Since(due).Milliseconds()), "last-late-ms")
			s.ReportMetric(float64(made.Load())/length.Seconds(), "keys/s")
			s.reportPeakMemory()
		})
	}
}

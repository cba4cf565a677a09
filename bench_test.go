//go:build unix

package catena

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

// benchClient talks to five fake nodes with 16 shards. They run in this
// process, so the CPU time that a benchmark reports includes theirs.
func benchClient(b *testing.B) (c *Client, realms []string) {
	f := newFakeCluster(b, 5, 16)
	f.publishEach(func(shard int) []int { return []int{shard % 5, (shard + 1) % 5, (shard + 2) % 5} })
	traded := (&wire.Outcome{Status: wire.Applied, Version: 1 << 30, Counters: []int64{1e6, 1e6, 1e3, 1e3}}).Append(nil)
	got := (&wire.Value{Kind: wire.Counter, Version: 1 << 30, Counter: 1e6}).Append(applied.Append(nil))
	for _, n := range f.nodes {
		n.respondWith(func(b []byte, r *wire.Request) []byte {
			if r.Kind == wire.KindRead {
				return append(b, got...)
			}
			return append(b, traded...)
		})
	}
	for i := range 1000 {
		realms = append(realms, fmt.Sprint("realm-", i))
	}
	c = f.client(nil)
	beginCommit(b, c, put("p")).expect(Applied)
	before := cpuTime(b)
	b.Cleanup(func() { b.ReportMetric(float64(cpuTime(b)-before)/float64(b.N), "cpu-ns/op") })
	b.ReportAllocs()
	b.ResetTimer()
	return c, realms
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

var receipt = make([]byte, 128)

func trade(t *Txn, realms []string) *Txn {
	return t.Reset(realms[rand.IntN(len(realms))]).
		Spend("p123/gold", 50).Add("p456/gold", 50).Spend("p456/item3", 1).Add("p123/item3", 1).Put("p123/receipt", receipt)
}

// closedLoop runs b.N calls in chains, each of which starts a call when its last one ends.
func closedLoop(b *testing.B, chains int, newChain func(next func(error)) (start func() error)) {
	var all sync.WaitGroup
	for i := range chains {
		left := (b.N + i) / chains
		var start func() error
		next := func(err error) {
			if left--; err == nil && left >= 0 {
				if err = start(); err == nil {
					return
				}
			}
			if err != nil {
				b.Error(err)
			}
			all.Done()
		}
		start = newChain(next)
		all.Add(1)
		next(nil)
	}
	all.Wait()
}

func BenchmarkCommitAsync(b *testing.B) {
	c, realms := benchClient(b)
	closedLoop(b, 4096, func(next func(error)) func() error {
		txn, done := new(Txn), func(_ Result, err error) { next(err) }
		return func() error { return c.CommitAsync(context.Background(), trade(txn, realms), done) }
	})
}

func BenchmarkReadAsync(b *testing.B) {
	c, realms := benchClient(b)
	closedLoop(b, 4096, func(next func(error)) func() error {
		q, done := NewQuery(realms[rand.IntN(len(realms))]).Get("p123/gold"), func(_ Snapshot, err error) { next(err) }
		return func() error { return c.ReadAsync(context.Background(), q, done) }
	})
}

func BenchmarkSaveAsync(b *testing.B) {
	c, realms := benchClient(b)
	save := make([]byte, 52_000)
	closedLoop(b, 16, func(next func(error)) func() error {
		txn, done := NewTxn(realms[rand.IntN(len(realms))]).Put("p123/save", save), func(_ Result, err error) { next(err) }
		return func() error { return c.CommitAsync(context.Background(), txn, done) }
	})
}

func BenchmarkCommit(b *testing.B) {
	for _, callers := range []int{1, 4096} {
		b.Run(fmt.Sprint("callers=", callers), func(b *testing.B) {
			c, realms := benchClient(b)
			var all sync.WaitGroup
			var started atomic.Int64
			for range callers {
				all.Go(func() {
					for txn := new(Txn); started.Add(1) <= int64(b.N); {
						if _, err := c.Commit(context.Background(), trade(txn, realms)); err != nil {
							b.Error(err)
						}
					}
				})
			}
			all.Wait()
		})
	}
}

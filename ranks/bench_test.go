package ranks

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// BenchmarkAMillionPlayers asks for five neighbours on each side while scores change, and then audits the ranks. Run it with -benchtime 1x.
func BenchmarkAMillionPlayers(b *testing.B) {
	const players, batch, readers, writers, period = 1_000_000, 20, 32, 8, 10 * time.Second
	cluster := testcluster.New(b, testcluster.Options{
		Settings: launch.Settings{Nodes: 3, Shards: 1}, NodeMemory: 4 << 30, MemberFlags: testcluster.PatientService,
	})
	c, err := catena.NewClient(cluster.Address(), &catena.Options{Timeout: time.Minute})
	must(b, err)
	defer c.Close()
	ctx, board := b.Context(), Board{"boards", "all"}
	// Low scores are common and have many equals, and a few players are far busier than the rest.
	uneven := func(most float64) int64 { x := rand.Float64(); return int64(most * x * x * x) }
	work := func(callers int, more func() bool, call func() error) *sync.WaitGroup {
		var group sync.WaitGroup
		for range callers {
			group.Go(func() {
				for more() {
					if err := call(); err != nil {
						b.Error(err)
						return
					}
				}
			})
		}
		return &group
	}
	set := func(first, count int64) error {
		_, err := c.Update(ctx, board.Partition, func(run *catena.Run) (err error) {
			for i := first; i < first+count && err == nil; i++ {
				err = board.Set(run, fmt.Sprint(i), uneven(10_000_000))
			}
			return err
		})
		return err
	}
	var begun, loaded, reads, writes atomic.Int64
	work(64, func() bool { return begun.Add(batch) <= players }, func() error { return set(loaded.Add(batch)-batch, batch) }).Wait()

	for b.Loop() {
		timed, cancel := context.WithTimeout(ctx, period)
		running := func() bool { return timed.Err() == nil }
		changing := work(writers, running, func() error { writes.Add(1); return set(uneven(players), 1) })
		work(readers, running, func() error {
			reads.Add(1)
			_, _, err := board.Around(ctx, c, fmt.Sprint(uneven(players)), 5)
			return err
		}).Wait()
		changing.Wait()
		cancel()
	}
	b.ReportMetric(float64(reads.Load())/b.Elapsed().Seconds(), "arounds/s")
	b.ReportMetric(float64(writes.Load())/b.Elapsed().Seconds(), "changes/s")

	var all []int64
	for item, err := range c.Browse(ctx, board.Partition, catena.Prefix(board.scoreKey(""))) {
		must(b, err)
		all = append(all, item.Counter)
	}
	slices.Sort(all)
	for range 1000 {
		got, _, err := board.Around(ctx, c, fmt.Sprint(rand.IntN(players)), 5)
		must(b, err)
		for _, e := range got {
			if notHigher, _ := slices.BinarySearch(all, e.Score+1); e.Rank != int64(players-notHigher+1) {
				b.Fatalf("%v has %d above it", e, players-notHigher)
			}
		}
	}
}

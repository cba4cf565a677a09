package sim

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/check/testsize"
)

// Most runs keep next to nothing, so by default the collector would take a third of the time. The limit is for the large ones.
func TestMain(m *testing.M) {
	debug.SetGCPercent(600)
	debug.SetMemoryLimit(2500 << 20)
	slog.SetDefault(slog.New(slog.DiscardHandler))
	m.Run()
}

// This is not parallel: beside the large runs, each of its many collections would mark their heaps too.
func TestFixedSeeds(t *testing.T) {
	var (
		total Counts
		pairs Pairs
		runs  errgroup.Group
	)
	results := make([]Result, 2500)
	if testing.Short() {
		results = results[:250]
	}
	cores := min(runtime.GOMAXPROCS(0), 6)
	testcluster.TakeCores(t, cores)
	runs.SetLimit(cores)
	for seed := range results {
		runs.Go(func() error { results[seed] = Run(Options{Seed: uint64(seed)}); return nil })
	}
	_ = runs.Wait()
	for seed, result := range results {
		if result.Err != nil {
			t.Errorf("go run ./cmd/simulate --trace --seed %d: %v", seed, result.Err)
		}
		total.Add(result.Counts)
		pairs.Add(result.Pairs)
	}
	if missing := pairs.Missing(); len(missing) > 0 && !testing.Short() {
		t.Errorf("no applied call has had %q", missing)
	}
	for counter, n := range total {
		if n < 170 && !testing.Short() {
			t.Errorf("the seeds reach only %d %v", n, Counter(counter))
		}
	}
}

func TestLargeCluster(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	large := drawSettings(random, Options{Nodes: 120, Shards: 600})
	// After a rebuild every shard asks every node, which takes minutes to simulate.
	large.faultKinds = slices.DeleteFunc(large.faultKinds, func(kind int) bool { return faults[kind].name == "service lost or rolled back" })
	result := newWorld(large, random, nil).runToEnd()
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	if result.Counts[Epochs] <= 600 {
		t.Errorf("no chain was repaired: %d epochs", result.Counts[Epochs])
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		var first, second bytes.Buffer
		traced := Run(Options{Seed: seed, Trace: &first})
		Run(Options{Seed: seed, Trace: &second})
		if first.Len() == 0 || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Fatalf("seed %d gives two different traces", seed)
		}
		if silent := Run(Options{Seed: seed}); silent != traced {
			t.Fatalf("tracing changes seed %d: %+v, not %+v", seed, traced, silent)
		}
	}
}

package sim

import (
	"bytes"
	"testing"
)

func TestFixedSeeds(t *testing.T) {
	t.Parallel()
	var total Counts
	for seed := range uint64(2500) {
		result := Run(Options{Seed: seed})
		if result.Err != nil {
			t.Fatalf("go run ./cmd/simulate --trace --seed %d: %v", seed, result.Err)
		}
		total.Add(result.Counts)
	}
	for counter, n := range total {
		if n < 170 {
			t.Errorf("the seeds reach only %d %v", n, Counter(counter))
		}
	}
}

func TestLargeCluster(t *testing.T) {
	t.Parallel()
	result := Run(Options{Seed: 1, Nodes: 120, Shards: 600})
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

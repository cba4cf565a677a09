package bench

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// The plain version of an alias table is the weights themselves.
func TestAnAliasTableGivesEachIndexItsWeight(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		weights := append(rapid.SliceOfN(rapid.OneOf(rapid.Just(0.0), rapid.Float64Range(0, 100)), 0, 50).Draw(t, "weights"), 1)
		table, chances, sum := newAliasTable(weights), make([]float64, len(weights)), 0.0
		for i, cell := range table {
			keep := float64(cell.keep) / (1 << 32)
			chances[i] += keep / float64(len(table))
			chances[cell.other] += (1 - keep) / float64(len(table))
			sum += weights[i]
		}
		for i, w := range weights {
			if math.Abs(chances[i]-w/sum) > 1e-8 || w == 0 && chances[i] != 0 {
				t.Fatalf("index %d has the chance %v, want %v", i, chances[i], w/sum)
			}
		}
	})
}

// share returns how often 200,000 draws of the workload's trades pass the test.
func share(w Workload, due time.Duration, test func(trade) bool) float64 {
	const draws = 200_000
	p, random, passed := newPicker(&w), rand.New(rand.NewPCG(1, 2)), 0
	for range draws {
		if test(p.trade(random, p.realm(random, due))) {
			passed++
		}
	}
	return float64(passed) / draws
}

func TestTradesFollowTheWorkload(t *testing.T) {
	// The sum of i^-0.99 for i from 1 to 1,000.
	const zipfSum = 7.729
	with := func(change func(*Workload)) Workload {
		w := Reference()
		change(&w)
		return w
	}
	hotSpot := with(func(w *Workload) { w.HotSpot, w.HotSpotEvery = 0.4, 5*time.Second })
	hotKey := with(func(w *Workload) { w.HotKey = true })
	for _, c := range []struct {
		name     string
		workload Workload
		due      time.Duration
		test     func(trade) bool
		want     float64
	}{
		{"the top player buys", Reference(), 0, func(t trade) bool { return t.buyer == 0 }, 1 / zipfSum},
		{"the tenth player buys", Reference(), 0, func(t trade) bool { return t.buyer == 9 }, math.Pow(10, -0.99) / zipfSum},
		{"realms are uniform", Reference(), 0, func(t trade) bool { return t.realm < 250 }, 0.25},
		{"items are uniform", Reference(), 0, func(t trade) bool { return t.item == counters-1 }, 1.0 / items},
		{"all are sound", Reference(), 0, func(t trade) bool { return t.buyer != t.seller && t.price >= 1 && t.price <= 100 && t.id.IsZero() }, 1},
		{"skewed realms", with(func(w *Workload) { w.RealmSkew = 0.99 }), 0, func(t trade) bool { return t.realm == 0 }, 1 / zipfSum},
		{"the hot spot", hotSpot, time.Second, func(t trade) bool { return t.realm == 0 }, 0.4},
		{"the hot spot has moved", hotSpot, 11 * time.Second, func(t trade) bool { return t.realm == 2 }, 0.4},
		{"the hot player takes part", hotKey, 0, func(t trade) bool { return (t.buyer == 0) != (t.seller == 0) }, 1},
		{"the hot player buys", hotKey, 0, func(t trade) bool { return t.buyer == 0 }, 0.5},
		{"refusals", with(func(w *Workload) { w.Refusals = 0.3 }), 0, func(t trade) bool { return t.price == unpayable }, 0.3},
	} {
		if got := share(c.workload, c.due, c.test); math.Abs(got-c.want) > 0.004 || c.want == 1 && got != 1 {
			t.Errorf("%s: the share is %.4f, want %.4f", c.name, got, c.want)
		}
	}
}

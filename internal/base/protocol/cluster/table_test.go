package cluster

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// drawHistory extends table by a few epochs, each branching off at any point.
func drawHistory(t *rapid.T, table EpochTable, epoch *Epoch) EpochTable {
	for range rapid.IntRange(0, 4).Draw(t, "epochs") {
		*epoch++
		table = table.Branch(Position{Epoch: *epoch, Seq: Seq(rapid.IntRange(1, 12).Draw(t, "opening"))})
	}
	return table
}

func TestForkAndTrimAgreeWithOwner(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		epoch := Epoch(1)
		trunk := drawHistory(t, EpochTable{{Epoch: 1, Seq: 1}}, &epoch)
		before := slices.Clone(trunk)
		a, b := drawHistory(t, trunk, &epoch), drawHistory(t, trunk, &epoch)
		if !slices.Equal(trunk, before) {
			t.Fatalf("branching changed %v to %v", before, trunk)
		}
		floor, keep := Seq(rapid.IntRange(0, 14).Draw(t, "floor")), rapid.IntRange(1, 3).Draw(t, "keep")
		trimmed := a.Trim(floor, keep)
		if len(trimmed) < min(keep, len(a)) || trimmed.Owner(floor) != a.Owner(floor) {
			t.Fatalf("%v is trimmed to %v", a, trimmed)
		}
		want := Seq(math.MaxUint64)
		for seq := Seq(14); seq >= trimmed.Start(); seq-- {
			if trimmed.Owner(seq) != b.Owner(seq) {
				want = seq
			}
		}
		if trimmed.Fork(b) != want || b.Fork(trimmed) != want {
			t.Fatalf("%v and %v fork at %d, not %d or %d", trimmed, b, want, trimmed.Fork(b), b.Fork(trimmed))
		}
	})
}

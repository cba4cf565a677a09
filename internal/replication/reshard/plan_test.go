package reshard

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

// world is what the shards would own, by a table that only moves change.
type world struct {
	cluster.Owners
	shards int
}

func (w *world) layout() Layout {
	l := make(Layout, w.shards)
	for h := cluster.Hash(0); ; h++ {
		at := w.At(h)
		if l.add(at.Shard, at.HashRange); at.Last == cluster.AllHashes.Last {
			return l
		}
		h = at.Last
	}
}

// reach returns the share of all hashes that has moved.
func (w *world) reach(t *testing.T, goal Goal) (moved float64) {
	t.Helper()
	for _, m := range goal(w.layout()) {
		if m.First > m.Last || m.From == m.To || math.Abs(width(w.RangesOf(m.From, m.HashRange)...)/width(m.HashRange)-1) > 1e-9 {
			t.Fatalf("%+v is no move in %v", m, w.Moved)
		}
		w.Moved, w.shards = w.Moved.With(cluster.Ownership{HashRange: m.HashRange, Shard: m.To}), max(w.shards, int(m.To)+1)
		moved += width(m.HashRange) / math.Exp2(64)
	}
	if left := goal(w.layout()); len(left) > 0 || checkOwners(w.layout()) != nil {
		t.Fatalf("one plan leaves %+v", left)
	}
	return moved
}

func TestOnePlanSpreadsEvenlyAndMovesNoMoreThanItMust(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		had := 1 + r.IntN(20)
		w := world{cluster.Owners{Founders: had}, had}
		for range 6 {
			partition := fmt.Sprint("realm-", r.IntN(3))
			w.reach(t, []Goal{Isolate(partition), Rejoin(partition)}[r.IntN(2)])
			count, isolated := 1+r.IntN(70), w.layout().Isolated()
			moved, least := w.reach(t, Spread(count)), 1-float64(min(had, count))/float64(max(had, count))
			l, used := w.layout(), 0
			for shard := range cluster.ShardID(len(l)) {
				if share := width(l[shard]...) * float64(count) / math.Exp2(64); math.Abs(share-1) < evenEnough {
					used++
				} else if len(l[shard]) > 0 && !l.isolates(shard) {
					t.Fatalf("seed %d: shard %d of %d has %v of its share", seed, shard, count, share)
				}
			}
			if used != count || l.Isolated() != isolated || moved > least+evenEnough {
				t.Fatalf("seed %d: from %d to %d shards, %d are used, %d of %d stay isolated, and %v moves for %v", seed, had, count, used, l.Isolated(), isolated, moved, least)
			}
			had = count
		}
	}
}

func TestGapsAndOverlapsAreFound(t *testing.T) {
	low, high := cluster.HashRange{First: 0, Last: 9}, cluster.HashRange{First: 20, Last: cluster.AllHashes.Last}
	if gaps, shared := (Layout{{low}, {high}}).unowned(); shared != nil || len(gaps) != 1 || gaps[0] != (cluster.HashRange{First: 10, Last: 19}) {
		t.Errorf("got the gaps %v (shared: %v)", gaps, shared)
	}
	if _, shared := (Layout{{cluster.AllHashes}, {high}}).unowned(); shared == nil {
		t.Error("two owners pass")
	}
}

package cross

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func randomFootprint(random *rand.Rand) Footprint {
	key := func(n int) []byte { return fmt.Appendf(nil, "%03d", n) }
	f, ranges := make(Footprint, 1+random.IntN(1<<random.IntN(7))), random.IntN(8) == 0
	for i := range f {
		at := random.IntN(300)
		f[i] = Use{Mode: Mode(random.IntN(int(modes))), Key: key(at)}
		if f[i].Ranged = ranges && f[i].Mode != Credits; f[i].Ranged && random.IntN(30) > 0 {
			f[i].End = key(at + 1 + random.IntN(10))
		}
	}
	return f
}

func TestAnIndexFindsExactlyTheClaimsThatClash(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var (
		x      index[int]
		claims []*claim[int]
	)
	for step := range 5000 {
		partition, uses := []byte{byte(random.IntN(3))}, randomFootprint(random)
		want, got := map[int]bool{}, map[int]bool{}
		for _, c := range claims {
			if c.blocks(partition, uses) {
				want[*c.owner] = true
			}
		}
		if x.find(partition, uses, func(owner *int) bool { got[*owner] = true; return false }); !maps.Equal(got, want) {
			t.Fatalf("step %d finds %v, not %v", step, got, want)
		}
		if at := random.IntN(100); at < len(claims) {
			x.remove(claims[at])
			claims = slices.Delete(claims, at, at+1)
		} else {
			claims = append(claims, new(claim[int]))
			x.add(claims[len(claims)-1], &step, partition, uses)
		}
	}
	for _, c := range claims {
		x.remove(c)
	}
	if len(x.trees)+x.marked+x.uses != 0 {
		t.Errorf("%d trees, %d marks and %d uses are left", len(x.trees), x.marked, x.uses)
	}
}

package lookup

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestReusedCandidatesAreThoseOfTheKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var b Buffer
	reused := 0
	for range 300 {
		v := new(view)
		for range random.IntN(4) {
			var layer []*table
			for first := 1 + random.IntN(20); first < 60; first += random.IntN(8) {
				last, endsBefore := first+1+random.IntN(30), random.IntN(3) == 0
				layer = append(layer, &table{first: []byte{byte(first)}, last: []byte{byte(last)}, endsBefore: endsBefore, retired: true})
				if first = last; !endsBefore {
					first++
				}
			}
			v.layers = append(v.layers, layer)
		}
		for range 200 {
			key := []byte{byte(random.IntN(100)), 0}[:1+random.IntN(2)]
			var want, got []*table
			for _, layer := range v.layers {
				if c := candidateIn(layer, key, &b); c.table != nil {
					want = append(want, c.table)
				}
			}
			for _, c := range b.near.candidatesFor(v, key, &b) {
				got = append(got, c.table)
			}
			if reused += min(b.near.reuses, 1); !slices.Equal(got, want) {
				t.Fatalf("the key %v has %d candidates instead of %d, or other ones", key, len(got), len(want))
			}
		}
	}
	if reused == 0 {
		t.Error("no candidates were reused")
	}
}

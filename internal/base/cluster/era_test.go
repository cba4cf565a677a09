package cluster

import (
	"math"
	"math/rand/v2"
	"testing"
)

// Each recovery goes on from any earlier state, of any history.
func TestAnEraResumesAboveEveryEarlierHistory(t *testing.T) {
	type state struct {
		era  Era
		last uint64
	}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		states := []state{{last: random.Uint64N(2) * random.Uint64N(1<<58)}}
		era, generation, highest := Era(0), Generation(0), states[0].last
		for range 60 {
			if generation < 8 && random.IntN(10) == 0 {
				era, generation = 0, generation+1
			}
			era = era.Next(Binding{Generation: generation, Rebuild: random.Uint32()}.FirstEpoch())
			from := states[random.IntN(len(states))]
			last := Issuer{Era: era}.Resume(Issuer{Era: from.era}, from.last, random.Uint64())
			if last <= highest {
				t.Fatalf("seed %d: era %d resumes %+v at %d, and %d was issued", seed, era, from, last, highest)
			}
			highest = last + random.Uint64N(1<<40)
			states = append(states, state{era, highest})
		}
	}
}

func TestVersionsOutlastAThousandRebuilds(t *testing.T) {
	era, last := Era(5000), uint64(1)
	for generation := Generation(1); generation <= 1000; generation++ {
		next := Era(0).Next(Binding{Generation: generation, Rebuild: math.MaxUint32}.FirstEpoch())
		resumed := Issuer{Era: next}.Resume(Issuer{Era: era}, last, uint64(generation))
		if resumed <= last || resumed > math.MaxInt64 {
			t.Fatalf("generation %d goes from %d to %d", generation, last, resumed)
		}
		era, last = next, resumed
	}
}

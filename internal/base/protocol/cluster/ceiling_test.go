package cluster

import (
	"math/rand/v2"
	"testing"
)

// Shards raise each other's versions, and then any of them go back to any of their earlier states.
func TestVersionsGoOnAboveAllLostOnesOfAllShards(t *testing.T) {
	type state struct {
		issuer        Issuer
		version, base uint64
	}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		heads, states := make([]Issuer, 2+random.IntN(4)), map[int][]state{}
		for i := range heads {
			restored := random.Uint64N(1<<58) * (seed % 2)
			states[i] = []state{{version: restored, base: Issuer{}.Base(restored)}}
		}
		resumed := func(i int) state {
			s := states[i][len(states[i])-1]
			return state{heads[i], heads[i].Resume(s.issuer, s.version, random.Uint64()), s.base}
		}
		var issued uint64
		for round := range 12 {
			generation, losers := Generation(round/4), random.Perm(len(heads))
			if round%4 > 0 {
				losers = losers[random.IntN(len(losers)):]
			}
			for _, i := range losers {
				if round%4 == 0 {
					heads[i] = Issuer{}
				}
				heads[i] = Issuer{heads[i].Era.Next(Binding{Generation: generation}.FirstEpoch()), heads[i].Epoch + Epoch(random.IntN(1e6))}
				states[i] = append(states[i], states[i][random.IntN(len(states[i]))])
			}
			lost := issued
			for _, i := range losers {
				var ceiling Ceiling
				next := resumed(i)
				for j := range heads {
					ceiling.Count(heads[j])
					next.version, next.base = max(next.version, resumed(j).version), max(next.base, resumed(j).base)
				}
				if next.version, next.base = ceiling.Raise(next.base, next.version, random.Uint64()); next.version <= lost {
					t.Fatalf("seed %d: shard %d goes on from %d in round %d, and %d was issued", seed, i, next.version, round, lost)
				}
				next.version += random.Uint64N(1 << 42)
				target := random.IntN(len(heads))
				states[i], issued = append(states[i], next), max(issued, next.version)
				states[target] = append(states[target], state{heads[target], next.version, next.base})
			}
		}
	}
}

func TestManyRebuildsOfManyShardsLeaveVersions(t *testing.T) {
	var ceiling Ceiling
	for range 6000 {
		ceiling.Count(Issuer{Era(0).Next(Binding{Generation: 20}.FirstEpoch()), 500_000})
	}
	if version, _ := ceiling.Raise(1, 1, 0); version > 1<<60 {
		t.Errorf("20 rebuilds take the versions to %d", version)
	}
}

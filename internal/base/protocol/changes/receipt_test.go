package changes

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/catena/internal/base/protocol/wire"
)

func TestWhatIsUndoneIsTheDifferenceOfTwoStates(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var (
			all      []Record
			receipts []Receipt
		)
		// Step i has that time and version, and states[i] has the transactions that stand after it.
		states := [][]wire.Version{nil}
		for now := int64(1); now < 40; now++ {
			version, present := wire.Version(now), states[now-1]
			if random.IntN(3) > 0 {
				all, states = append(all, Record{Version: version, Time: now}), append(states, append(slices.Clip(present), version))
				continue
			}
			to := random.Int64N(now)
			own := Receipt{Time: now, Version: version, Before: to + 1}
			undone, redone, _ := Fork(receipts, own)
			for _, u := range all {
				has := func(s Stretch) bool { return s.Has(u.Version, u.Time) }
				was, is := slices.Contains(present, u.Version), slices.Contains(states[to], u.Version)
				if slices.ContainsFunc(undone, has) != (was && !is) || slices.ContainsFunc(redone, has) != (is && !was) || slices.ContainsFunc(InForce(receipts), has) != was {
					t.Fatalf("seed %d: after %+v, %+v misjudges %d", seed, receipts, own, u.Version)
				}
			}
			receipts, states = append(receipts, own), append(states, states[to])
		}
	}
}

func TestAGuestsPartThatOneRestoreKeptIsUndoneByTheNext(t *testing.T) {
	first := Receipt{Time: 30, Version: 9, Before: 20, Late: []wire.Version{5}}
	undone, _, _ := Fork([]Receipt{first}, Receipt{Time: 40, Version: 15, Before: 10})
	for version, want := range map[wire.Version]bool{4: false, 5: true} {
		if got := slices.ContainsFunc(undone, func(s Stretch) bool { return s.Has(version, 21) }); got != want {
			t.Errorf("version %d is listed: %v", version, got)
		}
	}
}

package backup

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/wire"
)

func TestWhatIsUndoneIsTheDifferenceOfTwoStates(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var (
			all      []Undone
			receipts []receipt
		)
		// Step i has that time and version, and states[i] has the transactions that stand after it.
		states := [][]wire.Version{nil}
		for now := int64(1); now < 40; now++ {
			version, present := wire.Version(now), states[now-1]
			if random.IntN(3) > 0 {
				all, states = append(all, Undone{Version: version, Time: time.UnixMilli(now)}), append(states, append(slices.Clip(present), version))
				continue
			}
			to := random.Int64N(now)
			own := receipt{Time: now, Version: version, Before: to + 1}
			undone, redone, _ := fork(receipts, own)
			for _, u := range all {
				has := func(s stretch) bool { return s.has(&u) }
				was, is := slices.Contains(present, u.Version), slices.Contains(states[to], u.Version)
				if slices.ContainsFunc(undone, has) != (was && !is) || slices.ContainsFunc(redone, has) != (is && !was) {
					t.Fatalf("seed %d: after %+v, %+v misjudges %d", seed, receipts, own, u.Version)
				}
			}
			receipts, states = append(receipts, own), append(states, states[to])
		}
	}
}

func TestAGuestsPartThatOneRestoreKeptIsUndoneByTheNext(t *testing.T) {
	first := receipt{Time: 30, Version: 9, Before: 20, Late: []wire.Version{5}}
	undone, _, _ := fork([]receipt{first}, receipt{Time: 40, Version: 15, Before: 10})
	for version, want := range map[wire.Version]bool{4: false, 5: true} {
		if got := slices.ContainsFunc(undone, func(s stretch) bool { return s.has(&Undone{Version: version, Time: time.UnixMilli(21)}) }); got != want {
			t.Errorf("version %d is listed: %v", version, got)
		}
	}
}

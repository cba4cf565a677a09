package squeeze

import "testing"

func TestOnlyRunsOfPoorBlocksAreSkipped(t *testing.T) {
	const blocks = 10_000
	for name, c := range map[string]struct {
		pays                   func(block int) bool
		mostWasted, mostMissed int
	}{
		"all good":        {func(int) bool { return true }, 0, 0},
		"all poor":        {func(int) bool { return false }, blocks / 30, 0},
		"in turn":         {func(i int) bool { return i%2 == 0 }, blocks / 2, 0},
		"poor, then good": {func(i int) bool { return i >= blocks/2 }, blocks / 60, longestSkip},
	} {
		var trials Trials
		wasted, missed := 0, 0
		for i := range blocks {
			if pays := c.pays(i); trials.Due() {
				if trials.Note(pays); !pays {
					wasted++
				}
			} else if pays {
				missed++
			}
		}
		if wasted > c.mostWasted || missed > c.mostMissed {
			t.Errorf("%s: %d poor blocks were compressed, and %d good ones were not", name, wasted, missed)
		}
	}
}

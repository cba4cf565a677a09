package sim

import "testing"

// Any change to the protocol changes what a seed does, so each fault of the system also has a test of its own.
func TestSeedsThatReachRareStates(t *testing.T) {
	t.Parallel()
	for state, seeds := range map[string][]uint64{
		"a damaged member loses its disk after it has reported":     {130158, 767271, 809688, 975607},
		"a rebuild finds no settings and no copy":                   {381200, 811908},
		"nothing is left to rebuild from":                           {353289, 587920, 958714},
		"only damaged copies have the newest opening":               {361297, 441498},
		"the last full copy has its database right below its table": {892117},
		"with no memos, only a scarred log has the last openings":   {234474, 599174, 869208},
		"an old service tells of a chain before the newest copy":    {50301498},
	} {
		for _, seed := range seeds {
			if err := Run(Options{Seed: seed}).Err; err != nil {
				t.Errorf("%s, seed %d: %v", state, seed, err)
			}
		}
	}
}

package sim

import (
	"strings"
	"testing"

	"example.com/catena/internal/check/knownbug"
)

// Most changes to the product make a seed draw another run, so a seed that passes does not show that its bug is fixed.
func TestTheSeedsOfOpenBugs(t *testing.T) {
	t.Parallel()
	for bug, c := range map[string]struct {
		seed    uint64
		failure string
	}{
		"an alarm is false after an older release": {770015574, "has a false alarm"},
	} {
		t.Run(bug, func(t *testing.T) {
			err := Run(Options{Seed: c.seed}).Err
			if err != nil && !strings.Contains(err.Error(), c.failure) {
				t.Fatal(err)
			}
			knownbug.MayShow(t, bug, err)
		})
	}
}

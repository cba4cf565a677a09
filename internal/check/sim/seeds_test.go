package sim

import (
	"testing"

	"example.com/catena/internal/base/knownbug"
)

// Any change to the protocol changes what a seed does, so one may stop showing its bug without a fix.
func TestSeedsThatAreKnownToFail(t *testing.T) {
	for bug, seed := range map[string]uint64{
		"an alarm that the simulator calls false":           130158,
		"a service that says not placed beside open chains": 353289,
		"a recovery that asks for accept-loss":              361297,
	} {
		t.Run(bug, func(t *testing.T) { knownbug.MayShow(t, bug, Run(Options{Seed: seed}).Err) })
	}
}

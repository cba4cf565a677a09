package sim

import (
	"strings"
	"testing"

	"example.com/catena/internal/base/knownbug"
)

// Any change to the protocol can give the seed another run, so the bug may not show.
func TestTwoRecoveriesInARowRaiseNoFalseAlarm(t *testing.T) {
	t.Parallel()
	err := Run(Options{Seed: 34000261}).Err
	if err != nil && !strings.Contains(err.Error(), "has a false alarm") {
		t.Fatal(err)
	}
	knownbug.MayShow(t, "after two recoveries in a row, a returning node can raise a false alarm", err)
}

package sim

import (
	"strings"
	"testing"

	"example.com/catena/internal/base/knownbug"
)

// Any change to the protocol can give the seed another run, so the bug may not show.
func TestAClusterWithSlowJoinersComesToRestInTime(t *testing.T) {
	t.Parallel()
	err := Run(Options{Seed: 2810003}).Err
	if err != nil && !strings.Contains(err.Error(), "after the faults") {
		t.Fatal(err)
	}
	knownbug.MayShow(t, "evening out replicas one at a time can take over a minute", err)
}

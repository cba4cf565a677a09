package sim

import (
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/catena/internal/check/knownbug"
)

// Any change to the protocol can give the seed another run, so the bug may not show.
func TestAClusterWithSlowJoinersComesToRestInTime(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(2810003, 0))
	err := newWorld(drawSettings(random, Options{}), random, nil).runToEnd().Err
	if err != nil && !strings.Contains(err.Error(), "after the faults") {
		t.Fatal(err)
	}
	knownbug.MayShow(t, "evening out replicas one at a time can take over a minute", err)
}

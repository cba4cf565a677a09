package promises

import (
	"testing"
	"time"

	"example.com/catena/internal/check/testcluster"
)

func TestPromisesHoldUnderFaults(t *testing.T) {
	runOwn(t, &Options{Seed: 1, Duration: 20 * time.Second, Workers: 24, Pause: 30 * time.Millisecond, Archive: 16, Cuts: true, Freezes: 100, ThreeRacks: true})
}

func TestPromisesHoldForLargeValues(t *testing.T) {
	runOwn(t, &Options{Seed: 2, Duration: 10 * time.Second, Workers: 12, Pause: 30 * time.Millisecond, Large: 2, Burst: 100, Saves: 1, Crowds: 1, Hogs: 1, Forced: true})
}

func runOwn(t *testing.T, o *Options) {
	t.Helper()
	if testing.Short() {
		t.Skip("runs a cluster for half a minute")
	}
	binary, err := testcluster.Build()
	if err != nil {
		t.Fatal(err)
	}
	defer testcluster.RemoveBuilds()
	ports, err := testcluster.ReservePorts(27000, 16)
	if err != nil {
		t.Fatal(err)
	}
	defer ports.Release()
	// The run's folder is not the test's, so that it outlives a failure.
	o.Binary, o.Port, o.Budget = binary, ports.First, !testcluster.DetectsRaces()
	if err := Run(t.Context(), o); err != nil {
		t.Fatal(err)
	}
}

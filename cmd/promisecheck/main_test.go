package main

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"example.com/catena/internal/check/testcluster"
)

func TestPromisesHoldUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster for half a minute")
	}
	binary := filepath.Join(t.TempDir(), "catena")
	if output, err := exec.Command("go", "build", "-o", binary, "example.com/catena/cmd/catena").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	ports, err := testcluster.ReservePorts(27000, 16)
	if err != nil {
		t.Fatal(err)
	}
	defer ports.Release()
	// The run's folder is not the test's, so that it outlives a failure.
	o := &options{Binary: binary, Seed: 1, Duration: 20 * time.Second, Port: ports.First, Workers: 24, Pause: 30 * time.Millisecond,
		Archive: 16, Cuts: true}
	if err := run(t.Context(), o); err != nil {
		t.Fatal(err)
	}
}

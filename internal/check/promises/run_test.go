package promises

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestMain(m *testing.M) {
	defer testcluster.RemoveBuilds()
	m.Run()
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	runOwn(t, &Options{Seed: 1, Duration: 20 * time.Second, Workers: 24, Pause: 30 * time.Millisecond, Archive: 16, Cuts: true, Spans: 8, Freezes: 100, Leases: 2, Feed: true, ThreeRacks: true})
}

func TestPromisesHoldWhileDatagramsAreMistreated(t *testing.T) {
	runOwn(t, &Options{Seed: 10, Duration: 8 * time.Second, Workers: 12, Pause: 15 * time.Millisecond, Spans: 6, Feed: true, Crashes: true, Cuts: true, Packets: 1})
}

func TestPromisesHoldForLargeValues(t *testing.T) {
	runOwn(t, &Options{Seed: 2, Duration: 10 * time.Second, Workers: 12, Pause: 30 * time.Millisecond, Large: 2, Burst: 100, Saves: 1, Crowds: 1, Hogs: 1, Forced: true, Feed: true})
}

func TestPromisesHoldWhenNodesFailBetweenTheStepsOfACommit(t *testing.T) {
	runOwn(t, &Options{Seed: 4, Duration: 8 * time.Second, Workers: 12, Pause: 15 * time.Millisecond, Spans: 12, Steps: true, Cuts: true}, "faults")
}

// That build spoils the memory which a node gives back, so a stale name shows in the feed.
func TestPromisesHoldForAnyPropertiesOfAWrite(t *testing.T) {
	runOwn(t, &Options{Seed: 9, Duration: 3 * time.Second, Workers: 6, Pause: 10 * time.Millisecond, Owners: 8, Feed: true, Crashes: true}, "faults")
}

func TestPromisesHoldWhileRangesMove(t *testing.T) {
	runOwn(t, &Options{Seed: 5, Duration: 8 * time.Second, Workers: 12, Pause: 30 * time.Millisecond, Spans: 8, Saves: 1, Leases: 2, Feed: true, Crashes: true, Moves: true})
}

func TestACertificateKeepsToItsPartitionsAmidCrashes(t *testing.T) {
	runOwn(t, &Options{Seed: 6, Duration: 6 * time.Second, Workers: 12, Pause: 15 * time.Millisecond, Feed: true, Crashes: true, TLS: true})
}

// The calls go on until each kind of restore has been judged.
func TestRestoresHaveTheStateOfTheirTime(t *testing.T) {
	runOwn(t, &Options{Seed: 7, Duration: 4 * time.Second, Workers: 12, Pause: 15 * time.Millisecond, Spans: 8, Feed: true, Crashes: true, Restores: true})
}

// The faults are a cut, a rack that flaps and a crash. The calls go on until each kind of copy has been judged.
func TestPromisesHoldWhereAllFeaturesMeet(t *testing.T) {
	runOwn(t, &Options{Seed: 8, Workers: 6, Pause: 40 * time.Millisecond, Spans: 3, Leases: 1, Feed: true, Cuts: true, Mixed: true, Rest: 12 * time.Second})
}

func runOwn(t *testing.T, o *Options, tags ...string) {
	t.Helper()
	testcluster.Long(t)
	binary, err := testcluster.Build(tags...)
	if err != nil {
		t.Fatal(err)
	}
	ports, err := testcluster.ReservePorts(testcluster.AnyRange, ownPorts+2*sparePorts)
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

func TestPromisesHoldUnderTLS(t *testing.T) {
	testcluster.Parallel(t)
	c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 4}, TLS: true})
	file := func(name string) string { return filepath.Join(string(c.Certs()), name) }
	err := Run(t.Context(), &Options{
		Cluster: strings.Split(c.Address(), ","), TLSCA: file("ca.crt"), TLSCert: file("writer.crt"), TLSKey: file("writer.key"),
		Seed: 3, Duration: 3 * time.Second, Workers: 12, Pause: 15 * time.Millisecond, IDWindow: time.Hour,
	})
	if err != nil {
		t.Fatal(err)
	}
}

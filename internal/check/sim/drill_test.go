package sim

import (
	"reflect"
	"testing"
	"time"

	"example.com/catena/internal/check/testsize"
	"example.com/catena/internal/membership/group"
	"example.com/catena/internal/replication/mesh"
)

// The places of some steps in the script.
const rackStep, leaderStep, drillSteps = 3, 5, 9

// calmSilence is the lowest time-out. A cluster gets it only once it has been watched for a while, as it has by rackStep.
const calmSilence = 100 * ms

func runDrill(t *testing.T, o DrillOptions) (steps []Step) {
	t.Helper()
	if err := Drill(o, func(s Step) { steps = append(steps, s) }); err != nil {
		t.Fatal(err)
	}
	if len(steps) != drillSteps {
		t.Fatalf("the drill has %d steps", len(steps))
	}
	return steps
}

func TestDrillMeetsItsTargets(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	// Above 125 nodes heartbeats are spaced out, so failures are found by probes.
	steps := runDrill(t, DrillOptions{Seed: 1, Nodes: 240, Shards: 480, PacketRate: 25000, LeaderDiesAfter: 100 * ms})
	for i, s := range steps {
		away, silence := i%2 == 1, calmSilence
		if i < rackStep {
			silence = mesh.SilentTicks * mesh.TickEvery
		}
		switch {
		case len(s.Waits) == 0 || s.Epochs < len(s.Waits):
			t.Errorf("%s: %d shards were affected, with %d new epochs", s.Name, len(s.Waits), s.Epochs)
		case s.Target > 0 && s.Wait(100) > s.Target:
			t.Errorf("%s: a shard waited %v, and the target is %v", s.Name, s.Wait(100), s.Target)
		case away && s.Waits[0] < silence:
			t.Errorf("%s: a shard waited only %v, in which no failure can be noticed", s.Name, s.Waits[0])
		case !away && (s.Whole == 0 || s.Whole > 30*time.Second):
			t.Errorf("%s: whole after %v", s.Name, s.Whole)
		}
	}
	if wait := steps[leaderStep].Waits[0]; wait < 100*ms+group.ElectionTimeout(0) {
		t.Errorf("a shard was repaired after %v, before there could be a leader", wait)
	}
}

func TestDrillReplaysAndFeelsTheLeadersLimit(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	o := DrillOptions{Seed: 2, Nodes: 48, Shards: 96}
	free := runDrill(t, o)
	if !reflect.DeepEqual(free, runDrill(t, o)) {
		t.Error("one seed gives two different drills")
	}
	o.PacketRate = 2500
	if limited := runDrill(t, o)[rackStep]; limited.LongestQueue == 0 || limited.Wait(50) <= free[rackStep].Wait(50) {
		t.Errorf("a queue of %v makes the median %v, against %v", limited.LongestQueue, limited.Wait(50), free[rackStep].Wait(50))
	}
}

func TestDrillCountsStrandedChainsApart(t *testing.T) {
	t.Parallel()
	var steps []Step
	d, err := newDrill(DrillOptions{Seed: 1, Nodes: 48, Shards: 12}, func(s Step) { steps = append(steps, s) })
	if err == nil {
		err = d.attempt(func() {
			d.awaitWhole()
			d.vanish("a whole chain", [][]*node{script{d.world, d.shards[0]}.members()}, 0)
			d.settle()
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	if s := steps[0]; s.Stranded == 0 || s.Wait(100) >= awayFor {
		t.Errorf("%d chains were stranded, and another waited %v", s.Stranded, s.Wait(100))
	}
}

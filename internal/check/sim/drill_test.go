package sim

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"maps"
	"reflect"
	"testing"
	"time"
)

// The places of some steps in the script.
const rackStep, leaderStep, drillSteps = 3, 5, 9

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
	t.Parallel()
	// Above 125 nodes heartbeats are spaced out, so failures are found by probes.
	steps := runDrill(t, DrillOptions{Seed: 1, Nodes: 240, Shards: 480, PacketRate: 25000, LeaderDiesAfter: 100 * ms})
	for i, s := range steps {
		away := i%2 == 1
		switch {
		case len(s.Waits) == 0 || s.Epochs < len(s.Waits):
			t.Errorf("%s: %d shards were affected, with %d new epochs", s.Name, len(s.Waits), s.Epochs)
		case s.Target > 0 && s.Wait(100) > s.Target:
			t.Errorf("%s: a shard waited %v, and the target is %v", s.Name, s.Wait(100), s.Target)
		case away && s.Waits[0] < silentTicks*tick:
			t.Errorf("%s: a shard waited only %v, in which no failure can be noticed", s.Name, s.Waits[0])
		case !away && (s.Whole == 0 || s.Whole > 30*time.Second):
			t.Errorf("%s: whole after %v", s.Name, s.Whole)
		}
	}
	if wait := steps[leaderStep].Waits[0]; wait < 100*ms+electionTicks*raftTick {
		t.Errorf("a shard was repaired after %v, before there could be a leader", wait)
	}
}

func TestDrillReplaysAndFeelsTheLeadersLimit(t *testing.T) {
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

// constants returns the source text of the values that the files declare.
func constants(t *testing.T, paths ...string) map[string]string {
	t.Helper()
	found := map[string]string{}
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for n := range ast.Preorder(file) {
			if spec, ok := n.(*ast.ValueSpec); ok && len(spec.Values) == 1 {
				found[spec.Names[0].Name] = types.ExprString(spec.Values[0])
			}
		}
	}
	return found
}

func TestTimingIsTheServers(t *testing.T) {
	t.Parallel()
	theirs := constants(t, "../../membership/group/group.go")
	theirs["raftTick"], theirs["tick"] = theirs["tick"], "mesh.TickEvery"
	maps.Copy(theirs, constants(t, "../../replication/mesh/mesh.go", "../../membership/service.go", "../../membership/broadcast.go"))
	for name, ours := range constants(t, "production.go") {
		if theirs[name] != ours {
			t.Errorf("%s is %s here, and %q in the server", name, ours, theirs[name])
		}
	}
}

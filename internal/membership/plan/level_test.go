package plan

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/state"
)

// worldKnowing returns a whole cluster whose nodes began with programs of these levels.
func worldKnowing(t *testing.T, levels ...release.Level) *world {
	w := emptyWorld(t, 4, Options{FirstNodes: len(levels)})
	for i, level := range levels {
		w.add(fmt.Sprint("rack", i)).Knows = level
	}
	w.awaitWhole(5 * time.Second)
	return w
}

func (w *world) restartKnowing(level release.Level, machines ...*machine) {
	for _, m := range machines {
		w.kill(m)
		m.Knows = level
		w.start(m)
		w.awaitWhole(time.Minute)
	}
}

func (w *world) wantLevels(pinned, inForce release.Level) {
	w.t.Helper()
	if want := (release.Levels{Pinned: pinned, InForce: inForce}); w.state.Delta(0).Levels != want {
		w.t.Fatalf("the levels are %+v, want %+v", w.state.Delta(0).Levels, want)
	}
}

func (w *world) wantNoUpgrade(reason string) {
	w.t.Helper()
	if _, err := w.planner.Upgrader.Upgrade(3); !strings.Contains(fmt.Sprint(err), reason) {
		w.t.Fatalf("the upgrade gave %v, want %q", err, reason)
	}
}

func TestANewClusterHasTheHighestLevelThatAllItsNodesKnow(t *testing.T) {
	worldKnowing(t, 3, 3, 3).wantLevels(3, 3)
	worldKnowing(t, 3, 2, 3).wantLevels(2, 2)
	worldKnowing(t, 200, 200, 200).wantLevels(release.Highest, release.Highest)
}

func TestAnUpgradeWaitsForEveryProgramAndThenForEveryChainsDisks(t *testing.T) {
	w := worldKnowing(t, 2, 2, 2, 2)
	w.restartKnowing(3, w.machines[1:]...)
	w.wantNoUpgrade("does not know level 3: n0000")
	w.restartKnowing(3, w.machines[0])
	w.elect()
	w.wantNoUpgrade("has not heard")
	w.run(time.Second)
	w.wantLevels(2, 2)
	if i := slices.IndexFunc(w.changes, func(c *state.Change) bool { return c.Format > 4 }); i >= 0 {
		t.Fatalf("a change at level 2 has format %d", w.changes[i].Format)
	}

	slow := w.chain(0)[1]
	slow.storesNoLevels = true
	w.commit(w.planner.Upgrader.Upgrade(3))
	snapshot, _ := json.Marshal(w.state)
	if pin := w.changes[len(w.changes)-1]; pin.Format != 5 || !strings.HasPrefix(string(snapshot), `{"format":5,`) {
		t.Fatalf("the pin has format %d, and the snapshot begins with %.20s", pin.Format, snapshot)
	}
	w.elect()
	w.run(5 * time.Second)
	w.wantLevels(3, 2)
	if l := w.planner.Upgrader.Laggards(3); !slices.Equal(l.Storing, []cluster.NodeName{slow.Node}) {
		t.Fatalf("the upgrade waits for %+v", l)
	}
	slow.storesNoLevels = false
	w.run(time.Second)
	w.wantLevels(3, 3)
	if c, err := w.planner.Upgrader.Upgrade(3); c != nil || err != nil {
		t.Fatalf("a second upgrade gave %+v, %v", c, err)
	}
}

func TestANodeThatWasAwayThroughAnUpgradeIsToldWhatToDo(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := worldKnowing(t, 2, 2, 2, 2)
		away := w.machines[0]
		w.restartKnowing(3, w.machines[1:]...)
		w.isolate(away)
		w.run(5 * time.Second)
		w.commit(w.planner.Upgrader.Upgrade(3))
		w.run(time.Second)
		w.wantLevels(3, 3)

		if away.isolated = false; restarts {
			w.start(away)
		}
		w.run(20 * time.Second)
		if info := w.planner.Status.Nodes()[0]; info.Replicas > 0 || info.State != cluster.NodeDown || !strings.Contains(info.Why, replaceProgram) {
			t.Fatalf("with its old program the node is %+v", info)
		}
		w.restartKnowing(3, away)
		if info := w.planner.Status.Nodes()[0]; info.Replicas == 0 || info.Why != "" {
			t.Fatalf("with the new program the node is %+v", info)
		}
	}
}

func TestAProgramThatGoesBackBetweenTheCheckAndThePinKeepsTheLevelOutOfForce(t *testing.T) {
	w := worldKnowing(t, 2, 2, 2, 2)
	w.restartKnowing(3, w.machines...)
	pin, err := w.planner.Upgrader.Upgrade(3)
	back := w.chain(0)[0]
	w.restartKnowing(2, back)
	pin.Base = w.state.Version()
	w.commit(pin, err)
	for range 30 * time.Second / tick {
		if w.step(); w.state.Level() > 2 && w.planner.nodes[back.Node].load.members > 0 {
			t.Fatal("the level is in force while an old program is in a chain")
		}
	}
	w.restartKnowing(3, back)
	w.run(time.Second)
	w.wantLevels(3, 3)
}

func TestAServiceThatHasForgottenAnUpgradeTakesItFromAFolder(t *testing.T) {
	w := worldKnowing(t, 2, 3, 3, 3)
	old, witness := w.machines[0], w.machines[1]
	w.kill(witness)
	witness.Levels = release.At(3)
	w.start(witness)
	if err := w.planner.Register(w.now, witness.Registration); !strings.Contains(fmt.Sprint(err), `the program of node "n0000" does not know`) {
		t.Fatalf("beside an old program, a folder of level 3 got %v", err)
	}
	w.run(time.Second)
	w.wantLevels(2, 2)
	w.restartKnowing(3, old)
	w.run(time.Second)
	w.wantLevels(3, 3)
}

func TestARebuildPinsTheHighestLevelInAnyFolderAndAtLeastTheLowest(t *testing.T) {
	old := cluster.Binding{Cluster: "old", Settings: cluster.Settings{Shards: 1, Replicas: 3, MinCopies: 2}}
	for _, highest := range []release.Levels{{}, {Pinned: 1}, release.At(1), {Pinned: 3, InForce: 2}, release.At(3)} {
		state := state.NewState("new", old.Settings)
		p := NewPlanner(state, Options{FirstLevel: release.Highest}, 0)
		for _, name := range []cluster.NodeName{"a", "b", "c"} {
			r := survivor(name, old, 1)
			if name == "b" {
				r.Levels = highest
			}
			_ = p.Register(0, r)
		}
		c, err := p.Rebuilder.Rebuild(Attestation{Nodes: 3}, 1)
		if err == nil {
			err = state.Apply(c)
		}
		if want := highest.Join(release.At(release.Lowest)); err != nil || state.Levels() != want || c.Format != 2+int(want.Pinned) {
			t.Errorf("from %+v the rebuild is %+v, %v", highest, c, err)
		}
	}
}

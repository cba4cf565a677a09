package plan

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// cloneOf returns the registration of a run on a copy of m's folder.
func cloneOf(m *machine, address string) cluster.Registration {
	r := m.Registration
	r.Run, r.Runs, r.Address = 1000+m.Run, append(slices.Clone(m.Runs), 1000+m.Run), address
	return r
}

func TestWhenTheNextRunGetsTheName(t *testing.T) {
	wait := func(w *world) { w.run(3 * time.Second) }
	fates := map[string]func(*world, *machine){
		"runs":                 func(*world, *machine) {},
		"has a new leader":     func(w *world, _ *machine) { w.elect() },
		"has hung up":          func(w *world, m *machine) { w.kill(m) },
		"is silent":            func(w *world, m *machine) { w.isolate(m); wait(w) },
		"reaches only a chain": func(w *world, m *machine) { m.offline = true; wait(w) },
	}
	for _, c := range []struct {
		fate               string
		knock              cluster.Presence
		inPlace, elsewhere bool
	}{
		{"runs", cluster.OutOfReach, false, false},
		{"runs", cluster.Ended, false, false},
		{"has a new leader", cluster.Answering, false, false},
		{"has a new leader", cluster.OutOfReach, true, false},
		{"has a new leader", cluster.Ended, true, true},
		{"has hung up", cluster.Answering, false, false},
		{"has hung up", cluster.Ended, true, true},
		{"is silent", cluster.Answering, false, false},
		{"is silent", cluster.Hanging, true, false},
		{"is silent", cluster.OutOfReach, true, true},
		{"reaches only a chain", cluster.Ended, true, false},
	} {
		w := newWorld(t, 3, 3, 1, Options{})
		for address, want := range map[string]bool{w.machines[0].Address: c.inPlace, "elsewhere:1": c.elsewhere} {
			w = newWorld(t, 3, 3, 1, Options{})
			holder := w.machines[0]
			fates[c.fate](w, holder)
			w.planner.Registrar.Knocked(holder.Peer, c.knock)
			if err := w.planner.Register(w.now, cloneOf(holder, address)); (err == nil) != want {
				t.Errorf("the holder %s, the knock shows %d, and a run at %s gets the error %v", c.fate, c.knock, address, err)
			}
		}
	}
}

func TestALateHelloDoesNotPutTheNextRunOut(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	m := w.machines[0]
	ended := m.Registration
	w.kill(m)
	w.start(m)
	w.awaitWhole(5 * time.Second)
	w.want(w.planner.Register(w.now, ended) != nil, "a run that has ended took its name back")
}

func TestRunsThatHaveTheOnlyCopiesTakeTheirNamesBack(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	w.isolate(w.machines...)
	w.run(3 * time.Second)
	for _, m := range w.machines {
		r := cloneOf(m, "elsewhere:1")
		r.Runs = []cluster.RunID{r.Run}
		w.commit(nil, w.planner.Register(w.now, r))
	}
	original := w.machines[0].Registration
	_ = w.planner.Register(w.now, original)
	w.want(strings.Contains(w.planner.Status.whyContested(w.planner.node(original.Node)), original.Address), "the status does not name the run that waits")
	w.commit(nil, w.planner.Register(w.now, original))
}

func TestAFolderThatNoReleaseWithRemovalsHasUsedMustBeTheNodesOwn(t *testing.T) {
	for name, c := range map[string]struct{ own, hadMap, destroyed, admitted bool }{
		"a namesake's":           {},
		"an old copy":            {own: true, admitted: true},
		"one in use since":       {hadMap: true, admitted: true},
		"with an operator's say": {destroyed: true, admitted: true},
	} {
		w := newWorld(t, 4, 4, 1, Options{})
		m := w.machines[0]
		old := cloneOf(m, m.Address)
		if old.Binding = w.state.Binding(); !c.own {
			old.Runs[0] = 999
		}
		if c.hadMap {
			old.Removals.Version = 1
		}
		w.kill(m)
		w.start(m)
		w.run(time.Second)
		w.kill(m)
		w.elect()
		w.run(3 * time.Second)
		if c.destroyed {
			w.commit(w.planner.Commands.DeclareDestroyed(m.Node))
			w.step()
		}
		if err := w.planner.Register(w.now, old); (err == nil) != c.admitted {
			t.Errorf("%s gets the error %v", name, err)
		}
	}
}

func TestARebuildStartsFromTheOriginalAndNotFromItsClone(t *testing.T) {
	settings := cluster.Settings{Shards: 1, Replicas: 1, MinCopies: 1}
	original := &machine{Registration: survivor("a", cluster.Binding{Cluster: "old", Settings: settings}, 1)}
	original.Address, original.Removals.Version = "a:1", 1
	namesake := cloneOf(original, "c:1")
	namesake.Run, namesake.Runs, namesake.Removals = 7, []cluster.RunID{7}, cluster.Removals{}
	for _, other := range []cluster.Registration{cloneOf(original, "b:1"), namesake} {
		p := NewPlanner(state.NewState("new", settings), Options{}, 0)
		for _, r := range []cluster.Registration{other, original.Registration, other} {
			_ = p.Register(0, r)
		}
		if c, err := p.Rebuilder.Rebuild(Attestation{Nodes: 1}, 1); err != nil || c.Nodes[0].Run != original.Run {
			t.Errorf("the rebuild takes the folder at %s, or fails: %v", other.Address, err)
		}
	}
}

func TestAnOriginalPutsItsCloneOutUnlessThatHasTheLastCopy(t *testing.T) {
	for _, lastCopy := range []bool{false, true} {
		w := newWorld(t, 3, 3, 1, Options{})
		m := w.machines[0]
		original := m.Registration
		w.kill(m)
		m.Address = "elsewhere:1"
		w.start(m)
		w.run(time.Second)
		w.awaitWhole(5 * time.Second)
		if lastCopy {
			w.kill(w.machines[1:]...)
		}
		_ = w.planner.Register(w.now, original)
		err := w.planner.Register(w.now, original)
		w.want((err != nil) == lastCopy, "with the last copy on the clone (%v), the original gets the error %v", lastCopy, err)
	}
}

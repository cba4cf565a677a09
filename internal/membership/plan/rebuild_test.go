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

// survivor registers a node of another cluster than the world's, with a copy of each of so many shards.
func survivor(name cluster.NodeName, b cluster.Binding, shards int) cluster.Registration {
	r := cluster.Registration{Peer: cluster.Peer{Node: name, Run: 1}, Runs: []cluster.RunID{1}, Binding: b, Knows: release.Highest}
	for id := range cluster.ShardID(shards) {
		r.Memos = append(r.Memos, cluster.Memo{Shard: id, Highest: 1, Held: true})
	}
	return r
}

func TestEmptyMembersPlaceNothingWhileAnotherClustersNodesAsk(t *testing.T) {
	w := emptyWorld(t, 2, Options{})
	for range 3 {
		w.add("rack")
	}
	for range 60 {
		if w.planner.Register(w.now, survivor("old", cluster.Binding{Cluster: "old"}, 2)) == nil {
			t.Fatal("a node of another cluster was let in")
		}
		w.run(time.Second / 2)
	}
	if w.state.Placed() {
		t.Fatal("a second cluster was founded")
	}
	w.awaitWhole(10 * time.Second)
}

func TestRebuildRefusals(t *testing.T) {
	settings := cluster.Settings{Shards: 2, Replicas: 3, MinCopies: 2}
	old, names := cluster.Binding{Cluster: "old", Settings: settings}, func(names ...cluster.NodeName) []cluster.NodeName { return names }
	wider := old
	wider.Settings.Shards = 5
	a := survivor("a", old, 2)
	for want, c := range map[string]struct {
		callers []cluster.Registration
		Attestation
	}{
		"no node asks":             {nil, Attestation{Nodes: 1}},
		"do not belong here":       {[]cluster.Registration{a, survivor("b", cluster.Binding{Cluster: "third"}, 2)}, Attestation{Nodes: 2}},
		"--shards 5 --replicas 3":  {[]cluster.Registration{survivor("a", wider, 5)}, Attestation{Nodes: 1}},
		"are not where --shards 2": {[]cluster.Registration{survivor("a", cluster.Binding{Cluster: "old"}, 3)}, Attestation{Nodes: 1}},
		"no copy to check":         {[]cluster.Registration{survivor("a", cluster.Binding{Cluster: "old"}, 0)}, Attestation{Nodes: 2, Stopped: names("b")}},
		"only 2 of the 3 nodes":    {[]cluster.Registration{a}, Attestation{Nodes: 3, Stopped: names("b")}},
		"--nodes is 1, but 2":      {[]cluster.Registration{a}, Attestation{Nodes: 1, Stopped: names("b")}},
		`"b" is named twice`:       {[]cluster.Registration{a}, Attestation{Nodes: 3, Stopped: names("b"), Destroyed: names("b")}},
		"running with its folder":  {[]cluster.Registration{a}, Attestation{Nodes: 2, Destroyed: names("a")}},
		"a node's name is empty":   {[]cluster.Registration{a}, Attestation{Nodes: 2, Stopped: names("")}},
	} {
		p := NewPlanner(state.NewState("new", settings), Options{}, 0)
		for _, r := range c.callers {
			_ = p.Register(0, r)
		}
		if _, err := p.Rebuilder.Rebuild(c.Attestation, 1); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got the error %v, want one with %q", err, want)
		}
	}
}

func TestARebuildNeedsNoProofOfTheNumberOfShardsIfNoCopyIsLeft(t *testing.T) {
	p := NewPlanner(state.NewState("new", cluster.Settings{Shards: 2, Replicas: 3, MinCopies: 2}), Options{}, 0)
	_ = p.Register(0, survivor("a", cluster.Binding{Cluster: "old"}, 0))
	if _, err := p.Rebuilder.Rebuild(Attestation{Nodes: 2, Destroyed: []cluster.NodeName{"b"}}, 7); err != nil {
		t.Error(err)
	}
}

// The folders of release 0.2.0 have no settings, and all copies of the last of four shards are destroyed.
func TestFoldersWithoutSettingsOrTheLastShardCanRebuild(t *testing.T) {
	for _, c := range []struct {
		counts cluster.ShardCounts
		works  []int
	}{{cluster.ShardCounts{Least: 4, Beyond: 5}, []int{4}}, {cluster.ShardCounts{Least: 4, Beyond: 6}, []int{4, 5}}, {cluster.ShardCounts{Least: 2, Beyond: 5}, []int{3, 4}}} {
		for shards := 2; shards <= 6; shards++ {
			p := NewPlanner(state.NewState("new", cluster.Settings{Shards: shards, Replicas: 2, MinCopies: 1}), Options{}, 0)
			r := survivor("a", cluster.Binding{Cluster: "old"}, 3)
			r.ShardCounts = c.counts
			_ = p.Register(0, r)
			if _, err := p.Rebuilder.Rebuild(Attestation{Nodes: 3, Destroyed: []cluster.NodeName{"b", "c"}}, 7); (err == nil) != slices.Contains(c.works, shards) {
				t.Errorf("with keys that allow %v, --shards %d gives the error %v", c.counts, shards, err)
			}
		}
	}
}

// leaderAfter applies what a command has returned, and returns a new leader's planner.
func leaderAfter(t *testing.T, state *state.State, c *state.Change, err error) *Planner {
	t.Helper()
	if err != nil || state.Apply(c) != nil {
		t.Fatalf("a command fails: %v", err)
	}
	return NewPlanner(state, Options{}, 0)
}

func TestANodeThatWasRemovedAfterARebuildCannotBringItsCopiesBack(t *testing.T) {
	current := state.NewState("new", cluster.Settings{Shards: 2, Replicas: 3, MinCopies: 2})
	p := NewPlanner(current, Options{}, 0)
	commit := func(c *state.Change, err error) { p = leaderAfter(t, current, c, err) }
	_ = p.Register(0, survivor("a", cluster.Binding{Cluster: "old"}, 2))
	commit(p.Rebuilder.Rebuild(Attestation{Nodes: 2, Destroyed: []cluster.NodeName{"b"}}, 7))
	commit(p.Commands.Remove("b"))
	if err := p.Register(0, survivor("b", current.Binding(), 2)); err == nil || !strings.Contains(err.Error(), "was removed") {
		t.Errorf("with its folder it gets the error %v", err)
	}
	if err := p.Register(0, survivor("b", cluster.Binding{}, 0)); err != nil {
		t.Errorf("with an empty folder it gets the error %v", err)
	}
}

// Every absent node is late for every shard, and Raft cannot carry a change of any size.
func TestLateNodesShareOneCopyOfTheHistory(t *testing.T) {
	state := state.NewState("new", cluster.Settings{Shards: 1, Replicas: 3, MinCopies: 2})
	p, attestation := NewPlanner(state, Options{}, 0), Attestation{Nodes: 31}
	for i := range 30 {
		attestation.Destroyed = append(attestation.Destroyed, cluster.NodeName(fmt.Sprint("n", i)))
	}
	_ = p.Register(0, survivor("a", cluster.Binding{Cluster: "old"}, 1))
	change, err := p.Rebuilder.Rebuild(attestation, 7)
	p = leaderAfter(t, state, change, err)
	a, end := survivor("a", state.Binding(), 1), cluster.Position{Epoch: 1, Seq: 4242}
	if err := p.Register(0, a); err != nil {
		t.Fatal(err)
	}
	p.Report(0, a.Peer, cluster.Report{Epoch: state.Shard(0).Config.Epoch, Holdings: &cluster.Holdings{Table: cluster.EpochTable{end}, Last: end, Database: end}})
	record := p.Plan(0).Shards[0]
	text, err := json.Marshal(record.Rifts)
	if copies := strings.Count(string(text), "4242"); err != nil || len(record.Config.Late) != 30 || copies != 1 {
		t.Errorf("%d late nodes have %d copies of the history (%v)", len(record.Config.Late), copies, err)
	}
}

func TestRebuiltServiceTurnsAwayNodesThatItCannotTrust(t *testing.T) {
	state := state.NewState("new", cluster.Settings{Shards: 2, Replicas: 3, MinCopies: 2})
	old := cluster.Binding{Cluster: "old", Generation: 4}
	p := NewPlanner(state, Options{}, 0)
	_ = p.Register(0, survivor("a", old, 2))
	change, err := p.Rebuilder.Rebuild(Attestation{Nodes: 2, Stopped: []cluster.NodeName{"b"}}, 7)
	if err != nil || state.Apply(change) != nil || state.Binding().Generation != 5 || state.Cluster() != "old" {
		t.Fatalf("the rebuild gives %+v, and the error %v", state.Binding(), err)
	}
	rival := state.Binding()
	rival.Rebuild++
	for want, r := range map[string]cluster.Registration{
		"has not stored generation 5": survivor("a", old, 2),
		"was not told of":             survivor("c", state.Binding(), 2),
		"orders nothing":              survivor("b", rival, 2),
	} {
		if err := NewPlanner(state, Options{}, 0).Register(0, r); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got the error %v, want one with %q", err, want)
		}
	}
}

// Two copies of the service may draw the same number, or be of a release that drew none.
func TestARebuildRefusesTwoHistoriesUnderOneEpoch(t *testing.T) {
	for _, behind := range []cluster.Epoch{1, 0} {
		w := newWorld(t, 5, 5, 1, Options{})
		w.changeEpoch(w.chain(0)[0])
		chain, ours := w.chain(0), w.config(0)
		for i, memo := range []cluster.Memo{{Epoch: ours.Epoch - behind, Members: ours.Members[:2]}, {Epoch: ours.Epoch, Members: ours.Members}} {
			r := chain[i].Registration
			memo.Opened, memo.Highest, memo.Taken, memo.Held = memo.Epoch, memo.Epoch, memo.Epoch, true
			r.Binding, r.Memos = w.state.Binding(), []cluster.Memo{memo}
			w.want(w.planner.Register(w.now, r) != nil, "the service is not halted")
		}
		need := w.planner.Rebuilder.NeedsRebuild()
		_, err := w.planner.Rebuilder.Rebuild(Attestation{Nodes: len(need.Reported) + len(need.Absent), Stopped: need.Absent}, 7)
		if err == nil || !strings.Contains(err.Error(), "different histories of shard 0") {
			t.Errorf("with a node that is %d epochs behind, the error is %v", behind, err)
		}
	}
}

// goOnFromCopies returns a world that has started on copies of all folders, which are the same each time, and has
// then been through so many repairs. Its runs differ from those of any other attempt, as random ones do.
func goOnFromCopies(t *testing.T, attempt cluster.RunID, repairs int) *world {
	w := newWorld(t, 3, 3, 1, Options{})
	w.kill(w.machines...)
	w.elect()
	w.commit(w.planner.Restarted(), nil)
	w.lastRun += 100 * attempt
	for _, m := range w.machines {
		w.start(m)
	}
	w.awaitWhole(10 * time.Second)
	for range repairs {
		w.changeEpoch(w.machines[1])
	}
	w.run(time.Second)
	return w
}

// One node starts on its folder from before everything was rolled back. Either history may have the higher epochs.
func TestARebuildSeesThatAFolderWhichIsFarAheadIsOfAnotherHistory(t *testing.T) {
	for attempt := range cluster.RunID(2) {
		lost, w := goOnFromCopies(t, attempt, 2), goOnFromCopies(t, 1-attempt, 0)
		w.kill(w.machines...)
		for i, m := range w.machines {
			c := w.config(0)
			if i == 0 {
				c, m.Runs, m.copies = lost.config(0), lost.machines[0].Runs, lost.machines[0].copies
			}
			m.Binding, m.Memos = w.state.Binding(), []cluster.Memo{{Epoch: c.Epoch, Members: c.Members, Opened: c.Epoch, Highest: c.Epoch, Taken: c.Epoch, Held: true}}
			w.lastRun += 1000
			w.start(m)
		}
		w.run(time.Second)
		change, err := w.planner.Rebuilder.Rebuild(Attestation{Nodes: 3}, 7)
		w.want(err == nil && w.state.Apply(change) == nil, "the rebuild fails: %v", err)
		for _, m := range w.machines {
			m.Binding = w.state.Binding()
		}
		w.elect()
		w.wantWaiting(20*time.Second, "two histories", w.machines...)
	}
}

func TestNoShardIsAddedWhileAStoppedNodeMayHaveOneOfItsNumber(t *testing.T) {
	for _, end := range []string{"returns", "returns with added shards", "is destroyed"} {
		t.Run(end, func(t *testing.T) {
			current := state.NewState("new", cluster.Settings{Shards: 2, Replicas: 1, MinCopies: 1})
			p := NewPlanner(current, Options{}, 0)
			commit := func(c *state.Change, err error) { p = leaderAfter(t, current, c, err) }
			register := func(r cluster.Registration) {
				r.Knows, r.Levels = release.Highest, release.Levels{Pinned: release.Highest, InForce: release.Highest}
				_ = p.Register(0, r)
			}
			register(survivor("a", cluster.Binding{Cluster: "old"}, 2))
			commit(p.Rebuilder.Rebuild(Attestation{Nodes: 2, Stopped: []cluster.NodeName{"b"}}, 7))
			if _, err := p.Commands.AddShards(4); err == nil || !strings.Contains(err.Error(), "start b,") {
				t.Fatalf("got the error %v", err)
			}
			switch end {
			case "is destroyed":
				for now := time.Duration(0); now < time.Minute; now += 50 * time.Millisecond {
					if c := p.Plan(now); c != nil && current.Apply(c) != nil {
						t.Fatal("a change does not apply")
					}
				}
				commit(p.Commands.DeclareDestroyed("b"))
			case "returns":
				register(survivor("b", current.Binding(), 2))
				commit(p.Plan(0), nil)
			default:
				if register(survivor("b", current.Binding(), 4)); p.Rebuilder.Halted() == nil {
					t.Error("the service goes on without the added shards")
				}
				return
			}
			commit(p.Commands.AddShards(4))
		})
	}
}

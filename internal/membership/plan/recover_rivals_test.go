package plan

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// forkedWorld has a shard that was drained to other machines, and then resumed on older copies of the first.
func forkedWorld(t *testing.T) (w *world, old, moved []*machine, theirs *cluster.Map) {
	w = newWorld(t, 3, 3, 1, Options{})
	old, goBack := w.chain(0), w.saveFolders()
	for _, m := range old {
		w.add(m.Rack)
	}
	w.run(time.Second)
	for _, m := range old {
		w.commit(w.planner.Commands.Drain(m.Node))
		w.await(time.Minute, "the node is drained", func() bool { return w.places(m) == 0 })
	}
	w.awaitWhole(time.Minute)
	w.rememberChain()
	moved, theirs = w.chain(0), (*cluster.Map)(nil).With(w.state.Delta(0))
	goBack()
	w.rememberChain()
	return w, old, moved, theirs
}

func (w *world) haltBy(r cluster.Registration) {
	w.t.Helper()
	w.want(errors.Is(w.planner.Register(w.now, r), state.ErrBehind), "%s is let in", r.Node)
	w.commit(w.planner.Plan(w.now), nil)
}

func TestARebuildWaitsForStoppedNodesThatAResumedChainNeverHeard(t *testing.T) {
	w, old, moved, _ := forkedWorld(t)
	acknowledged := moved[0].copies[0].at(moved[0].copies[0].last())
	w.haltBy(moved[0].Registration)
	w.kill(moved...)
	w.elect()
	w.rebuild(Attestation{Nodes: 6, Stopped: []cluster.NodeName{moved[0].Node, moved[1].Node, moved[2].Node}})
	w.run(20 * time.Second)
	w.want(!w.config(0).Open, "the older history serves while the other is stopped")

	for _, m := range moved {
		m.isolated = false
	}
	w.startAll(moved...)
	w.run(20 * time.Second)
	_, err := w.planner.Commands.AcceptLoss(0)
	w.want(err != nil && strings.Contains(err.Error(), "two histories"), "a loss is accepted before a history is chosen: %v", err)

	w.kill(old...)
	w.run(20 * time.Second)
	w.commit(w.planner.Commands.KeepHistory(0, moved[0].Node))
	var end cluster.Position
	// The model's own checks know only the history that served last, so they are not given the choice.
	w.committed[0], w.tables[0] = acknowledged.Seq, moved[0].copies[0].table
	w.await(time.Minute, "a history is chosen", func() bool {
		if a := w.config(0).Recovery.Assembly; a != nil {
			end = a.End
		}
		return end.Seq > 0
	})
	w.want(end == acknowledged, "the shard goes on from %v, not from %v", end, acknowledged)
}

func TestWritesBeforeAnOpenedEpochThatTheNewestChainLacksAreARivalHistory(t *testing.T) {
	first := cluster.Position{Epoch: 1, Seq: 1}
	copyTo := func(opening cluster.Position) piece {
		return piece{from: &node{}, Holdings: &cluster.Holdings{Table: cluster.EpochTable{first, opening}, Last: opening}}
	}
	reports := &tally{pieces: []piece{copyTo(cluster.Position{Epoch: 900, Seq: 5}), copyTo(cluster.Position{Epoch: 2, Seq: 9})}}
	for opened, want := range map[cluster.Epoch]int{1: 0, 2: 1} {
		s := &shard{record: &state.ShardRecord{}, shardRecovery: shardRecovery{memos: []memo{{"other", cluster.Memo{Opened: opened}}}}}
		if got := len(new(recoverer).rivals(s, reports)); got != want {
			t.Errorf("with epoch %d known to have opened, there are %d rivals", opened, got)
		}
	}
}

func TestAJoinerWithAnOldDatabaseIsNoRivalOfItsOwnRunningChain(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	members := w.config(0).Members[:2]
	table := cluster.EpochTable{{Epoch: 2, Seq: 47}, {Epoch: 9, Seq: 85}}
	s, reports := &shard{record: &state.ShardRecord{}}, &tally{}
	for i, database := range []cluster.Position{{Epoch: 9, Seq: 102}, {Epoch: 1, Seq: 41}} {
		s.memos = append(s.memos, memo{members[i].Node, cluster.Memo{Epoch: 9, Opened: 9, Members: members}})
		h := &cluster.Holdings{Table: table, Database: database, Log: []cluster.Span{{First: 83, Last: 102}}, Last: cluster.Position{Epoch: 9, Seq: 102}}
		reports.pieces = append(reports.pieces, piece{from: w.planner.node(members[i].Node), Holdings: h})
	}
	w.want(len(w.planner.recoverer.rivals(s, reports)) == 0, "one chain counts as two histories")
}

func TestAPeersMapDoesNotChangeWhichHistoryANodeCountsFor(t *testing.T) {
	w, old, moved, theirs := forkedWorld(t)
	ours := (*cluster.Map)(nil).With(w.state.Delta(0))
	witness := moved[0].Registration
	witness.Memos, witness.Since, witness.Firsthand = old[0].Memos, ours.Version, theirs.Firsthand()
	witness.Firsthand.Version = ours.Version - 1
	w.haltBy(witness)
	witness.Recalled = ours.Recall()
	w.haltBy(witness)

	// The next leader starts from a snapshot, and never hears the witness.
	snapshot, err := json.Marshal(w.state)
	w.want(err == nil && json.Unmarshal(snapshot, w.state) == nil, "the state cannot be saved and read")
	w.elect()
	old[0].Since, old[0].Recalled, old[0].Firsthand = ours.Version+9, theirs.Recall(), ours.Firsthand()
	moved[1].Since, moved[1].Recalled, moved[1].Firsthand = theirs.Version, theirs.Recall(), theirs.Firsthand()
	w.want(w.closes(old[0]), "the resumed chain serves on")
	w.want(!w.closes(moved[1]), "the later history is closed")
	w.want(slices.Equal(w.planner.Rebuilder.NeedsRebuild().Closed, []cluster.ShardID{0}), "the status does not list the shard")
}

func TestEmptiedMembersWaitForEveryStoppedNode(t *testing.T) {
	w, _, moved, _ := forkedWorld(t)
	w.kill(moved...)
	w.loseService()
	stopped := []cluster.NodeName{moved[0].Node, moved[1].Node, moved[2].Node}
	w.rebuild(Attestation{Nodes: 6, Stopped: stopped})
	w.run(20 * time.Second)
	w.want(!w.config(0).Open, "the older history serves while the other is stopped")
	w.want(slices.Equal(w.planner.Status.Explain(0).RecoversWithout, slices.Sorted(slices.Values(stopped))), "no way on is offered: %+v", w.planner.Status.Explain(0))
}

// chooseMoved accepts the loss of the history with the higher epochs, under a leader that has not seen its nodes.
func chooseMoved(t *testing.T) (w *world, old, moved []*machine, chosen cluster.Position) {
	w, old, moved, _ = forkedWorld(t)
	chosen = moved[0].copies[0].at(moved[0].copies[0].last())
	w.haltBy(moved[0].Registration)
	for _, m := range moved {
		m.isolated = false
	}
	w.elect()
	w.rebuild(Attestation{Nodes: 6})
	w.run(time.Second)
	w.kill(old...)
	for _, m := range moved {
		m.Memos[0], _ = m.Memos[0].After(w.config(0))
	}
	w.elect()
	_, err := w.planner.Commands.AcceptLoss(0)
	w.want(errors.Is(err, ErrReportsDue), "before any report, the word ends with %v", err)
	w.run(20 * time.Second)
	w.commit(w.planner.Commands.KeepHistory(0, moved[0].Node))
	w.committed[0], w.tables[0] = chosen.Seq, moved[0].copies[0].table
	return w, old, moved, chosen
}

func TestAnAcceptedLossNeverTurnsToTheHistoryThatWasGivenUp(t *testing.T) {
	for _, chosenFail := range []bool{false, true} {
		w, old, moved, chosen := chooseMoved(t)
		if w.startAll(old...); chosenFail {
			w.kill(moved...)
		}
		w.elect()
		w.run(time.Minute)
		w.want(!w.config(0).Open && !w.state.Shard(0).AcceptLoss && w.planner.Status.Explain(0).Lapsed, "the word has not lapsed: %+v", w.planner.Status.Explain(0))

		if w.kill(old...); chosenFail {
			w.startAll(moved...)
		}
		w.run(20 * time.Second)
		w.commit(w.planner.Commands.KeepHistory(0, moved[0].Node))
		w.await(time.Minute, "the shard serves", func() bool { return w.config(0).Open })
		w.want(w.chain(0)[0].copies[0].table.Has(chosen), "the shard serves without %v", chosen)
	}
}

func TestNodesThatChangeSidesDoNotChooseAHistory(t *testing.T) {
	for _, keepOld := range []bool{false, true} {
		w, chosen, givenUp, _ := forkedWorld(t)
		w.haltBy(givenUp[0].Registration)
		for _, m := range givenUp {
			m.isolated = false
		}
		if !keepOld {
			chosen, givenUp = givenUp, chosen
		}
		w.elect()
		w.rebuild(Attestation{Nodes: 6})
		w.run(time.Second)
		w.kill(slices.Concat(chosen, givenUp)...)
		w.elect()
		w.startAll(givenUp...)
		w.run(20 * time.Second)

		e := w.planner.Status.Explain(0)
		w.want(strings.Contains(e.Problem, "two histories") && len(e.RecoversWithout) == 0, "the status has forgotten the other history: %+v", e)
		_, err := w.planner.Commands.AcceptLoss(0)
		w.want(err != nil && strings.Contains(err.Error(), "--keep"), "a word that names no history ends with %v", err)
		_, err = w.planner.Commands.KeepHistory(0, chosen[0].Node)
		w.want(err != nil && strings.Contains(err.Error(), "is not up"), "a word for the absent history ends with %v", err)
		_, err = w.planner.Commands.RecoverWithout([]string{string(chosen[0].Node)})
		w.want(err != nil, "the shard may go on without the other history, although no loss is accepted")
	}
}

func TestAnAcceptedLossIsNotRepeatedForTheOtherHistory(t *testing.T) {
	w, old, _, _ := chooseMoved(t)
	_, err := w.planner.Commands.KeepHistory(0, old[0].Node)
	w.want(err != nil && strings.Contains(err.Error(), "already accepted"), "the word ends with %v", err)
}

func TestALossThatIsAcceptedForNoEntriesTakesNoHistory(t *testing.T) {
	w, old, moved, _ := forkedWorld(t)
	w.haltBy(moved[0].Registration)
	for _, m := range moved {
		m.isolated = false
	}
	w.elect()
	w.rebuild(Attestation{Nodes: 6})
	w.run(time.Second)
	w.kill(slices.Concat(old, moved)...)
	w.elect()
	w.run(20 * time.Second)
	w.commit(w.planner.Commands.AcceptLoss(0))
	w.startAll(old...)
	w.run(time.Minute)
	w.want(!w.config(0).Open && w.planner.Status.Explain(0).Lapsed, "the word has not lapsed: %+v", w.planner.Status.Explain(0))
}

func TestANewLeaderKeepsToTheChosenHistory(t *testing.T) {
	w, old, _, chosen := chooseMoved(t)
	w.elect()
	w.await(time.Minute, "the shard serves", func() bool { return w.config(0).Open })
	w.startAll(old...)
	w.await(time.Minute, "the other history is kept", func() bool { return len(w.state.Shard(0).Alarms) == len(old) })
	w.want(w.chain(0)[0].copies[0].table.Has(chosen), "the shard serves without %v", chosen)
}

func TestMembersThatGoBackAgainReopenNoClosedChain(t *testing.T) {
	w, _, moved, _ := forkedWorld(t)
	w.haltBy(moved[0].Registration)
	w.kill(moved...)
	w.state.Shard(0).Resumed = 0
	w.elect()
	w.rebuild(Attestation{Nodes: 6, Stopped: []cluster.NodeName{moved[0].Node, moved[1].Node, moved[2].Node}})
	w.run(20 * time.Second)
	w.want(!w.config(0).Open, "the older history serves while the other is stopped")
}

func TestANodeWhoseWritesAreLeftOutNamesNoHistory(t *testing.T) {
	first, opening := cluster.Position{Epoch: 1, Seq: 1}, cluster.Position{Epoch: 900, Seq: 5}
	copyOn := func(name cluster.NodeName, last cluster.Position, table ...cluster.Position) piece {
		n := &node{}
		n.Node = name
		return piece{from: n, Holdings: &cluster.Holdings{Table: table, Database: last, Last: last}}
	}
	reports := &tally{best: ending{table: cluster.EpochTable{first, opening}}, sources: []piece{
		copyOn("went on", cluster.Position{Epoch: 900, Seq: 7}, first, opening),
		copyOn("behind", cluster.Position{Epoch: 1, Seq: 4}, first),
		copyOn("left out", cluster.Position{Epoch: 1, Seq: 7}, first),
	}}
	if got := reports.keepable(); !slices.Equal(got, []cluster.NodeName{"went on", "behind"}) {
		t.Errorf("an operator may name %q", got)
	}
}

package plan

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// loseService starts the service with empty folders. The machines that have a copy of shard 0 remember its chain.
func (w *world) loseService() {
	c := w.config(0)
	for _, m := range w.machines {
		m.Binding = w.state.Binding()
		if m.running {
			m.Removals, _ = m.Removals.After((*cluster.Map)(nil).With(w.state.Delta(0)))
		}
		if r := m.copies[0]; r != nil {
			m.Memos = []cluster.Memo{{Epoch: c.Epoch, Members: c.Members, Opened: c.LastOpened(), Highest: c.Epoch, Taken: r.table.Newest(), Held: true}}
		}
	}
	w.state = state.NewState("empty", w.state.Settings())
	w.elect()
}

// rebuild lets the nodes report, and rebuilds the service from them.
func (w *world) rebuild(a Attestation) {
	w.t.Helper()
	w.run(time.Second)
	change, err := w.planner.Rebuilder.Rebuild(a, uint32(w.lastRun))
	w.want(err == nil && w.state.Apply(change) == nil, "the rebuild fails: %v", err)
	for _, m := range w.machines {
		m.Binding, m.Origins = w.state.Binding(), m.Origins.After(m.Binding, w.state.Binding())
	}
	w.elect()
}

func TestARebuildDoesNotCountANodeThatWasOffAtItsRemoval(t *testing.T) {
	w := newWorld(t, 5, 5, 1, Options{})
	spares := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return w.places(m) > 0 })
	removed, missing := spares[0], spares[1]
	w.kill(removed)
	w.run(time.Minute)
	w.commit(w.planner.Commands.Remove(removed.Node))
	w.kill(missing)
	w.loseService()
	w.run(time.Second)
	_, err := w.planner.Rebuilder.Rebuild(Attestation{Nodes: 4}, 7)
	w.want(err != nil && strings.Contains(err.Error(), "only 3 of the 4 nodes"), "without the removed node, the error is %v", err)

	w.start(removed)
	w.run(time.Second)
	_, err = w.planner.Rebuilder.Rebuild(Attestation{Nodes: 4}, 7)
	w.want(err != nil && strings.Contains(err.Error(), "only 3 of the 4 nodes"), "with the removed node, the error is %v", err)

	w.start(missing)
	w.rebuild(Attestation{Nodes: 4})
	err = w.planner.Register(w.now, removed.Registration)
	w.want(errors.Is(err, ErrRemoved), "the rebuilt service answers the removed node with %v", err)
}

func TestARebuildCountsANewFolderUnderTheNameOfARemovedNode(t *testing.T) {
	old := cluster.Binding{Cluster: "old", Settings: cluster.Settings{Shards: 1, Replicas: 3, MinCopies: 2}}
	for name, c := range map[string]struct {
		lastRun cluster.RunID
		own     cluster.MapVersion
	}{"it has other runs": {lastRun: 9}, "it has a later map, and the removed node's run is unknown": {lastRun: cluster.Generation(1).EarlierRuns(), own: 6}} {
		p, witness, namesake := NewPlanner(state.NewState("new", old.Settings), Options{}, 0), survivor("a", old, 1), survivor("b", old, 1)
		witness.Removals = cluster.Removals{Version: 5, Runs: cluster.RemovedRuns{"b": {c.lastRun}}}
		namesake.Removals.Version = c.own
		_, _ = p.Register(0, witness), p.Register(0, namesake)
		change, err := p.Rebuilder.Rebuild(Attestation{Nodes: 2}, 7)
		if err != nil || len(change.Nodes) != 2 {
			t.Errorf("if %s, the rebuild gives %+v and %v", name, change, err)
		}
	}
}

// Only the head fails, with two writes that no other node has. The service is lost before the next epoch opens.
func TestAScarredLogNeedsNoOperatorAfterARebuild(t *testing.T) {
	rebuilt := func(scarred bool) *world {
		w := newWorld(t, 3, 3, 1, Options{})
		head, last := w.chain(0)[0], w.committed[0]
		w.kill(head)
		w.await(time.Minute, "a chain without the head is ordered", func() bool { return !w.config(0).Open })
		w.loseService()
		head.copies[0].prefix, head.copies[0].log = 0, []cluster.Span{{First: 1, Last: last + 2}}
		if scarred {
			head.Runs, head.copies[0].log = nil, []cluster.Span{{First: 1, Last: last}, {First: last + 2, Last: last + 2}}
		}
		w.start(head)
		w.rebuild(Attestation{Nodes: 3})
		w.run(time.Minute)
		return w
	}
	for _, scarred := range []bool{false, true} {
		w := rebuilt(scarred)
		w.want(w.planner.Status.Explain(0).Available, "with a scar (%v), the shard waits: %s", scarred, w.planner.Status.Explain(0).Problem)
	}
}

// The newest chain has a machine that is destroyed, and a joiner whose log was scarred before it joined.
func TestAJoinerWithAnOlderScarShowsThatItsChainNeverOpened(t *testing.T) {
	w := newWorld(t, 6, 3, 1, Options{})
	chain, last, opened := w.chain(0), w.committed[0], w.config(0).Epoch
	scarred, destroyed := chain[0], chain[1]
	w.kill(w.machines...)
	w.loseService()
	scarred.Runs, scarred.copies[0].prefix, scarred.copies[0].log = nil, 0, []cluster.Span{{First: 1, Last: last}, {First: last + 2, Last: last + 2}}
	w.start(scarred)
	members := []cluster.Member{{Peer: destroyed.Peer, Role: cluster.Full}, {Peer: scarred.Peer, Role: cluster.Joiner}}
	scarred.Memos = []cluster.Memo{{Epoch: opened + 2, Members: members, Opened: opened, Highest: opened + 2, Taken: opened, Held: true}}
	w.kill(scarred)
	w.startAll(slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == destroyed })...)
	w.rebuild(Attestation{Nodes: 6, Destroyed: []cluster.NodeName{destroyed.Node}})
	w.run(time.Minute)
	w.want(w.planner.Status.Explain(0).Available, "the shard waits: %s", w.planner.Status.Explain(0).Problem)
}

// The folders have no memos, and only the scarred one has a later epoch. A write in it shows that it opened, and so that the hole was committed.
func TestWithoutMemosAScarredLogIsWaitedForOnlyIfItsLaterEpochHasAWrite(t *testing.T) {
	for _, writes := range []cluster.Seq{0, 1} {
		w := newWorld(t, 3, 3, 1, Options{})
		head, last := w.chain(0)[0], w.committed[0]
		w.kill(w.machines...)
		w.loseService()
		r := head.copies[0]
		r.table, r.log = r.table.Branch(entry(r.table.Newest()+1, last+3)), []cluster.Span{{First: last + 2, Last: last + 3 + writes}}
		head.Runs = nil
		for _, m := range w.machines {
			taken := m.copies[0].table.Newest()
			m.Memos = []cluster.Memo{{Highest: taken, Taken: taken, Held: true}}
			w.start(m)
		}
		w.rebuild(Attestation{Nodes: 3})
		w.run(time.Minute)
		e := w.planner.Status.Explain(0)
		w.want(e.Available == (writes == 0), "with %d writes in the later epoch: %+v", writes, e)
	}
}

// The tail's copy is that of a joiner whose chain went on, and the others are older copies.
func TestAfterARebuildAGapBeforeTheWritesOfAMemberWithItsDiskIsALoss(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	tail, last := w.chain(0)[2], w.committed[0]
	w.kill(w.machines...)
	w.loseService()
	tail.copies[0].prefix, tail.copies[0].log = 0, []cluster.Span{{First: last + 2, Last: last + 5}}
	for _, m := range w.machines {
		w.start(m)
	}
	w.rebuild(Attestation{Nodes: 3})
	w.run(time.Minute)
	e := w.planner.Status.Explain(0)
	w.want(!e.Available && strings.Contains(e.Problem, "accept-loss"), "the shard does not wait for an operator: %+v", e)
}

func TestCopiesFromBeforeTheFirstEpochOpenedShareNoEpoch(t *testing.T) {
	for moment, reached := range map[string]func(*world) bool{
		"no node is known":     func(*world) bool { return true },
		"the shard is placed":  func(w *world) bool { return w.state.Placed() },
		"its chain is ordered": func(w *world) bool { return w.config(0).Epoch > 0 },
	} {
		goOn := func(attempt cluster.RunID) *cluster.Config {
			w := emptyWorld(t, 1, Options{FirstNodes: 3})
			for i := range 3 {
				w.add(fmt.Sprint("rack", i))
			}
			if !reached(w) {
				w.await(time.Minute, moment, func() bool { return reached(w) })
			}
			w.want(w.config(0).LastOpened() == 0, "an epoch has opened before the copy")
			w.kill(w.machines...)
			w.elect()
			w.commit(w.planner.Restarted(), nil)
			w.lastRun += 100 * attempt
			for _, m := range w.machines {
				w.start(m)
			}
			w.awaitWhole(time.Minute)
			return w.config(0)
		}
		if a, b := goOn(1), goOn(2); a.Epoch == b.Epoch {
			t.Errorf("copied when %s, the chains %v and %v both take writes in epoch %d", moment, a.Members, b.Members, a.Epoch)
		}
	}
}

// The folders are of release 0.2.0, and an older copy of the service has since told one node of an earlier chain.
func TestACopyThatIsNewerThanEveryMemoIsNotJudgedByAnEarlierDisk(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	earlier, kept := *w.config(0), w.machines[0]
	w.kill(kept)
	kept.wipe()
	w.start(kept)
	w.await(time.Minute, "the node is back", func() bool { return w.config(0).Index(kept.Peer) >= 0 })
	w.awaitWhole(time.Minute)
	w.kill(w.machines...)
	w.loseService()
	kept.Memos = []cluster.Memo{{Highest: w.tables[0].Newest(), Taken: w.tables[0].Newest(), Held: true}}
	for _, m := range w.machines[1:] {
		m.wipe()
		m.Memos = []cluster.Memo{{Epoch: earlier.Epoch, Members: earlier.Members, Opened: earlier.Epoch, Highest: earlier.Epoch}}
	}
	for _, m := range w.machines {
		w.start(m)
	}
	w.rebuild(Attestation{Nodes: 3})
	w.awaitWrites(time.Minute)
}

func TestANodeThatARebuildRecordsAsDestroyedCanBeDeclaredSoAtOnce(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	lost := w.machines[0]
	w.kill(lost)
	w.loseService()
	w.rebuild(Attestation{Nodes: 3, Destroyed: []cluster.NodeName{lost.Node}})
	w.commit(w.planner.Commands.DeclareDestroyed(lost.Node))
}

func TestARemovedFolderStaysOutOnceItsNameIsUsedAgain(t *testing.T) {
	w := newWorld(t, 4, 4, 1, Options{})
	m := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return w.places(m) == 0 })]
	var removed []cluster.Registration
	for range 2 {
		w.kill(m)
		w.run(time.Minute)
		w.commit(w.planner.Commands.Remove(m.Node))
		old := m.Registration
		old.Run, old.Binding = old.Run+1000, w.state.Binding()
		old.Runs = append(slices.Clip(old.Runs), old.Run)
		removed = append(removed, old)
		m.wipe()
		w.start(m)
		w.run(time.Second)
	}
	wantRefused := func(when string) {
		for _, old := range removed {
			err := w.planner.Register(w.now, old)
			w.want(errors.Is(err, ErrRemoved), "%s, a removed folder is answered with %v", when, err)
		}
	}
	wantRefused("while its namesake runs")
	w.kill(m)
	w.run(time.Minute)
	w.elect()
	wantRefused("while its namesake is down")

	w.loseService()
	w.run(time.Second)
	_ = w.planner.Register(w.now, removed[0])
	_, err := w.planner.Rebuilder.Rebuild(Attestation{Nodes: 4}, 7)
	w.want(err != nil && strings.Contains(err.Error(), "only 3 of the 4 nodes"), "with a removed folder for its namesake, the error is %v", err)
	// A removed folder that keeps calling must not keep its namesake from being counted.
	w.start(m)
	w.run(time.Second)
	_ = w.planner.Register(w.now, removed[1])
	w.want(slices.Contains(w.planner.Rebuilder.NeedsRebuild().Reported, m.Node), "the namesake has not reported")
	w.rebuild(Attestation{Nodes: 4})
	for i := range removed {
		removed[i].Binding = w.state.Binding()
	}
	wantRefused("after a rebuild")
	w.run(time.Second)
	w.want(m.registered, "the namesake is not let in")
}

// The node has no copy, and is absent from a rebuild, so the service removes it without knowing a run of it.
func TestANodeThatWasRemovedUnseenStaysOut(t *testing.T) {
	w := newWorld(t, 4, 4, 1, Options{})
	m := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return w.places(m) == 0 })]
	w.kill(m)
	w.loseService()
	w.rebuild(Attestation{Nodes: 4, Stopped: []cluster.NodeName{m.Node}})
	w.run(time.Minute)
	w.commit(w.planner.Commands.DeclareDestroyed(m.Node))
	w.run(time.Minute)
	w.commit(w.planner.Commands.Remove(m.Node))
	removed := m.Registration
	wantRefused := func(when string) {
		removed.Binding = w.state.Binding()
		err := w.planner.Register(w.now, removed)
		w.want(errors.Is(err, ErrRemoved), "%s, the removed folder is answered with %v", when, err)
	}
	rebuildBeside := func(want int) {
		w.loseService()
		w.run(time.Second)
		_ = w.planner.Register(w.now, removed)
		w.want(len(w.planner.Rebuilder.NeedsRebuild().Reported) == want, "%v are counted, not %d nodes", w.planner.Rebuilder.NeedsRebuild().Reported, want)
		w.rebuild(Attestation{Nodes: want})
		w.run(time.Minute)
	}
	rebuildBeside(3)
	wantRefused("after the next rebuild")

	m.wipe()
	m.Binding = cluster.Binding{}
	w.start(m)
	w.run(time.Second)
	m.Binding, m.Joined = w.state.Binding(), w.state.Binding().Generation
	w.kill(m)
	w.run(time.Minute)
	w.elect()
	wantRefused("while its namesake is down")

	// Not even the loss of its log makes the namesake look like the removed node.
	m.Runs = nil
	w.start(m)
	w.run(time.Second)
	w.want(m.registered, "the namesake is not let in again")
	rebuildBeside(4)
	wantRefused("after a rebuild with its namesake")
	w.want(m.registered, "the rebuilt service does not let the namesake in")
}

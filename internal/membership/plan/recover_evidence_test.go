package plan

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// volume is a snapshot of a machine's disk, with its copy of shard 0.
type volume struct {
	runs []cluster.RunID
	copy replica
}

// logOnly moves all of m's copy into its log, which does not show what has committed.
func (m *machine) logOnly() {
	if r := m.copies[0]; r.prefix > 0 {
		r.prefix, r.log = 0, []cluster.Span{{First: 1, Last: r.prefix}}
	}
}

func (m *machine) snapshot() volume {
	v := volume{m.Runs, *m.copies[0]}
	v.copy.log = slices.Clone(v.copy.log)
	return v
}

func (w *world) startOn(m *machine, v volume) {
	m.Runs, m.copies[0] = v.runs, &v.copy
	w.start(m)
}

func (w *world) startEmpty(machines ...*machine) {
	for _, m := range machines {
		m.wipe()
		w.start(m)
	}
}

// changeEpoch takes the chain through a restart of one member.
func (w *world) changeEpoch(m *machine) {
	w.kill(m)
	w.start(m)
	w.awaitWhole(time.Minute)
}

// The model fails any recovery that ends below the last commit, unless the loss was accepted.
func TestTheIntactEntriesOfAHarmedCopyAreUsed(t *testing.T) {
	for name, harm := range map[string]func(*machine){
		"a hole in an old part of the log": func(m *machine) {
			m.Runs, m.copies[0].log = nil, []cluster.Span{{First: 1, Last: 2}, {First: 4, Last: m.copies[0].last()}}
		},
		"a damaged database": func(m *machine) { m.copies[0].damaged = true },
	} {
		for _, thirdIsEmpty := range []bool{false, true} {
			t.Run(fmt.Sprint(name, thirdIsEmpty), func(t *testing.T) {
				w := newWorld(t, 3, 3, 1, Options{})
				harmed, old, third := w.machines[0], w.machines[1], w.machines[2]
				earlier := old.snapshot()
				w.run(time.Second)
				w.kill(w.machines...)
				harmed.logOnly()
				harm(harmed)
				w.start(harmed)
				w.startOn(old, earlier)
				if thirdIsEmpty {
					w.startEmpty(third)
				} else {
					w.wantWaiting(20*time.Second, "may be only on", third)
					w.commit(w.planner.Commands.RecoverWithout([]string{string(third.Node)}))
				}
				w.awaitWrites(10 * time.Second)
			})
		}
	}
}

func TestARecoveryDoesNotGoOnWithoutANodeWhileALogShowsLaterWrites(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	scarred, old, dark := w.machines[0], w.machines[1], w.machines[2]
	earlier := old.snapshot()
	w.run(time.Second)
	w.kill(w.machines...)
	last := w.committed[0]
	w.startOn(scarred, volume{copy: replica{table: w.tables[0], log: []cluster.Span{{First: 1, Last: last - 2}, {First: last, Last: last}}}})
	w.startOn(old, earlier)
	w.wantWaiting(20*time.Second, "catena accept-loss 0", dark)
	_, err := w.planner.Commands.RecoverWithout([]string{string(dark.Node)})
	w.want(err != nil, "a word that should lose nothing is taken")
	w.start(dark)
	w.awaitWhole(10 * time.Second)
}

func TestACopyFromBeforeTheLastOpenEpochIsNotServed(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	earlier := w.machines[0].snapshot()
	w.changeEpoch(w.machines[2])
	w.kill(w.machines...)
	w.startOn(w.machines[0], earlier)
	w.startEmpty(w.machines[1:]...)
	w.wantWaiting(time.Minute, "older than writes that were committed")
}

// The node with the proof is a member that has lost its word, and its disk is gone before a new leader can ask it.
func TestTheProofOfALossOutlastsItsNodeAndTheLeader(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	witness, earlier := w.machines[2], []volume{w.machines[0].snapshot(), w.machines[1].snapshot()}
	w.run(time.Second)
	w.kill(w.machines...)
	w.startOn(witness, volume{copy: *witness.copies[0]})
	w.run(10 * time.Second)
	w.kill(witness)
	w.elect()
	w.startEmpty(witness)
	for i, v := range earlier {
		w.startOn(w.machines[i], v)
	}
	w.wantWaiting(time.Minute, "older than writes that were committed")
}

// keepUnderAlarm has a recovery go on without a head that has a write in flight, and returns that head.
func (w *world) keepUnderAlarm(goOn func(*Planner, cluster.NodeName) (*state.Change, error)) *machine {
	chain := w.chain(0)
	head := chain[0]
	w.kill(chain...)
	head.copies[0].log = []cluster.Span{{First: w.committed[0] + 1, Last: w.committed[0] + 1}}
	w.start(chain[1])
	w.start(chain[2])
	w.wantWaiting(20*time.Second, "may be only on", head)
	w.commit(goOn(w.planner, head.Node))
	w.awaitWrites(10 * time.Second)
	w.run(20 * time.Second)
	w.start(head)
	w.await(10*time.Second, "the alarm", func() bool { return len(w.planner.Status.Explain(0).KeptBy) > 0 })
	return head
}

func TestAnAcceptedLossGoesOnFromAKeptCopy(t *testing.T) {
	w := newWorld(t, 4, 4, 1, Options{})
	head := w.keepUnderAlarm(declareDestroyed)
	chain, kept := w.chain(0), head.copies[0].last()
	w.kill(chain...)
	w.startEmpty(chain...)
	w.wantWaiting(20*time.Second, "accept the loss")
	w.commit(w.planner.Commands.AcceptLoss(0))
	w.awaitWrites(10 * time.Second)
	w.want(w.committed[0] > kept && len(w.planner.Status.Explain(0).KeptBy) == 0, "the shard is at %d, and the kept copy had %d: %+v", w.committed[0], kept, w.planner.Status.Explain(0))
}

func TestAWordLapsesWhenARecoveryReachesLess(t *testing.T) {
	for name, goOn := range forcingOrders {
		for _, othersAreOld := range []bool{false, true} {
			if name == "destroyed" && othersAreOld {
				continue
			}
			t.Run(fmt.Sprint(name, othersAreOld), func(t *testing.T) {
				w := newWorld(t, 3, 3, 1, Options{})
				first, second := w.machines[0], w.machines[1]
				earlier := []volume{first.snapshot(), second.snapshot()}
				w.run(time.Second)
				w.kill(w.machines...)
				first.logOnly()
				w.start(first)
				w.wantWaiting(20*time.Second, "may be only on", w.machines[1:]...)
				for _, m := range w.machines[1:] {
					if change, err := goOn(w.planner, m.Node); change != nil || err != nil {
						w.commit(change, err)
					}
				}
				w.wantWaiting(20*time.Second, "has a full copy again")
				w.kill(first)
				if othersAreOld {
					w.startEmpty(first)
					w.startOn(second, earlier[1])
				} else {
					w.startOn(first, earlier[0])
					w.add("rack3")
				}
				w.wantWaiting(time.Minute, "no full member stayed up")
				w.want(w.config(0).Recovery.Assembly == nil, "the recovery goes on: %+v", w.config(0).Recovery.Assembly)
			})
		}
	}
}

func TestStatusShowsAWordThatStands(t *testing.T) {
	for name, words := range map[string]string{"recover --without": "an operator has let it go on without", "accept-loss": "an operator has accepted the loss"} {
		w := newWorld(t, 3, 3, 1, Options{})
		w.kill(w.machines...)
		w.start(w.machines[0])
		w.run(20 * time.Second)
		w.commit(forcingOrders[name](w.planner, w.machines[1].Node))
		w.wantWaiting(20*time.Second, words)
	}
}

func TestALossIsNotAcceptedForAShardThatHasAllItsWrites(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	w.kill(w.machines...)
	w.start(w.machines[0])
	w.run(20 * time.Second)
	for _, m := range w.machines[1:] {
		w.commit(w.planner.Commands.DeclareDestroyed(m.Node))
	}
	w.wantWaiting(10*time.Second, "has a full copy again")
	_, err := w.planner.Commands.AcceptLoss(0)
	w.want(err != nil, "the word is taken")
}

func TestAnOrderToDiscardLapsesAtASeal(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	head := w.keepUnderAlarm(forcingOrders["recover --without"])
	w.kill(head)
	w.run(10 * time.Second)
	w.commit(w.planner.Commands.Discard(head.Node, nil))
	w.run(10 * time.Second)
	chain := w.chain(0)
	w.kill(chain...)
	w.startEmpty(chain...)
	w.run(10 * time.Second)
	w.start(head)
	w.run(10 * time.Second)
	w.want(head.copies[0] != nil && head.copies[0].prefix > 0, "the last copy is erased")
}

func TestAnOrderToDiscardIsForOneCopy(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	head := w.keepUnderAlarm(forcingOrders["recover --without"])
	w.kill(head)
	w.run(10 * time.Second)
	w.commit(w.planner.Commands.Discard(head.Node, nil))
	w.run(10 * time.Second)
	head.copies[0].log[0].Last++
	w.start(head)
	w.run(10 * time.Second)
	w.want(len(w.planner.Status.Explain(0).KeptBy) == 1 && len(head.copies[0].log) == 1, "a copy with other writes is erased")
}

// Nothing shows a loss until the right volume is mounted, and no command is given.
func TestACopyIsLookedAtAfterAnyRecoveryFromFolders(t *testing.T) {
	for _, nodes := range []int{3, 4} {
		for _, thirdIsEmpty := range []bool{false, true} {
			w := newWorld(t, nodes, nodes, 1, Options{StandInGrace: time.Second})
			chain := w.chain(0)
			kept, earlier, older := chain[2], []volume{chain[0].snapshot(), chain[1].snapshot(), chain[2].snapshot()}, w.committed[0]
			w.run(time.Second)
			w.kill(chain...)
			right := kept.snapshot()
			if w.committed[0] = older; thirdIsEmpty {
				earlier[2] = volume{}
			}
			for i, v := range earlier {
				w.startOn(chain[i], v)
			}
			w.awaitWhole(10 * time.Second)
			for _, v := range []volume{right, {copy: right.copy}, {}, right} {
				w.kill(kept)
				w.run(10 * time.Second)
				w.startOn(kept, v)
				w.run(10 * time.Second)
				w.want(len(w.planner.Status.Explain(0).KeptBy) == 1 && kept.copies[0] != nil && kept.copies[0].prefix == v.copy.prefix,
					"the only copy of some writes is not kept: %+v", w.planner.Status.Explain(0))
			}
		}
	}
}

func TestAFolderWhoseWritesTheShardHasRejoinsHoweverOld(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	old, dark := w.machines[0], w.machines[2]
	earlier := old.snapshot()
	for w.config(0).Epoch < 150 {
		w.changeEpoch(w.machines[1])
	}
	w.kill(w.machines...)
	w.start(old)
	w.start(w.machines[1])
	w.wantWaiting(20*time.Second, "may be only on", dark)
	w.commit(w.planner.Commands.RecoverWithout([]string{string(dark.Node)}))
	w.awaitWrites(time.Minute)
	w.start(dark)
	w.awaitWhole(time.Minute)
	w.kill(old)
	old.Memos = []cluster.Memo{{Held: true, Taken: earlier.copy.table.Newest()}}
	w.startOn(old, earlier)
	w.awaitWhole(time.Minute)
}

func TestAnOldServiceIsHaltedByAMemoOfAnyEpochThatItHasReused(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	first := *w.config(0)
	w.kill(w.machines...)
	for _, m := range w.machines {
		w.start(m)
	}
	w.awaitWhole(10 * time.Second)
	w.changeEpoch(w.machines[0])
	seal, second, others := first.Epoch+1, w.state.Shard(0).Rifts.Until(), first.Members[:2]
	for name, c := range map[string]struct {
		cluster.Memo
		halts bool
	}{
		"its own first chain":       {cluster.Memo{Epoch: first.Epoch, Members: first.Members, Opened: first.Epoch, Sealed: seal, Highest: seal}, false},
		"a chain for its seal":      {cluster.Memo{Epoch: seal, Members: others, Highest: seal}, true},
		"other members":             {cluster.Memo{Epoch: second, Members: others, Highest: second}, true},
		"a seal for its chain":      {cluster.Memo{Sealed: second, Highest: second}, true},
		"an epoch that it skipped":  {cluster.Memo{Epoch: second - 1, Members: others, Highest: second - 1}, true},
		"its seal as having opened": {cluster.Memo{Opened: seal, Highest: seal}, true},
	} {
		w.elect()
		r := w.machines[0].Registration
		r.Binding, r.Memos = w.state.Binding(), []cluster.Memo{c.Memo}
		if err := w.planner.Register(w.now, r); (w.planner.Rebuilder.Halted() != nil) != c.halts {
			t.Errorf("a memo with %s gets the error %v", name, err)
		}
	}
}

// The absent nodes may have used the next numbers under a later copy of the service, and a rebuild would take equal positions for equal entries.
func TestTwoCopiesOfTheServiceGoOnInDifferentEpochs(t *testing.T) {
	var epochs []cluster.Epoch
	for i := range 2 {
		w := newWorld(t, 3, 3, 1, Options{})
		w.kill(w.machines...)
		w.lastRun += cluster.RunID(1000 * i)
		w.start(w.machines[i])
		w.start(w.machines[i+1])
		w.run(20 * time.Second)
		w.commit(w.planner.Commands.RecoverWithout([]string{string(w.machines[(i+2)%3].Node)}))
		w.awaitWrites(10 * time.Second)
		epochs = append(epochs, w.config(0).Epoch)
	}
	if epochs[0] == epochs[1] {
		t.Errorf("both go on in epoch %d", epochs[0])
	}
}

// The member that runs may have been cut off while the others went on, and they and the service may since have gone back to older folders.
func TestARestartedServiceStepsAsideIfOnlySomeMembersHaveRestarted(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	before := *w.config(0)
	w.kill(w.machines[:2]...)
	w.elect()
	w.commit(w.planner.Restarted(), nil)
	w.start(w.machines[0])
	w.start(w.machines[1])
	w.await(time.Minute, "a new epoch", func() bool { return w.config(0).Epoch > before.Epoch })
	w.want(w.config(0).Epoch > before.Epoch+1, "epoch %d is followed by the next", before.Epoch)
}

// An epoch that never opened leaves its opening entry on the history, and a database may stop just there.
func TestAStepAsideLeavesNoOpeningOfTheHistoryInItsRift(t *testing.T) {
	chain := []cluster.Member{{Peer: cluster.Peer{Node: "a", Run: 77}, Role: cluster.Full}}
	r := &state.ShardRecord{Config: cluster.Config{Epoch: 5, Follows: 4, Members: chain}, Unconfirmed: true}
	if rifts := nextEpoch(r, chain).Rifts; rifts.Around(entry(5, 30)) != nil || rifts.Around(entry(6, 31)) == nil {
		t.Errorf("after epoch 5 the rifts are %v", rifts)
	}
}

// The members that are left may have been cut off since the service's folders were copied.
func TestARestartedServiceStepsAsideOnlyIfAMemberIsUnheard(t *testing.T) {
	for _, heard := range []bool{false, true} {
		w := newWorld(t, 5, 5, 1, Options{})
		chain, before := w.chain(0), *w.config(0)
		w.elect()
		w.commit(w.planner.Restarted(), nil)
		if heard {
			w.run(time.Second)
			w.kill(chain[1])
		}
		w.kill(chain[0])
		w.await(time.Minute, "a new epoch", func() bool { return w.config(0).Epoch > before.Epoch })
		if c := w.config(0); (c.Epoch == before.Epoch+1) != heard || (c.Era == before.Era) != heard {
			t.Errorf("with all members heard (%v), epoch %d is followed by epoch %d in era %d", heard, before.Epoch, c.Epoch, c.Era)
		}
		w.awaitWrites(10 * time.Second)
		if r := chain[0].copies[0]; !heard {
			r.table = r.table.Branch(entry(before.Epoch+1, r.prefix-3))
			w.start(chain[0])
			w.await(10*time.Second, "an alarm for the writes of a later epoch", func() bool { return w.state.Shard(0).Alarmed(chain[0].Node) })
		}
	}
}

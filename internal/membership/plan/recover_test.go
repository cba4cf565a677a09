package plan

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

func (w *world) wantWaiting(d time.Duration, words string, nodes ...*machine) {
	w.t.Helper()
	w.run(d)
	e := w.planner.Status.Explain(0)
	w.want(!e.Available && w.commitAt[0] < w.now && strings.Contains(e.Problem, words), "explained as %+v", e)
	for _, m := range nodes {
		w.want(slices.Contains(e.WaitsFor, m.Node), "%s is missing from %+v", m.Node, e)
	}
}

func (w *world) awaitWrites(limit time.Duration) time.Duration {
	w.t.Helper()
	return w.await(limit, "writes resume", func() bool { return !slices.ContainsFunc(w.commitAt, func(t time.Duration) bool { return t < w.now }) })
}

func TestWholeClusterRestart(t *testing.T) {
	w := newWorld(t, 120, 4, 600, Options{})
	w.kill(w.machines...)
	w.elect()
	for _, m := range w.machines {
		w.start(m)
		w.run(20 * ms)
	}
	t.Logf("whole %v after the last start", w.awaitWhole(3*time.Second))
	w.want(w.snapshots == 0, "%d snapshots", w.snapshots)
	w.wantEven()
}

func TestMembersFailOneByOneAndTheLastLosesItsDisk(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		for _, rollBack := range []bool{false, true} {
			w := newWorld(t, 3, 3, 1, Options{})
			chain := w.chain(0)
			for _, m := range chain {
				w.kill(m)
				w.run(time.Second)
			}
			if last := chain[2]; rollBack {
				last.copies[0].prefix /= 2
			} else {
				last.wipe()
			}
			for _, i := range order {
				w.start(chain[i])
				w.run(time.Minute)
			}
			w.awaitWhole(time.Second)
		}
	}
}

func TestRecoveryWithTwoBadDisks(t *testing.T) {
	w := newWorld(t, 5, 5, 1, Options{})
	chain := w.chain(0)
	w.kill(w.machines...)
	w.elect()
	chain[0].wipe()
	chain[1].copies[0].prefix /= 2
	for _, m := range w.machines {
		if m != chain[2] {
			w.start(m)
		}
	}
	w.wantWaiting(2*time.Minute, "declare its disk destroyed", chain[2])
	w.start(chain[2])
	w.awaitWhole(2 * time.Second)
}

func TestTwoDisksAreEnoughOnlyOnTheOperatorsWord(t *testing.T) {
	w := newWorld(t, 5, 5, 1, Options{})
	chain := w.chain(0)
	late := chain[2]
	refused := func(words, name string) {
		t.Helper()
		_, err := w.planner.Commands.RecoverWithout([]string{name})
		w.want(err != nil && strings.Contains(err.Error(), words), "without %q: %v", name, err)
	}
	refused("no node or rack", "nobody")
	refused("no node or rack", "")
	refused("is up", late.Rack)
	w.kill(chain...)
	w.run(5 * time.Second)
	refused("no shard", string(late.Node))
	w.start(chain[0])
	w.start(chain[1])
	w.wantWaiting(time.Hour, "may be only on", late)
	w.want(slices.Equal(w.planner.Status.Explain(0).RecoversWithout, []cluster.NodeName{late.Node}), "explained as %+v", w.planner.Status.Explain(0))
	w.commit(w.planner.Commands.RecoverWithout([]string{late.Rack}))
	w.elect()
	w.awaitWhole(6 * time.Minute)
	// The call is safe to repeat.
	w.commit(w.planner.Commands.RecoverWithout([]string{late.Rack}))
	_, err := w.planner.Commands.Remove(late.Node)
	w.want(err != nil, "a node was removed whose copy is unchecked")

	// The word was for that recovery alone.
	chain = w.chain(0)
	w.kill(chain...)
	w.start(chain[0])
	w.start(chain[1])
	w.wantWaiting(time.Minute, "may be only on", chain[2])
}

func TestOneDiskIsEnoughOnlyAfterTheDeclarations(t *testing.T) {
	w := newWorld(t, 5, 5, 1, Options{})
	chain := w.chain(0)
	_, err := w.planner.Commands.DeclareDestroyed(chain[1].Node)
	w.want(err != nil, "a running node was declared destroyed")
	w.kill(chain...)
	w.start(chain[0])
	w.wantWaiting(time.Minute, "declare its disk destroyed", chain[1], chain[2])
	w.commit(w.planner.Commands.DeclareDestroyed(chain[1].Node))
	w.wantWaiting(time.Minute, "declare its disk destroyed", chain[2])
	w.commit(w.planner.Commands.DeclareDestroyed(chain[2].Node))
	w.awaitWhole(2 * time.Second)
	w.commit(w.planner.Commands.Remove(chain[2].Node))
}

func TestStandInThatStayedUpCompletesAnOldCopy(t *testing.T) {
	w := newWorld(t, 5, 5, 1, Options{})
	chain := w.chain(0)
	w.kill(chain[0])
	w.run(time.Second)
	w.kill(chain[1:]...)
	w.wantWaiting(time.Minute, "lack some older writes", chain...)
	w.start(chain[0])
	w.awaitWrites(time.Second)
}

func TestLossNeedsTheOperator(t *testing.T) {
	for _, oldCopy := range []bool{false, true} {
		w := newWorld(t, 5, 5, 1, Options{})
		_, err := w.planner.Commands.AcceptLoss(0)
		w.want(err != nil, "loss was accepted for a healthy shard")
		first := w.chain(0)[0]
		w.kill(first)
		w.run(time.Second)
		kept := first.copies[0].prefix
		chain := w.chain(0)
		if !oldCopy {
			chain, kept = append(chain, first), 0
		}
		w.kill(chain...)
		for _, m := range chain {
			m.wipe()
			w.start(m)
		}
		w.start(first)
		w.wantWaiting(10*time.Minute, "accept the loss")
		w.commit(w.planner.Commands.AcceptLoss(0))
		w.awaitWrites(2 * time.Second)
		w.want(w.committed[0] == kept+2 && !w.state.Shard(0).AcceptLoss, "history resumed at %d, not after %d and an opening entry", w.committed[0], kept)
		w.awaitWhole(2 * time.Second)
	}
}

func TestLossWithEveryHolderGone(t *testing.T) {
	w := newWorld(t, 6, 6, 1, Options{})
	chain := w.chain(0)
	w.kill(chain...)
	w.wantWaiting(time.Minute, "is down", chain...)
	w.commit(w.planner.Commands.AcceptLoss(0))
	w.awaitWrites(2 * time.Second)
}

func TestAssemblerThatDiesIsReplaced(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	w.kill(w.machines...)
	for _, m := range w.machines {
		w.start(m)
	}
	w.await(time.Second, "an assembly", func() bool { r := w.config(0).Recovery; return r != nil && r.Assembly != nil })
	assembler := w.byName[w.config(0).Recovery.Assembly.Assembler.Node]
	w.kill(assembler)
	assembler.wipe()
	w.start(assembler)
	w.awaitWhole(3 * time.Second)
}

func TestLateClaimsAreIgnored(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	w.copyTime = time.Hour
	m := w.chain(0)[2]
	replace := func() {
		w.kill(m)
		m.wipe()
		w.start(m)
		w.run(3 * time.Second)
	}
	replace()
	old, epoch := m.Peer, w.config(0).Epoch
	// The claim arrives, and so does the next run, before the leader plans again.
	w.planner.Report(w.now, old, cluster.Report{Epoch: epoch, CaughtUp: true})
	w.start(m)
	w.run(3 * time.Second)
	replace()
	w.planner.Report(w.now, old, cluster.Report{Epoch: w.config(0).Epoch, CaughtUp: true})
	w.run(time.Second)
	w.planner.Report(w.now, m.Peer, cluster.Report{Epoch: epoch, CaughtUp: true})
	w.run(time.Second)
	w.want(w.config(0).Members[2] == cluster.Member{Peer: m.Peer, Role: cluster.Joiner}, "chain is %v", w.config(0).Members)
}

func TestOnlyTheCurrentTailOpensAnEpoch(t *testing.T) {
	w := newWorld(t, 5, 5, 1, Options{})
	w.kill(w.chain(0)[0])
	w.await(time.Second, "a new epoch", func() bool { return !w.config(0).Open })
	chain, epoch := w.chain(0), w.config(0).Epoch
	w.planner.Report(w.now, chain[0].Peer, cluster.Report{Epoch: epoch, WantOpen: true})
	w.planner.Report(w.now, chain[1].Peer, cluster.Report{Epoch: epoch - 1, WantOpen: true})
	w.planner.Report(w.now, chain[2].Peer, cluster.Report{Epoch: epoch, WantOpen: true})
	w.commit(w.planner.Plan(w.now), nil)
	w.want(!w.config(0).Open, "the epoch opened")
}

func TestDamagedMemberIsRebuiltInPlace(t *testing.T) {
	w := newWorld(t, 5, 5, 1, Options{})
	chain := w.chain(0)
	chain[0].copies[0].damaged = true
	w.awaitWhole(time.Second)
	w.want(slices.Equal(w.chain(0), chain) && w.snapshots == 1, "chain is %v after %d snapshots", w.config(0).Members, w.snapshots)
}

func TestDamagedReplicaHasNoDiskInARecovery(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	chain := w.chain(0)
	w.kill(chain[1:]...)
	*chain[0].copies[0] = replica{damaged: true}
	w.wantWaiting(time.Minute, "declare its disk destroyed", chain[1:]...)
	w.start(chain[1])
	w.wantWaiting(time.Minute, "declare its disk destroyed", chain[2])
	w.start(chain[2])
	w.awaitWhole(2 * time.Second)
}

func TestAlarmKeepsAReplicaOutAndItsDataSafe(t *testing.T) {
	w := newWorld(t, 5, 5, 1, Options{})
	m := w.chain(0)[1]
	m.copies[0].alarm = "told to drop a committed entry"
	w.awaitWhole(time.Second)
	w.kill(m)
	m.copies[0].alarm = ""
	w.elect()
	w.start(m)
	w.run(10 * time.Second)
	e := w.planner.Status.Explain(0)
	w.want(w.places(m) == 0 && m.copies[0] != nil && strings.Contains(e.Problem, "told to drop"), "explained as %+v", e)
	w.kill(m)
	m.wipe()
	w.start(m)
	w.run(2 * time.Second)
	w.want(w.state.Shard(0).Alarmed(m.Node), "a start on another volume ends the alarm")
	w.commit(w.planner.Commands.Discard(m.Node, nil))
	w.run(2 * time.Second)
	w.want(w.planner.Status.Explain(0).Problem == "", "explained as %+v", w.planner.Status.Explain(0))
}

func TestCopiesAreDroppedOnlyOnceTheChainIsWhole(t *testing.T) {
	w := newWorld(t, 5, 5, 1, Options{StandInGrace: 2 * time.Second})
	w.copyTime = 10 * time.Second
	m := w.chain(0)[1]
	w.kill(m)
	w.run(3 * time.Second)
	w.start(m)
	w.run(5 * time.Second)
	w.want(m.copies[0] != nil, "the copy went during the rebuild")
	w.awaitWhole(10 * time.Second)
	w.run(100 * ms)
	record := w.state.Shard(0)
	w.want(m.copies[0] == nil && len(record.Config.Drop)+len(record.Former) == 0, "record is %+v", record)

	w.kill(m)
	m.copyOf(0).prefix = 3
	w.start(m)
	w.await(time.Second, "a forgotten copy is dropped", func() bool { return m.copies[0] == nil && len(w.config(0).Drop) == 0 })
}

func TestReachIgnoresEntriesOfAnotherHistory(t *testing.T) {
	position := func(epoch cluster.Epoch, seq cluster.Seq) cluster.Position {
		return cluster.Position{Epoch: epoch, Seq: seq}
	}
	table := cluster.EpochTable{position(1, 1), position(3, 10)}
	oldHead := piece{Holdings: &cluster.Holdings{
		Table: cluster.EpochTable{position(1, 1), position(2, 12)}, Database: position(1, 4), Log: []cluster.Span{{First: 3, Last: 15}},
	}}
	standIn := func(first cluster.Seq) piece {
		return piece{Holdings: &cluster.Holdings{Table: table, Log: []cluster.Span{{First: first, Last: 20}}}}
	}
	if got := reach([]piece{standIn(11), oldHead}, table, 20); got != position(1, 9) {
		t.Errorf("across a gap: %v", got)
	}
	if got := reach([]piece{standIn(10), oldHead}, table, 20); got != position(3, 20) {
		t.Errorf("without a gap: %v", got)
	}
}

// A script may give its order again and again until the shard is back. That must take no longer than one order does.
func TestARepeatedOrderDoesNotDelayARecovery(t *testing.T) {
	for name, order := range forcingOrders {
		t.Run(name, func(t *testing.T) {
			recoverIn := func(repeat bool) (time.Duration, cluster.Epoch) {
				w := newWorld(t, 6, 6, 1, Options{})
				chain := w.chain(0)
				w.kill(chain...)
				w.start(chain[0])
				w.start(chain[1])
				w.wantWaiting(20*time.Second, "may be only on", chain[2])
				w.commit(order(w.planner, chain[2].Node))
				took := w.await(10*time.Second, "an open epoch", func() bool {
					if repeat {
						// An order is refused once the shard has a full member again.
						if c, err := order(w.planner, chain[2].Node); err == nil {
							w.commit(c, nil)
						}
					}
					return w.config(0).Open
				})
				return took, w.config(0).Epoch
			}
			once, epoch := recoverIn(false)
			if repeated, last := recoverIn(true); repeated > once || last != epoch {
				t.Errorf("one order opens epoch %d after %v, and a repeated one epoch %d after %v", epoch, once, last, repeated)
			}
		})
	}
}

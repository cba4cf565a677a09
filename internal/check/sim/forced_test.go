package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
	"example.com/catena/internal/replication/chain"
)

// goOnAlone loses the service, and has it rebuilt and its shard forced from the survivor's folder alone.
func (s script) goOnAlone(survivor *node) {
	s.loseEverything(false, survivor)
	s.rebuildFrom(1)
	s.await("the offer", func() bool { return len(s.explain().RecoversWithout) > 0 })
	s.service.order(func(p *plan.Planner) (*state.Change, error) {
		return p.Commands.RecoverWithout([]string{string(s.explain().RecoversWithout[0])})
	})
}

// Each of two nodes goes on after a rebuild that has not heard of the other's, and a third rebuild hears both.
func TestTheOperatorChoosesBetweenTwoRebuildsThatHeardNoNodeInCommon(t *testing.T) {
	for wanted := range 2 {
		calm := calmSettings(2, 2, 1)
		calm.cluster.MinCopies, calm.alarmTime = 1, time.Hour
		playWith(t, calm, func(s script) {
			s.write()
			s.runFor(tick)
			s.beyond = true
			written := map[*node]cluster.Position{}
			for _, n := range s.nodes {
				s.goOnAlone(n)
				s.write()
				written[n] = s.position(s.committed())
			}
			winner, loser := s.nodes[wanted], s.nodes[1-wanted]
			s.require(written[winner].Epoch.Generation() == written[loser].Epoch.Generation(), "the rebuilds have heard of each other")
			s.loseEverything(false, s.nodes...)
			s.rebuildFrom(2)
			s.requireWaitFor(winner, loser)
			s.require(strings.Contains(s.explain().Problem, "two histories"), "the service does not say why it waits")
			s.stop(loser, false)
			s.runFor(5 * time.Second)
			s.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.KeepHistory(s.id, winner.name) })
			s.write()
			s.start(loser)
			s.runFor(10 * time.Second)
			s.require(s.hasCommitted(written[winner]), "the shard goes on from the other history")
			s.requireKept(loser, written[loser])
		})
	}
}

// A machine starts on the wrong volume, the operator goes on from what is there, and then the right one is mounted.
func TestAFolderThatAForcedRecoveryNeverSawIsChecked(t *testing.T) {
	for name, spare := range map[string]int{"to rejoin": 0, "to be dropped": 1} {
		t.Run(name, func(t *testing.T) {
			play(t, 3+spare, 3, func(s script) {
				s.alarmTime = time.Minute
				late := s.outvote(1)
				right, lost := late.disk.clone(), s.position(s.committed())
				s.beyond = true
				s.nemesis.replaceDisk(late, disk{})
				s.await("the offer", func() bool { return len(s.explain().RecoversWithout) > 0 })
				s.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.RecoverWithout([]string{late.rack}) })
				s.write()
				s.start(late)
				s.runFor(time.Minute)
				s.require(len(s.config.Late) == 0, "the empty folder is not let in")
				s.stop(late, false)
				s.runFor(time.Minute)
				s.nemesis.replaceDisk(late, right)
				s.start(late)
				s.runFor(30 * time.Second)
				s.requireKept(late, lost)
				s.runFor(time.Minute)
			})
		})
	}
}

// A snapshot of the disk lists the same runs as the folder that passed its check, which had been emptied by then.
func TestASnapshotFromBeforeADiscardIsCheckedAgain(t *testing.T) {
	for name, spare := range map[string]int{"to rejoin": 0, "to be dropped": 1} {
		t.Run(name, func(t *testing.T) {
			play(t, 3+spare, 3, func(s script) {
				s.alarmTime = time.Minute
				late, lost := s.leaveOutWrite(func(p *plan.Planner, n *node) (*state.Change, error) {
					return p.Commands.RecoverWithout([]string{n.rack})
				})
				s.start(late)
				s.await("the alarm", func() bool { return len(s.explain().KeptBy) > 0 })
				snapshot := late.disk.clone()
				s.runFor(2 * time.Minute)
				s.require(len(s.config.Late) == 0, "the emptied folder is not let in")
				s.stop(late, false)
				s.runFor(time.Minute)
				s.nemesis.replaceDisk(late, snapshot)
				s.start(late)
				s.runFor(30 * time.Second)
				s.requireKept(late, lost)
				s.runFor(time.Minute)
			})
		})
	}
}

// A node that starts on such a snapshot may be told of a chain that still names its last run. Its memo then lists it as a member.
func TestASnapshotThatHasOnlyHeardOfALaterChainIsChecked(t *testing.T) {
	play(t, 3, 3, func(s script) {
		s.alarmTime = time.Minute
		late, lost := s.leaveOutWrite(func(p *plan.Planner, n *node) (*state.Change, error) {
			return p.Commands.RecoverWithout([]string{n.rack})
		})
		s.start(late)
		s.await("the alarm", func() bool { return len(s.explain().KeptBy) > 0 })
		snapshot := late.disk.clone()
		s.runFor(2 * time.Minute)
		s.require(s.config.Index(late.latest.peer) >= 0, "the emptied folder has not rejoined")
		heard, _ := snapshot.memos[0].After(s.config)
		snapshot.memos = withMemo(snapshot.memos, heard)
		s.stop(late, false)
		s.runFor(time.Minute)
		s.nemesis.replaceDisk(late, snapshot)
		s.start(late)
		s.runFor(30 * time.Second)
		s.requireKept(late, lost)
		s.runFor(time.Minute)
	})
}

func TestAFolderFromAfterAForcedRecoveryRaisesNoAlarm(t *testing.T) {
	play(t, 3, 3, func(s script) {
		late, _ := s.leaveOutWrite(func(p *plan.Planner, n *node) (*state.Change, error) {
			return p.Commands.RecoverWithout([]string{n.rack})
		})
		s.start(late)
		s.await("a whole chain", func() bool { return s.unsettled() == nil })
		s.write()
		s.stop(late, true)
		s.evicted(late)
		// The folder shows neither that it has been checked nor that it has been a member since.
		late.disk.runs, late.disk.memos = nil, nil
		s.alarmTime = time.Hour
		s.start(late)
		s.await("a whole chain", func() bool { return s.unsettled() == nil })
	})
}

// Only a node that left long ago has stored a configuration, and every member of that is gone.
func TestARebuildBelievesACopyThatIsNewerThanAllMemos(t *testing.T) {
	play(t, 6, 2, func(s script) {
		s.write()
		first := s.members()
		s.stop(first[0], true)
		s.evicted(first[0])
		s.leaveBehind(first[0])
		s.leaveBehind(first[1])
		for _, n := range s.nodes {
			if s.stop(n, true); n != first[0] {
				n.disk.memos = nil
			}
		}
		first[0].disk.runs = nil
		s.nemesis.replaceDisk(first[1], disk{})
		s.loseEverything(false, s.nodes...)
		s.rebuildFrom(len(slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.disk.binding.Cluster == "" })))
		s.await("a whole chain", func() bool { return s.unsettled() == nil })
		s.write()
		s.require(s.counter(s.committed()) == 4, "the shard did not carry on from its last chain")
	})
}

// The node has asked for the rebuild a moment ago, and its chain of one is still serving.
func TestARebuiltServiceDoesNotGoOnWithoutANodeThatMayBeRunning(t *testing.T) {
	calm := calmSettings(2, 2, 1)
	calm.cluster.MinCopies = 1
	playWith(t, calm, func(s script) {
		s.write()
		old, running := s.members()[0], s.members()[1]
		s.stop(old, true)
		s.evicted(old)
		s.write()
		s.disaster.loseState(false)
		s.service.elect()
		s.start(old)
		s.rebuildFrom(2)
		// The service has yet to hear from it, and the folder of the other is all that it knows.
		running.mute = running.mute.extended(s.now, time.Minute)
		s.await("the other's report", func() bool { return len(s.answers) > 0 })
		_, err := s.service.leader.planner.Commands.RecoverWithout([]string{string(running.name)})
		s.require(err != nil && len(s.explain().RecoversWithout) == 0, "the service offers to go on without it")
	})
}

// No record names the node, so nothing else would have its shard decided again.
func TestACopyIsDroppedWhenItsNodeOutlivesTheWordThatItIsDestroyed(t *testing.T) {
	play(t, 4, 3, func(s script) {
		spare := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return !slices.Contains(s.members(), n) })]
		spare.mute = spare.mute.extended(s.now, 8*time.Second)
		s.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.DeclareDestroyed(spare.name) })
		s.await("the word", func() bool { return spare.declaredDestroyed })
		s.service.leader.planner.Report(s.now+s.service.leader.skew, spare.latest.peer, cluster.Report{Shard: s.id})
		s.await("the order to drop the copy", func() bool { return slices.Contains(s.config.Drop, spare.latest.peer) })
	})
}

// With no spare node the chain cannot go on without the member, so its epoch stays open and goes on naming it.
func TestAMemberThatComesBackOnAnUnseenFolderCanDiscardIt(t *testing.T) {
	play(t, 2, 2, func(s script) {
		s.alarmTime = time.Hour
		late := s.outvote(1)
		right := late.disk.clone()
		s.beyond = true
		s.nemesis.replaceDisk(late, disk{})
		s.await("the offer", func() bool { return len(s.explain().RecoversWithout) > 0 })
		s.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.RecoverWithout([]string{late.rack}) })
		s.await("the assembly", func() bool { return s.config.Recovery.Assembly != nil })
		s.start(late)
		s.await("a whole chain", func() bool { return s.unsettled() == nil })
		// The second time it is a snapshot from before the discard, which lists the member's run.
		for range 2 {
			s.nemesis.remount(late, right)
			s.await("the alarm", func() bool { return len(s.explain().KeptBy) > 0 })
			right = late.disk.clone()
			s.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.Discard(late.name, nil) })
			s.await("a whole chain", func() bool { return s.unsettled() == nil })
		}
	})
}

// The abandoned history has been through two rebuilds, and the one that has served since through one.
func TestARebuildDoesNotPreferAHistoryForItsGeneration(t *testing.T) {
	calm := calmSettings(2, 2, 1)
	calm.cluster.MinCopies, calm.alarmTime = 1, time.Hour
	playWith(t, calm, func(s script) {
		s.write()
		s.runFor(tick)
		s.beyond = true
		s.loseEverything(false, s.nodes[0])
		s.rebuildFrom(1)
		s.await("the offer", func() bool { return len(s.explain().RecoversWithout) > 0 })
		for _, n := range s.nodes {
			s.goOnAlone(n)
			s.write()
		}
		s.loseEverything(false, s.nodes...)
		s.rebuildFrom(2)
		s.requireWaitFor(s.nodes...)
	})
}

// The only node that has heard of the newest chain has no copy, and is switched off before a new leader can hear it.
func TestARebuildKeepsWhatTheMemosProve(t *testing.T) {
	playUnsettled(t, 5, 2, func(s script) {
		s.write()
		stale, drained := s.members()[0], s.members()[1]
		s.leaveBehind(stale)
		s.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.Drain(drained.name) })
		for deadline := s.now + 5*time.Minute; drained.disk.copyOf(s.shard) != nil; s.runFor(time.Second) {
			s.require(s.now < deadline, "the node is not drained")
		}
		s.write()
		s.beyond = true
		newest := s.members()
		s.loseEverything(false)
		for _, n := range newest {
			s.nemesis.replaceDisk(n, disk{})
			n.destroyed = true
		}
		for _, n := range s.nodes {
			s.start(n)
		}
		s.rebuildFrom(len(slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.disk.binding.Cluster == "" })))
		s.stop(drained, true)
		s.service.depose()
		s.service.elect()
		s.requireWaitFor()
	})
}

// The write has committed, and the head hears of that only after a recovery has lost it.
func TestAHeadMayAnswerACallFromBeforeALossLate(t *testing.T) {
	playUnsettled(t, 3, 2, func(s script) {
		s.write()
		head, tail := s.members()[0], s.members()[1]
		acks := s.hold(func(e envelope) bool { return e.to == head && (e.delta != nil || isKind(e, chain.KindAck)) })
		id := s.propose(head)
		s.await("the commit", func() bool { return s.seqOf[id-1] != 0 })
		s.beyond = true
		head.mute = head.mute.extended(s.now, time.Hour)
		s.nemesis.outage(tail, true, tick)
		s.nemesis.replaceDisk(tail, disk{})
		s.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.AcceptLoss(s.id) })
		s.await("the loss", func() bool { return s.seqOf[id-1] == 0 })
		late := s.replicaAt(head)
		acks.deliveries = acks.deliveries[:1]
		s.release(acks)
		s.await("the answer", func() bool { return s.lastWrite == id })
		s.require(!late.answersLate(&attempt{id: id, cutAt: s.cutAt}), "a call from after the loss may be answered")
		s.require(!late.answersLate(&attempt{id: s.newRequest()}), "a write that never committed may be answered")
	})
}

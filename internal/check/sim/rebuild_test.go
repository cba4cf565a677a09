package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
)

// leaveBehind stops the nodes before they can hear of it, and has a whole chain without them take a write.
func (s script) leaveBehind(nodes ...*node) {
	for _, n := range nodes {
		s.stop(n, true)
	}
	s.await("a whole chain of others", func() bool {
		return s.whole(s.shard) && !slices.ContainsFunc(s.members(), func(n *node) bool { return slices.Contains(nodes, n) })
	})
	s.write()
	s.runFor(tick)
}

// loseEverything cuts all power and loses the service's state. Only the survivors start again.
func (s script) loseEverything(rollBack bool, survivors ...*node) {
	for _, n := range s.nodes {
		s.stop(n, true)
	}
	s.disaster.loseState(rollBack)
	s.service.elect()
	for _, n := range survivors {
		s.start(n)
	}
}

// rebuildFrom rebuilds the service once so many nodes have reported. It names all others as absent.
func (s script) rebuildFrom(reports int) {
	l := s.service.leader
	s.await("the nodes' reports", func() bool {
		need := l.planner.Rebuilder.NeedsRebuild()
		return need != nil && len(need.Reported) == reports && l.proposal == nil
	})
	change := s.disaster.rebuild(l, false)
	s.require(change != nil, "the rebuild is refused")
	s.service.commitChange(change)
}

func (s script) requireWaitFor(nodes ...*node) {
	s.runFor(time.Minute)
	s.require(s.config.Recovery != nil && s.config.Recovery.Assembly == nil, "the service vouches for the shard")
	for _, n := range nodes {
		s.require(slices.Contains(s.service.leader.planner.Status.Explain(s.id).WaitsFor, n.name), "the service does not name "+string(n.name))
	}
}

// If epoch 5 was A, B, C and epoch 6 is A, D, E, then B and C alone look complete.
func TestRebuildIsNotFooledByAChainThatWasLeftBehind(t *testing.T) {
	for _, fateOfA := range []string{"stopped", "destroyed", "emptied", "running", "rolled back", "without memos"} {
		t.Run(fateOfA, func(t *testing.T) {
			play(t, 5, 3, func(s script) {
				s.write()
				old := s.members()
				a, survivors := old[0], old[1:]
				s.runFor(tick)
				image := a.disk.clone()
				s.leaveBehind(survivors...)
				newcomers := slices.DeleteFunc(s.members(), func(n *node) bool { return n == a })
				switch fateOfA {
				case "destroyed", "emptied":
					s.wipe(a)
					a.destroyed = fateOfA == "destroyed"
				case "rolled back":
					s.require(s.nemesis.swapDisk(a, image, forever), "the script goes beyond the contract")
					survivors = old
				case "running", "without memos":
					survivors = old
				}
				s.loseEverything(false)
				if fateOfA == "without memos" {
					s.disaster.forgetMemos()
				}
				for _, n := range survivors {
					s.start(n)
				}
				s.rebuildFrom(len(survivors))
				if fateOfA == "emptied" {
					s.start(a)
				}
				s.requireWaitFor(newcomers...)
			})
		})
	}
}

// A is the only link between the two chains, and has since been told to erase its copy.
func TestRebuildSeesThroughAnErasedCopy(t *testing.T) {
	play(t, 6, 3, func(s script) {
		s.write()
		old := s.members()
		s.leaveBehind(old[1:]...)
		// The shard gives up on the other two sooner than it would by itself.
		for _, n := range old[1:] {
			s.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.DeclareDestroyed(n.name) })
		}
		s.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.Drain(old[0].name) })
		s.await("an erased copy", func() bool { return old[0].disk.copyOf(s.shard) == nil })
		s.write()
		s.runFor(tick)
		last := s.members()
		s.loseEverything(false, old...)
		s.rebuildFrom(3)
		s.requireWaitFor(last...)
	})
}

func TestRebuildVouchesForAChainThatHasStayedUpOnceAllNodesHaveReported(t *testing.T) {
	play(t, 5, 3, func(s script) {
		s.write()
		s.runFor(time.Second)
		stopped := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(s.members(), n) })
		for _, n := range stopped {
			s.stop(n, true)
		}
		s.disaster.loseState(false)
		s.service.elect()
		s.rebuildFrom(3)
		s.requireWaitFor(stopped...)
		for _, n := range stopped {
			s.start(n)
		}
		s.await("an open epoch", func() bool { return s.config.Open })
		s.write()
		s.require(s.counts[ProvenShards] == 1, "the memos proved nothing")
		s.require(s.counter(s.committed()) == 2 && s.config.Epoch.Generation() == 1, "the shard did not carry on")
	})
}

// More than f disks are gone here, and the folders that are left show it.
func TestRebuildDoesNotServeAChainThatItKnowsToBeOld(t *testing.T) {
	playUnsettled(t, 5, 3, func(s script) {
		s.write()
		old := s.members()
		s.leaveBehind(old[1:]...)
		for _, n := range s.members() {
			s.stop(n, true)
			n.destroyed = true
		}
		s.start(old[1])
		s.await("news of the later chain", func() bool { return old[1].disk.memos[0].Epoch > 1 })
		s.loseEverything(false, old[1:]...)
		s.rebuildFrom(2)
		s.requireWaitFor()
	})
}

// A rebuild forgets which nodes were late or had alarms.
func TestRebuildKeepsAWriteThatAnEarlierRecoveryLeftOut(t *testing.T) {
	for _, fate := range []string{"alarmed", "alarmed and stopped", "never checked", "older than the epoch table"} {
		for _, nodes := range []int{3, 4} {
			t.Run(fmt.Sprint(fate, nodes), func(t *testing.T) {
				play(t, nodes, 3, func(s script) {
					s.alarmTime = 10 * time.Minute
					if fate == "older than the epoch table" {
						s.replicaSizes.Chain.Epochs = 1
					}
					late, lost := s.leaveOutWrite(func(p *plan.Planner, n *node) (*state.Change, error) {
						return p.Commands.RecoverWithout([]string{n.rack})
					})
					if fate != "never checked" {
						s.start(late)
						s.await("the alarm", func() bool { return len(s.explain().KeptBy) > 0 })
					}
					s.writeAbsorbed(2)
					s.nemesis.outage(s.members()[0], true, tick)
					s.runFor(time.Minute)
					s.write()

					survivors := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == late && fate == "alarmed and stopped" })
					s.loseEverything(false, survivors...)
					s.rebuildFrom(len(survivors))
					if fate == "alarmed and stopped" {
						s.requireWaitFor(late)
						s.service.order(func(p *plan.Planner) (*state.Change, error) {
							return p.Commands.RecoverWithout([]string{string(late.name)})
						})
					}
					s.write()
					s.start(late)
					s.runFor(time.Minute)
					s.requireKept(late, lost)
					s.runFor(s.alarmTime)
				})
			})
		}
	}
}

func TestOldServiceHaltsForGoodAndItsOrdersAreRefusedAfterARebuild(t *testing.T) {
	play(t, 5, 3, func(s script) {
		s.write()
		s.disaster.copyState()
		old := s.service.state.Binding()
		s.leaveBehind(s.members()[1:]...)
		s.loseEverything(true, s.members()[0])
		s.await("a halt", func() bool { return s.counts[Halts] == 1 })
		s.service.depose()
		s.service.elect()
		s.require(s.service.leader.planner.Rebuilder.Halted() != nil, "a new leader has forgotten the halt")
		for _, n := range s.nodes {
			s.start(n)
		}
		s.rebuildFrom(5)
		s.write()
		for _, n := range s.nodes {
			s.require(!n.latest.learn(&cluster.Delta{}, old), "a node takes a map of the old generation")
		}
	})
}

// The head reaches only the service, and has a write in flight that the members which ran on show to be uncommitted.
func TestARebuiltShardPassesOverAnAssemblerThatNobodyReaches(t *testing.T) {
	play(t, 5, 3, func(s script) {
		s.write()
		head := s.members()[0]
		s.disaster.loseState(false)
		s.part([]*node{head}, s.allBut(head))
		s.propose(head)
		s.service.elect()
		s.rebuildFrom(len(slices.DeleteFunc(s.allBut(), func(n *node) bool { return n.disk.binding.Cluster == "" })))
		s.await("a chain on the other copies", func() bool { return s.leadsWithout(head) })
		s.write()
		s.mend()
	})
}

// After a power cut one member has every write. Of the two others, one has only the older and one only the newer.
func TestAForcedRecoveryPassesOverAnAssemblerThatNobodyReaches(t *testing.T) {
	for _, word := range []string{"recover --without", "accept-loss"} {
		t.Run(word, func(t *testing.T) {
			playUnsettled(t, 4, 3, func(s script) {
				s.writeAbsorbed(3)
				cutOff, dark, former := s.members()[0], s.members()[1], s.members()[2]
				s.stop(former, true)
				s.evicted(former)
				s.write()
				s.runFor(tick)
				for _, n := range s.nodes {
					s.stop(n, true)
				}
				s.part([]*node{cutOff}, s.allBut(cutOff))
				for _, n := range s.allBut(dark) {
					s.start(n)
				}
				s.await("the offer", func() bool { return len(s.explain().RecoversWithout) > 0 })
				s.service.order(func(p *plan.Planner) (*state.Change, error) {
					if word == "accept-loss" {
						return p.Commands.AcceptLoss(s.id)
					}
					return p.Commands.RecoverWithout([]string{string(dark.name)})
				})
				s.await("a chain on the other copies", func() bool { return s.leadsWithout(cutOff) })
				s.write()
			})
		})
	}
}

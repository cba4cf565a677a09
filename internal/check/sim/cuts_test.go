package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// part cuts all links between two sets of nodes, until mend.
func (s script) part(some, others []*node) {
	for _, a := range some {
		for _, b := range others {
			s.network.cuts[link{a, b}], s.network.cuts[link{b, a}] = period{s.now, forever}, period{s.now, forever}
		}
	}
}

func (s script) mend() { clear(s.network.cuts) }

func (s script) allBut(nodes ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(nodes, n) })
}

func (s script) leadsWithout(nodes ...*node) bool {
	return s.leading() && !slices.ContainsFunc(s.members(), func(n *node) bool { return slices.Contains(nodes, n) })
}

func (s script) epochs() (sum cluster.Epoch) {
	for _, shard := range s.shards {
		sum += shard.config.Epoch
	}
	return sum
}

func TestAChainGoesOnWithTheSideThatCanBeFilledUp(t *testing.T) {
	for _, nodes := range []int{5, 24} {
		play(t, nodes, 3, func(s script) {
			s.write()
			cutOff, epoch := s.members()[:2], s.config.Epoch
			s.part(cutOff, s.allBut(cutOff...))
			s.await("a chain on the other side", func() bool {
				s.require(len(s.config.Members) >= 3, "the chain is short")
				return s.leadsWithout(cutOff...)
			})
			s.require(s.config.Epoch == epoch+1, "an epoch was tried in vain")
			s.write()
			s.mend()
		})
	}
}

func TestAChainWhoseFullMembersAreCutOffIsAssembledFromTheOtherCopies(t *testing.T) {
	play(t, 5, 3, func(s script) {
		s.write()
		cutOff, former := s.members()[:2], s.members()[2]
		s.part(cutOff, []*node{former})
		s.evicted(former)
		s.write()
		cutOff = slices.DeleteFunc(s.members(), func(n *node) bool { return s.config.Members[s.config.Index(n.latest.peer)].Role != cluster.Full })
		s.part(cutOff, s.allBut(cutOff...))
		s.await("a chain on the other side", func() bool { return s.leadsWithout(cutOff...) })
		s.require(len(s.config.Members) == 3, "the chain is short")
		s.write()
		s.mend()
	})
}

func TestAnAssemblerThatNobodyReachesIsPassedOver(t *testing.T) {
	for victim := range 3 {
		play(t, 5, 3, func(s script) {
			s.write()
			cutOff := s.members()[victim]
			s.runFor(time.Second)
			for _, n := range s.nodes {
				s.nemesis.outage(n, true, time.Second)
			}
			s.part([]*node{cutOff}, s.allBut(cutOff))
			s.await("a chain on the other copies", func() bool { return s.leadsWithout(cutOff) })
			s.write()
			s.mend()
		})
	}
}

func TestAChainOfTwoKeepsTheMemberThatOthersReach(t *testing.T) {
	for victim := range 2 {
		play(t, 5, 2, func(s script) {
			cutOff := s.members()[victim]
			s.part([]*node{cutOff}, s.allBut(cutOff))
			s.await("a chain without it", func() bool { return s.leadsWithout(cutOff) })
			s.write()
			s.mend()
		})
	}
}

func TestChainsComeToRestUnderACutBetweenTwoRacks(t *testing.T) {
	chosen := calmSettings(12, 3, 8)
	chosen.racks, chosen.planner.StandInGrace = 3, time.Minute
	playWith(t, chosen, func(s script) {
		rack := func(name string) []*node {
			return slices.DeleteFunc(s.allBut(), func(n *node) bool { return n.rack != name })
		}
		s.part(rack("r0"), rack("r1"))
		s.runFor(5 * time.Second)
		epochs := s.epochs()
		s.runFor(20 * time.Second)
		s.nemesis.failService(nil, time.Second)
		s.runFor(20 * time.Second)
		s.require(s.epochs() == epochs, "chains changed within the grace period")
		s.runFor(40 * time.Second)
		epochs = s.epochs()
		s.runFor(3 * time.Minute)
		s.require(s.epochs() == epochs && s.unsettled() == nil, "chains changed after they were rebuilt")
		s.mend()
		s.settle()
	})
}

// flap cuts the link between two members each time that they share the chain, and returns the one that goes.
func (s script) flap(a, b *node, times int) (out *node) {
	for range times {
		for s.config.Index(a.latest.peer) < 0 || s.config.Index(b.latest.peer) < 0 || !s.whole(s.shard) {
			s.runFor(tick)
		}
		s.part([]*node{a}, []*node{b})
		s.await("an eviction", func() bool { return s.leadsWithout(a) || s.leadsWithout(b) })
		s.mend()
	}
	return s.allBut(s.members()...)[0]
}

func TestANodeThatIsHeldOutAfterCutsJoinsAChainOnItsLastCopy(t *testing.T) {
	play(t, 3, 3, func(s script) {
		members := s.members()
		held := s.flap(members[0], members[2], 7)
		s.runFor(5 * time.Second)
		s.require(s.leadsWithout(held), "the node is not held out")
		s.stop(members[1], false)
		s.runFor(time.Second)
		s.require(s.leadsWithout(members[1]), "the chain waits for the back-off")
		s.write()
	})
}

func TestAMemberThatHasLostTheServiceHoldsUpNoRepair(t *testing.T) {
	chosen := calmSettings(5, 3, 1)
	chosen.planner.StandInGrace = 5 * time.Second
	playWith(t, chosen, func(s script) {
		members := s.members()
		s.stop(members[2], false)
		s.evicted(members[2])
		s.runFor(time.Second)
		members[0].mute, members[0].deaf = period{s.now, forever}, period{s.now, forever}
		epoch := s.config.Epoch
		s.runFor(3 * time.Second)
		s.require(s.config.Epoch == epoch, "the member was replaced before a change was due")
		s.runFor(5 * time.Second)
		s.await("a whole chain", func() bool { return s.whole(s.shard) })
	})
}

func TestATailThatMissesTheOpeningIsReplacedByTheNextLeader(t *testing.T) {
	playUnsettled(t, 5, 3, func(s script) {
		members := s.members()
		s.hold(func(e envelope) bool {
			return e.to == members[2] && e.delta != nil && slices.ContainsFunc(e.delta.Shards, func(c *cluster.Config) bool { return c.Open })
		})
		epoch := s.config.Epoch
		s.stop(members[0], false)
		s.await("an open epoch", func() bool { return s.config.Epoch > epoch && s.config.Open })
		members[2].mute, members[2].deaf = period{s.now, forever}, period{s.now, forever}
		s.nemesis.failService(nil, tick)
		s.write()
	})
}

func TestAChainWhoseOnlyFullMemberStallsForGoodGoesOnFromTheOtherCopies(t *testing.T) {
	playUnsettled(t, 4, 2, func(s script) {
		s.writeAbsorbed(3)
		members := s.members()
		s.copy = forever
		s.stop(members[1], false)
		s.evicted(members[1])
		s.write()
		members[0].diskStall = period{s.now, forever}
		s.propose(members[0])
		s.start(members[1])
		s.await("a chain without the stalled disk", func() bool { return s.leadsWithout(members[0]) })
		s.write()
	})
}

func TestAChainDoesWithoutANodeThatReachesOnlyItsAssembler(t *testing.T) {
	play(t, 5, 3, func(s script) {
		members := s.members()
		s.part(members[:1], members[2:])
		s.evicted(members[2])
		s.write()
		s.part(members[:2], s.allBut(members...))
		s.await("a chain on the other side", func() bool { return s.leadsWithout(members[:2]...) })
		s.require(len(s.config.Members) == 3, "the chain is short")
		s.mend()
	})
}

func TestASideNeedNotHaveEveryMemberThatItReaches(t *testing.T) {
	play(t, 6, 4, func(s script) {
		members := s.members()
		spares := s.allBut(members...)
		s.part(members[2:], spares)
		s.part(members[:1], members[3:])
		s.await("a chain without them", func() bool {
			s.require(len(s.config.Members) == 4, "the chain is short, or is sealed")
			return s.leadsWithout(members[2:]...)
		})
		s.mend()
	})
}

func TestAShortChainCrossesACutByTheOneNodeThatReachesBothSides(t *testing.T) {
	playUnsettled(t, 5, 3, func(s script) {
		cutOff := s.members()[:2]
		others := s.allBut(cutOff...)
		for _, n := range others {
			s.stop(n, false)
		}
		s.await("a short chain", func() bool { return s.leadsWithout(others...) })
		s.write()
		s.part(cutOff[:1], others[1:])
		s.part(cutOff[1:], others)
		for _, n := range others {
			s.start(n)
		}
		s.runFor(10 * time.Second)
		s.require(s.leadsWithout(cutOff...), "the chain stays short")
		s.write()
	})
}

func TestAnAssemblyDoesWithoutTheUncommittedEntriesOfAStandInThatIsCutOff(t *testing.T) {
	playUnsettled(t, 7, 4, func(s script) {
		s.write()
		members := s.members()
		s.part(members[:2], members[2:])
		s.await("two stand-ins", func() bool { return s.leadsWithout(members[2:]...) && len(s.config.Members) == 4 })
		s.write()
		cutOff := s.members()[:3]
		s.part(cutOff, s.allBut(cutOff...))
		s.propose(cutOff[0])
		s.runFor(10 * time.Second)
		s.require(s.leadsWithout(cutOff...) && len(s.config.Members) == 4, "the chain stays behind the cut")
		s.write()
	})
}

// loseTheService has the first two members lose it, and returns them.
func (s script) loseTheService() (one, other []*node) {
	members := s.members()
	for _, n := range members[:2] {
		n.mute, n.deaf = period{s.now, forever}, period{s.now, forever}
	}
	return members[:1], members[1:2]
}

func TestTwoMembersThatLoseTheServiceAndEachOther(t *testing.T) {
	for _, nodes := range []int{4, 5} {
		playUnsettled(t, nodes, 3, func(s script) {
			one, other := s.loseTheService()
			epoch := s.config.Epoch
			s.runFor(time.Minute)
			s.require(s.config.Epoch == epoch, "a working chain was changed")
			s.part(one, other)
			s.await("a chain without them", func() bool { return s.leadsWithout(one[0], other[0]) })
			s.write()
		})
	}
}

func TestAMemberThatHasLostTheServiceAndIsSlowGivesWayToASpareNode(t *testing.T) {
	playUnsettled(t, 4, 3, func(s script) {
		head := s.members()[0]
		head.mute, head.deaf = period{s.now, forever}, period{s.now, forever}
		s.runFor(time.Minute)
		s.require(s.members()[0] == head, "a sound member was replaced")
		head.slow = slowness{period{s.now, forever}, cluster.Sync, 50 * ms}
		s.runFor(2 * time.Second)
		head.slow = slowness{}
		s.require(s.leadsWithout(head) && len(s.config.Members) == 3, "the member keeps its place")
		s.write()
	})
}

func TestAMemberThatHasLostTheServiceAndStallsIsLeftOutWithoutASpareNode(t *testing.T) {
	playUnsettled(t, 3, 3, func(s script) {
		head := s.members()[0]
		head.mute, head.deaf = period{s.now, forever}, period{s.now, forever}
		s.runFor(time.Minute)
		s.require(len(s.config.Members) == 3, "a working chain was shortened")
		head.diskStall = period{s.now, forever}
		s.propose(head)
		s.runFor(10 * time.Second)
		s.require(s.leadsWithout(head), "the stalled member holds its chain up")
		s.write()
	})
}

func TestStatusKnowsOfACutBetweenTwoMembersThatCannotBeReplaced(t *testing.T) {
	playUnsettled(t, 3, 3, func(s script) {
		available := func() bool { return s.service.leader.planner.Status.Explain(s.config.Shard).Available }
		one, other := s.loseTheService()
		s.runFor(time.Minute)
		s.require(available(), "a working chain is called unavailable")
		s.part(one, other)
		s.runFor(5 * time.Second)
		s.require(!available(), "a stopped chain is called available")
		s.mend()
		s.write()
	})
}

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

// outvote takes copies of all members but one while they run, makes a write, cuts the
// power, and starts them from the copies. It returns the member that stays away.
func (s script) outvote(index int) (late *node) {
	s.writeAbsorbed(2)
	s.write()
	s.runFor(tick)
	members := s.members()
	for _, n := range members {
		n.image = n.disk.clone()
	}
	s.write()
	for _, n := range members {
		s.stop(n, true)
	}
	for i, n := range members {
		if i != index {
			s.require(s.nemesis.swapDisk(n, n.image, tick), "the script goes beyond the contract")
		}
	}
	return members[index]
}

// leaveOutWrite has the operator go on without the one node that has the last write, which so leaves the history.
func (s script) leaveOutWrite(order func(*plan.Planner, *node) (*state.Change, error)) (late *node, lost cluster.Position) {
	late = s.outvote(1)
	s.await("the offer", func() bool { return len(s.explain().RecoversWithout) > 0 })
	lost = s.position(s.committed())
	s.history, s.missing, s.givenUp = s.history[:s.committed()-1], 1, []*node{late}
	s.service.order(func(p *plan.Planner) (*state.Change, error) { return order(p, late) })
	s.runFor(30 * time.Second)
	return late, lost
}

func (s script) requireKept(n *node, write cluster.Position) {
	stored := n.disk.copyOf(s.shard)
	s.require(stored != nil, "the copy is erased")
	e, _ := stored.entry(write.Seq)
	s.require(e.Position == write && slices.Contains(s.explain().KeptBy, n.name), "the write is not kept under an alarm")
}

func (s script) explain() plan.Explanation { return s.service.leader.planner.Status.Explain(s.id) }

func TestNoWaitStandsInForALateNode(t *testing.T) {
	for index := range 3 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			play(t, 3, 3, func(s script) {
				late := s.outvote(index)
				s.runFor(10 * time.Minute)
				s.require(!s.explain().Available && slices.Contains(s.explain().WaitsFor, late.name), "it does not wait for the late node")
				s.start(late)
				s.await("a whole chain", func() bool { return s.unsettled() == nil })
				s.require(s.counter(s.replicaAt(s.members()[0]).applied.Seq) == 4, "a write is gone")
			})
		})
	}
}

func TestLateNodeKeepsAnAcknowledgedWriteThatWasLeftOut(t *testing.T) {
	for name, order := range map[string]func(*plan.Planner, *node) (*state.Change, error){
		"recover": func(p *plan.Planner, n *node) (*state.Change, error) {
			return p.Commands.RecoverWithout([]string{n.rack})
		},
		"destroyed":   func(p *plan.Planner, n *node) (*state.Change, error) { return p.Commands.DeclareDestroyed(n.name) },
		"accept-loss": func(p *plan.Planner, _ *node) (*state.Change, error) { return p.Commands.AcceptLoss(0) },
	} {
		// With a spare node the chain becomes whole, when other copies are dropped.
		for _, nodes := range []int{3, 4} {
			t.Run(fmt.Sprint(name, nodes), func(t *testing.T) {
				play(t, nodes, 3, func(s script) {
					s.alarmTime = time.Minute
					late, lost := s.leaveOutWrite(order)
					for round := range 3 {
						s.write()
						s.service.depose()
						s.service.elect()
						s.nemesis.outage(late, true, tick)
						if round == 2 {
							// After damage to its log a folder keeps its entries, but lists no earlier run.
							late.disk.runs = nil
						}
						s.runFor(5 * time.Second)
						s.requireKept(late, lost)
					}
					s.runFor(time.Minute)
				})
			})
		}
	}
}

func TestAKeptCopyIsNotDiscardedWhileItMayBeTheLast(t *testing.T) {
	play(t, 3, 3, func(s script) {
		s.alarmTime = time.Minute
		late, _ := s.leaveOutWrite(func(p *plan.Planner, n *node) (*state.Change, error) {
			return p.Commands.RecoverWithout([]string{n.rack})
		})
		s.start(late)
		s.await("the alarm", func() bool { return len(s.explain().KeptBy) > 0 })
		members := s.members()
		for _, n := range members {
			s.nemesis.outage(n, true, 20*time.Second)
		}
		s.runFor(15 * time.Second)
		_, err := s.service.leader.planner.Commands.Discard(late.name, nil)
		s.require(err != nil, "the only copy that is up may be discarded")
		s.runFor(2 * time.Minute)
	})
}

func TestLateNodeThatComesDuringTheRecoveryLosesNothing(t *testing.T) {
	play(t, 3, 3, func(s script) {
		late := s.outvote(2)
		s.await("the offer", func() bool { return len(s.explain().RecoversWithout) > 0 })
		claims := s.hold(func(e envelope) bool { return e.report != nil && e.report.Assembled })
		s.service.order(func(p *plan.Planner) (*state.Change, error) {
			return p.Commands.RecoverWithout([]string{string(late.name)})
		})
		s.await("the assembly", func() bool { return len(claims.deliveries) > 0 })
		s.network.tap = nil
		s.start(late)
		s.await("a whole chain", func() bool { return s.unsettled() == nil })
		s.require(s.counter(s.replicaAt(s.members()[0]).applied.Seq) == 4 && s.counts[KeptCopies] == 0, "the late node's write was not taken in")
	})
}

// keepWrite leaves a late node running, with a write under an alarm that the operator has yet to answer.
func (s script) keepWrite() (late *node) {
	s.alarmTime = time.Minute
	late, _ = s.leaveOutWrite(func(p *plan.Planner, n *node) (*state.Change, error) {
		return p.Commands.RecoverWithout([]string{n.rack})
	})
	s.start(late)
	s.await("the alarm", func() bool { return len(s.explain().KeptBy) > 0 })
	return late
}

func TestADiscardOutlastsARegistrationThatIsAheadOfItsReports(t *testing.T) {
	play(t, 3, 3, func(s script) {
		late := s.keepWrite()
		news := s.hold(func(e envelope) bool { return e.delta != nil && e.to == late })
		s.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.Discard(late.name, nil) })
		s.await("the order", func() bool { return len(s.config.Discard) > 0 })
		leader := s.service.leader
		s.require(leader.planner.Register(s.now+leader.skew, late.latest.registration()) == nil, "the node cannot register again")
		if change := leader.planner.Plan(s.now + leader.skew); change != nil {
			s.service.commitChange(change)
		}
		s.require(len(s.config.Discard) == 1, "the order is forgotten while the copy is still there")
		s.release(news)
		s.await("a whole chain", func() bool { return s.unsettled() == nil })
	})
}

func TestALeftOutWriteGoesWithItsDisk(t *testing.T) {
	play(t, 4, 3, func(s script) {
		late := s.outvote(1)
		s.await("the offer", func() bool { return len(s.explain().RecoversWithout) > 0 })
		s.history, s.missing, s.losses = s.history[:s.committed()-1], 0, nil
		// No process starts between the two losses of the disk.
		s.require(s.nemesis.swapDisk(late, late.disk.clone(), forever), "the script goes beyond the contract")
		s.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.RecoverWithout([]string{late.rack}) })
		s.runFor(30 * time.Second)
		s.require(len(s.leftOut) == 1, "no write is left out")
		s.wipe(late)
		s.require(len(s.leftOut) == 0, "an empty disk must keep a write")
		s.start(late)
	})
}

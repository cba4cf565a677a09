package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/membership/plan"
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
			s.require(s.swapDisk(n, n.image, tick), "the script goes beyond the contract")
		}
	}
	return members[index]
}

func (s script) explain() plan.Explanation { return s.service.leader.planner.Explain(s.id) }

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
	for name, order := range map[string]func(*plan.Planner, *node) (*plan.Change, error){
		"recover":     func(p *plan.Planner, n *node) (*plan.Change, error) { return p.RecoverWithout([]string{n.rack}) },
		"destroyed":   func(p *plan.Planner, n *node) (*plan.Change, error) { return p.DeclareDestroyed(n.name) },
		"accept-loss": func(p *plan.Planner, _ *node) (*plan.Change, error) { return p.AcceptLoss(0) },
	} {
		// With a spare node the chain becomes whole, when other copies are dropped.
		for _, nodes := range []int{3, 4} {
			t.Run(fmt.Sprint(name, nodes), func(t *testing.T) {
				play(t, nodes, 3, func(s script) {
					s.alarmTime = time.Minute
					late := s.outvote(1)
					s.await("the offer", func() bool { return len(s.explain().RecoversWithout) > 0 })
					// The operator's risk comes true, so the last write leaves the history.
					lost := s.position(s.committed())
					s.history, s.missing, s.givenUp = s.history[:s.committed()-1], 1, []*node{late}
					s.order(func(p *plan.Planner) (*plan.Change, error) { return order(p, late) })
					s.runFor(30 * time.Second)
					for round := range 3 {
						s.write()
						s.depose()
						s.elect()
						s.outage(late, true, tick)
						if round == 2 {
							// After damage to its log a folder keeps its entries, but lists no earlier run.
							late.disk.runs = nil
						}
						s.runFor(5 * time.Second)
						e, _ := late.disk.copyOf(s.shard).entry(lost.Seq)
						s.require(e.Position == lost && slices.Contains(s.explain().KeptBy, late.name), "the write is not kept under an alarm")
					}
					s.runFor(time.Minute)
				})
			})
		}
	}
}

func TestLateNodeThatComesDuringTheRecoveryLosesNothing(t *testing.T) {
	play(t, 3, 3, func(s script) {
		late := s.outvote(2)
		s.await("the offer", func() bool { return len(s.explain().RecoversWithout) > 0 })
		claims := s.hold(func(e envelope) bool { return e.report != nil && e.report.Assembled })
		s.order(func(p *plan.Planner) (*plan.Change, error) { return p.RecoverWithout([]string{string(late.name)}) })
		s.await("the assembly", func() bool { return len(claims.deliveries) > 0 })
		s.tap = nil
		s.start(late)
		s.await("a whole chain", func() bool { return s.unsettled() == nil })
		s.require(s.counter(s.replicaAt(s.members()[0]).applied.Seq) == 4 && s.counts[KeptCopies] == 0, "the late node's write was not taken in")
	})
}

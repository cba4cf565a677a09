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

func TestADiscardWaitsForAFreshWordFromAFullCopy(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		t.Run(fmt.Sprint("new leader ", newLeader), func(t *testing.T) {
			play(t, 3, 3, func(s script) {
				s.alarmTime = time.Hour
				late, lost := s.leaveOutWrite(func(p *plan.Planner, n *node) (*state.Change, error) {
					return p.Commands.RecoverWithout([]string{n.rack})
				})
				s.start(late)
				s.await("the alarm", func() bool { return len(s.explain().KeptBy) > 0 })
				// The order comes before the leader can have noticed that the full members are gone.
				for _, n := range s.members() {
					s.nemesis.outage(n, true, 20*time.Second)
				}
				s.runFor(4 * s.hop)
				s.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.Discard(late.name, nil) })
				s.runFor(2 * tick)
				s.require(len(s.explain().KeptBy) == 0, "the order was not taken")
				if newLeader {
					s.service.depose()
					s.service.elect()
				}
				s.runFor(15 * time.Second)
				stored := late.disk.copyOf(s.shard)
				s.require(stored != nil && stored.holds(lost), "the only copy that is up was erased")
				s.runFor(5 * time.Second)
				s.await("the lapse of the word", func() bool { return s.leading() && len(s.explain().KeptBy) > 0 })
				s.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.Discard(late.name, nil) })
				s.await("a whole chain", func() bool { return s.unsettled() == nil })
			})
		})
	}
}

// The report of a new copy would replace that of the erase, which the service waits for.
func TestAMemberBeginsNoNewCopyWhileItIsToDiscardOne(t *testing.T) {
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
		s.nemesis.remount(late, right)
		s.await("the alarm", func() bool { return len(s.explain().KeptBy) > 0 })
		s.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.Discard(late.name, nil) })
		s.await("the order", func() bool { return len(s.config.Discard) > 0 })
		// The member that raised the alarm can be one that has just been named as a joiner.
		order := *s.config
		order.Members = slices.Clone(order.Members)
		order.Members[1] = cluster.Member{Peer: late.latest.peer, Role: cluster.Joiner}
		s.await("the erase", func() bool { return s.replicaAt(late) == nil })
		late.latest.configure(&order)
		late.latest.endBatch()
		s.runFor(ms)
		s.require(s.replicaAt(late) == nil, "a new copy has begun")
		s.await("a whole chain", func() bool { return s.unsettled() == nil })
	})
}

func TestCommandsThatChangeNothingDoNotHoldUpADiscard(t *testing.T) {
	play(t, 3, 3, func(s script) {
		s.alarmTime = time.Hour
		late, _ := s.leaveOutWrite(func(p *plan.Planner, n *node) (*state.Change, error) {
			return p.Commands.RecoverWithout([]string{n.rack})
		})
		s.start(late)
		s.await("the alarm", func() bool { return len(s.explain().KeptBy) > 0 })
		for range 2 * patience / tick {
			s.service.order(func(*plan.Planner) (*state.Change, error) { return nil, nil })
		}
		s.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.Discard(late.name, nil) })
		s.runFor(patience)
		s.require(s.unsettled() == nil, "the copy is still kept")
	})
}

func TestANewLeaderHearsOfAnEraseThatTheLastOneOrdered(t *testing.T) {
	play(t, 3, 3, func(s script) {
		late := s.keepWrite()
		s.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.Discard(late.name, nil) })
		s.await("the erase", func() bool { return s.replicaAt(late) == nil })
		s.service.depose()
		s.runFor(tick)
		s.service.elect()
		// A leader that plans before it has heard the nodes takes the order back, and gives it anew.
		s.service.leader.nextChange = s.now + 3*tick
		s.await("a whole chain", func() bool { return s.unsettled() == nil })
	})
}

package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/membership/plan"
)

func TestADiscardWaitsForAFreshWordFromAFullCopy(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		t.Run(fmt.Sprint("new leader ", newLeader), func(t *testing.T) {
			play(t, 3, 3, func(s script) {
				s.alarmTime = time.Hour
				late, lost := s.leaveOutWrite(func(p *plan.Planner, n *node) (*plan.Change, error) { return p.RecoverWithout([]string{n.rack}) })
				s.start(late)
				s.await("the alarm", func() bool { return len(s.explain().KeptBy) > 0 })
				// The order comes before the leader can have noticed that the full members are gone.
				for _, n := range s.members() {
					s.outage(n, true, 20*time.Second)
				}
				s.runFor(tick)
				s.order(func(p *plan.Planner) (*plan.Change, error) { return p.Discard(late.name, nil) })
				s.runFor(2 * tick)
				s.require(len(s.explain().KeptBy) == 0, "the order was not taken")
				if newLeader {
					s.depose()
					s.elect()
				}
				s.runFor(15 * time.Second)
				stored := late.disk.copyOf(s.shard)
				s.require(stored != nil && stored.holds(lost), "the only copy that is up was erased")
				s.runFor(5 * time.Second)
				s.await("a whole chain with no further order", func() bool { return s.unsettled() == nil })
			})
		})
	}
}

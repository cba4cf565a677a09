package sim

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/release"
)

// A head is cut off with a successor of the older program, and hears of the upgrade before it hears of the next epoch.
func TestADeposedHeadSendsItsOldChainNothingOfANewLevel(t *testing.T) {
	mixed := calmSettings(5, 3, 1)
	mixed.planner.FirstLevel = release.Highest - 1
	playWith(t, mixed, func(s script) {
		head, older := s.members()[0], s.members()[1]
		older.program = release.Highest - 1
		s.nemesis.outage(older, false, tick)
		s.await("its return", func() bool {
			return !older.latest.dead && s.unsettled() == nil && s.members()[1] == older && s.leading()
		})
		for _, n := range []*node{head, older} {
			n.mute, n.latest.session = n.mute.extended(s.now, 20*time.Second), nil
			for _, other := range s.nodes {
				if other != head && other != older {
					s.network.cut(link{n, other}, 20*time.Second)
					s.network.cut(link{other, n}, 20*time.Second)
				}
			}
		}
		s.evicted(head)
		s.runFor(3 * time.Second)
		s.operator.orderUpgrade()
		s.await("the notice", func() bool { return head.disk.levels.InForce == release.Highest })
		s.propose(head)
		s.runFor(time.Second)
		s.settle()
	})
}

package sim

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// beginCopy has a member die for good, and returns the node that copies the shard after the grace period.
func (s script) beginCopy(takes time.Duration) (joiner *node) {
	s.writeAbsorbed(3)
	s.copy = takes
	s.stop(s.members()[2], true)
	s.runFor(s.planner.StandInGrace)
	s.await("a copy", func() bool {
		joiner = s.members()[2]
		return s.config.Members[2].Role == cluster.Joiner && s.replicaAt(joiner) != nil && s.replicaAt(joiner).snapshotJob != 0
	})
	return joiner
}

func (s script) stall(n *node, length time.Duration) {
	n.diskStall = n.diskStall.extended(s.now, length)
	s.propose(s.members()[0])
	s.evicted(n)
}

func TestACopyOutlastsTheStallsOfItsNode(t *testing.T) {
	chosen := calmSettings(5, 3, 1)
	chosen.planner.StandInGrace = 5 * time.Second
	playWith(t, chosen, func(s script) {
		joiner := s.beginCopy(50 * time.Second)
		for stalls := 0; !s.whole(s.shard); stalls++ {
			s.require(stalls < 6, "the copy does not end")
			s.stall(joiner, 2*time.Second)
			s.runFor(18 * time.Second)
		}
		s.require(s.config.Index(joiner.latest.peer) >= 0 && s.replicaAt(joiner).snapshotJobs == 1, "the copy was begun again")
	})
}

func TestAJoinerFetchesWhatItMissedBeforeTheLogsForgetIt(t *testing.T) {
	playUnsettled(t, 5, 3, func(s script) {
		joiner := s.beginCopy(50 * time.Second)
		s.stall(joiner, 2*time.Second)
		s.write()
		s.await("its return", func() bool { return s.config.Index(joiner.latest.peer) >= 0 && s.leading() })
		s.runFor(2 * time.Second)
		for _, n := range s.members()[:2] {
			r := s.replicaAt(n)
			r.absorb()
			clear(r.stored.log)
		}
		s.runFor(80 * time.Second)
		s.require(s.whole(s.shard) && s.replicaAt(joiner).snapshotJobs == 1, "one snapshot was not enough")
	})
}

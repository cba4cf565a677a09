package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

func movingSettings(nodes, replicas, shards int) settings {
	calm := calmSettings(nodes, replicas, shards)
	calm.moveGap, calm.flush = time.Second, ms
	return calm
}

// addShard returns as soon as the service has published the new shard's first chain.
func (s script) addShard() *shard {
	s.write()
	s.added++
	s.moves.addShards()
	s.await("the added shard", func() bool { return len(s.shards) > 1 && len(s.shards[1].config.Members) > 0 })
	return s.shards[1]
}

func TestTheServiceIsLostAtEachStepOfAddingAShard(t *testing.T) {
	t.Parallel()
	for _, powerCut := range []bool{false, true} {
		for after := time.Duration(0); after < 20*ms; after += ms / 2 {
			t.Run(fmt.Sprint(powerCut, after), func(t *testing.T) {
				playWith(t, movingSettings(3, 3, 1), func(s script) {
					s.addShard()
					if s.runFor(after); powerCut {
						s.loseEverything(false, s.nodes...)
					} else {
						s.disaster.loseState(false)
					}
					s.disaster.operate()
					s.settle()
					s.auditor.auditReplicas()
				})
			})
		}
	}
}

// The recovery's history is empty, so no copy has an entry by which it could vouch for that a second time.
func TestAnAddedShardThatNeverOpenedIsRecoveredTwiceWithNoWord(t *testing.T) {
	t.Parallel()
	playWith(t, movingSettings(3, 3, 1), func(s script) {
		added := s.addShard()
		loseHead := func() {
			s.stop(s.byName[added.config.Members[0].Node], true)
			s.runFor(20 * ms)
		}
		loseHead()
		s.loseEverything(false, s.nodes...)
		s.rebuildFrom(len(s.nodes))
		s.await("a chain after the rebuild", func() bool { return len(added.config.Members) > 0 })
		loseHead()
		s.require(len(added.everOpened) == 0, "the added shard has opened")
		for _, n := range s.nodes {
			s.nemesis.outage(n, true, tick)
		}
		s.settle()
	})
}

// The joiners' new runs are in no chain with the dead node, so they neither accuse it nor may vouch for it.
func TestADeadNodeIsDownAlthoughItsJoinersHaveRestarted(t *testing.T) {
	t.Parallel()
	calm := calmSettings(5, 3, 1)
	calm.cluster.MinCopies = 3
	playWith(t, calm, func(s script) {
		s.write()
		for _, n := range s.members()[1:] {
			s.stop(n, true)
		}
		s.await("a chain of one full member", func() bool { return len(s.config.FullMembers()) == 1 })
		dead := s.members()[0]
		s.nemesis.failService(nil, tick)
		for _, n := range s.members()[1:] {
			s.nemesis.outage(n, true, tick)
		}
		s.stop(dead, true)
		s.await("the node's being down", func() bool { return s.service.wholeMap().Nodes[dead.name].State == cluster.NodeDown })
	})
}

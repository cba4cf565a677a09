package sim

import (
	"fmt"
	"slices"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	server "example.com/catena/internal/replication/replica"
)

// The copies of the source, the target or both go back to each step of a move, in a power cut at each later one.
// No copy shows the loss, and the head has had no second in which to report its commit point.
func TestAMoveOutlastsALossThatNoCopyShows(t *testing.T) {
	t.Parallel()
	const steps = 24
	for _, losers := range [][]cluster.ShardID{{0}, {1}, {0, 1}} {
		for imageAt := 0; imageAt < steps; imageAt += 2 {
			for cutAt := imageAt + 1; cutAt <= steps; cutAt += 2 {
				t.Run(fmt.Sprint(losers, imageAt, cutAt), func(t *testing.T) {
					playWith(t, movingSettings(3, 3, 2), func(s script) { s.loseAmidMove(losers, imageAt, cutAt) })
				})
			}
		}
	}
}

func (s script) loseAmidMove(losers []cluster.ShardID, imageAt, cutAt int) {
	commits := func() int { return int(s.committed() + s.shards[1].committed()) }
	s.write()
	start, end := commits(), s.now+8*tick
	s.moves.orderMove(s.shard, server.MoveOrder{Begin: &cluster.Ownership{HashRange: cluster.HashOfBytes(s.shard.partitions[1]).Alone(), Shard: 1}})
	s.await("the step of the images", func() bool { return commits() >= start+imageAt || s.now > end })
	for _, n := range s.nodes {
		n.image = n.disk.clone()
	}
	s.await("the step of the power cut", func() bool { return commits() >= start+cutAt || s.now > end })
	s.shards[0].beyond, s.shards[1].beyond = true, true
	s.nemesis.failService(nil, tick)
	for _, n := range s.nodes {
		s.nemesis.outage(n, true, tick)
		mixed := n.disk.clone()
		for i, c := range mixed.copies {
			if slices.Contains(losers, c.shard.id) {
				mixed.copies[i] = n.image.copyOf(c.shard)
			}
		}
		s.nemesis.replaceDisk(n, mixed)
	}
	s.operator.forceRecoveries()
	s.settle()
	s.auditor.auditReplicas()
}

// Each order to open lost ranges makes every shard ask the source, more often than the target can answer that.
func TestASourceTakesItsRangeBackAmidSurveys(t *testing.T) {
	t.Parallel()
	for cutAt := 1; cutAt <= 12; cutAt++ {
		t.Run(fmt.Sprint(cutAt), func(t *testing.T) {
			playWith(t, movingSettings(3, 3, 6), func(s script) {
				var insist func()
				insist = func() {
					s.moves.openLostRanges()
					s.after(2*ms, insist)
				}
				insist()
				s.loseAmidMove([]cluster.ShardID{1}, 0, cutAt)
			})
		})
	}
}

package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	server "example.com/catena/internal/replication/replica"
)

// The target's head fails as it makes each entry of a move from a shard with higher versions.
// A forced recovery may yet commit such an entry, so no later head may issue its versions or those after them.
func TestAHeadGoesOnAboveTheUncommittedStepsOfAMove(t *testing.T) {
	t.Parallel()
	for step := 1; step <= 6; step++ {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			playWith(t, movingSettings(6, 3, 2), func(s script) { s.failTargetAt(step) })
		})
	}
}

func (s script) failTargetAt(step int) {
	target := script{s.world, s.shards[1]}
	for s.config.Epoch < target.config.Epoch+8 {
		head := s.members()[0]
		s.nemesis.outage(head, false, time.Second)
		s.evicted(head)
		s.await("a whole chain", func() bool { return s.unsettled() == nil && s.leading() && target.leading() })
	}
	s.write()
	head, start, end := target.members()[0], len(target.executed), s.now+time.Second
	// The order must not go to a former head.
	s.heads = s.heads[len(s.heads)-1:]
	s.moves.orderMove(s.shard, server.MoveOrder{Begin: &cluster.Ownership{HashRange: cluster.HashOfBytes(s.shard.partitions[1]).Alone(), Shard: 1}})
	reached := func() bool { return len(target.executed) >= start+step || s.now > end }
	// A session with the service loses nothing unless it breaks.
	s.network.tap = func(e envelope) bool { return e.message != nil && reached() }
	s.await("the step", reached)
	target.propose(head)
	s.runFor(5 * ms)
	var issued wire.Version
	for _, x := range target.executed {
		issued = max(issued, x.after.version)
	}
	s.nemesis.outage(head, true, 10*time.Second)
	s.runFor(10 * ms)
	s.network.tap = nil
	target.evicted(head)
	target.write()
	s.require(target.newest().version > issued, fmt.Sprint("the new head issues ", target.newest().version, ", and the old one had come to ", issued))
	s.settle()
	s.auditor.auditReplicas()
}

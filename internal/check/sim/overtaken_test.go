package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
	"example.com/catena/internal/replication/chain"
)

// A write is on both disks, and its mark is on the way to a tail that then hears nothing until the shard has gone on without it.
func TestATailThatCommitsAfterAForcedRecoveryKeepsTheWrite(t *testing.T) {
	for _, laterWrites := range []int{0, 5} {
		t.Run(fmt.Sprint(laterWrites, " later writes"), func(t *testing.T) {
			play(t, 3, 2, func(s script) {
				s.alarmTime, s.beyond = time.Minute, true
				head, tail := s.members()[0], s.members()[1]
				s.write()
				image := head.disk.clone()
				for range 4 {
					s.write()
				}
				write := cluster.Position{Epoch: s.config.Epoch, Seq: s.committed() + 1}
				marks := s.hold(func(e envelope) bool { return isKind(e, chain.KindEntries) && e.message.Mark == write.Seq })
				s.propose(head)
				s.await("the mark", func() bool { return len(marks.deliveries) > 0 })
				s.network.tap = nil
				s.nemesis.isolate(tail, 30*time.Second)
				s.nemesis.outage(head, true, tick)
				s.nemesis.replaceDisk(head, image)
				s.runFor(5 * time.Second)
				s.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.AcceptLoss(s.id) })
				s.evicted(tail)
				for range laterWrites {
					s.write()
				}
				s.release(marks)
				s.await("the late commit", func() bool { return s.replicaAt(tail).applied == write })
				s.require(!s.hasCommitted(write), "the write is in the shard's history")
				s.runFor(30 * time.Second)
				s.requireKept(tail, write)
				s.runFor(time.Minute)
			})
		})
	}
}

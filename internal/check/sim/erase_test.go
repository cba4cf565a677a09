package sim

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/storage/store/record"
)

// eraseWhileOpening has a node outside the chain begin copies and erase each at once, while its folder takes a second for every job.
func eraseWhileOpening(s script, copies int) *process {
	var spare *process
	for _, n := range s.nodes {
		if !s.involves(n) {
			spare = n.latest
		}
	}
	s.open = time.Second
	keeper := s.config.Members[0]
	s.hold(func(e envelope) bool {
		// The chain knows nothing of these epochs, so the test answers for it.
		if e.from == spare.node && isKind(e, chain.KindQuery) {
			answer := chain.Message{Kind: chain.KindAck, Epoch: e.message.Epoch, Round: e.message.Round}
			spare.after(0, func() { spare.receive(keeper.Peer, s.id, answer.Append(nil)) })
		}
		return e.from == spare.node && (e.report != nil || isKind(e, chain.KindQuery))
	})
	for i := range cluster.Epoch(copies) {
		s.tell(spare, &cluster.Config{Epoch: 2*i + 1, Members: []cluster.Member{{Peer: spare.peer, Role: cluster.Full}}})
		s.tell(spare, &cluster.Config{Epoch: 2*i + 2, Members: []cluster.Member{keeper}, Drop: []cluster.Peer{spare.peer}})
	}
	s.require(s.counts[Erasures] == uint64(copies), "the copies were not erased")
	return spare
}

func (s script) tell(p *process, c *cluster.Config) {
	p.configure(c)
	p.endBatch()
	s.runFor(5 * ms)
}

// The job of the first erase takes back its disowning after the second erase has logged its own.
func TestACopyIsErasedTwiceWhileItsFolderIsBusy(t *testing.T) {
	play(t, 4, 3, func(s script) {
		eraseWhileOpening(s, 2)
		s.runFor(15 * time.Second)
	})
}

func TestANewCopyIsNotGivenTheDatabaseOfAnErasedOne(t *testing.T) {
	playUnsettled(t, 4, 3, func(s script) {
		spare := eraseWhileOpening(s, 1)
		s.tell(spare, &cluster.Config{Epoch: 3, Members: []cluster.Member{s.config.Members[0], {Peer: spare.peer, Role: cluster.StandIn}}})
		s.runFor(15 * time.Second)
		s.require(spare.replica(s.id) != nil && spare.replica(s.id).opened == nil, "the stand-in is gone, or has a database")
	})
}

func TestANewCopyDoesNotRepeatTheLastReportOfAnErasedOne(t *testing.T) {
	play(t, 4, 3, func(s script) {
		s.operator.sendSwitch(s.shard, s.members()[0], record.Thaw)
		s.runFor(2 * tick)
		n := s.members()[2]
		s.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.Drain(n.name) })
		s.await("the erase", func() bool { return n.disk.copyOf(s.shard) == nil })
		s.runFor(tick)
		erasedIn := s.config.Epoch
		s.network.tap = func(e envelope) bool {
			s.require(e.report == nil || e.from != n || e.report.Epoch == 0 || e.report.Epoch > erasedIn, "the report is of the erased copy")
			return false
		}
		s.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.Undrain(n.name) })
		s.nemesis.outage(s.members()[1], false, time.Second)
		s.await("a new copy", func() bool { return s.replicaAt(n) != nil })
		s.runFor(2 * tick)
	})
}

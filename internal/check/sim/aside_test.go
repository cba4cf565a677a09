package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/wal"
)

// scar leaves the last member without three writes, cuts the power, and takes the first of them from the other logs.
// If they were acknowledged, that member comes back from an older copy. It returns those others, and the two writes that are left.
func (s script) scar(acknowledged bool) (scarred []*node, left []cluster.Position) {
	s.alarmTime = time.Hour
	s.writeAbsorbed(2)
	members, end := s.members(), s.committed()
	scarred, tail := members[:len(members)-1], members[len(members)-1]
	image := tail.disk.clone()
	if !acknowledged {
		s.hold(func(e envelope) bool { return e.to == tail })
	}
	for range 3 {
		s.propose(members[0])
	}
	s.runFor(20 * ms)
	s.require((s.committed() == end+3) == acknowledged, "the writes are not as far as the script needs")
	s.network.tap, s.history = nil, s.history[:end]
	s.nemesis.powerCut(nil, tick)
	tail.disk = image
	for _, n := range scarred {
		stored := n.disk.copyOf(s.shard)
		n.disk.runs, stored.log[end+1] = nil, cluster.Entry{}
		left = []cluster.Position{stored.log[end+2].Position, stored.log[end+3].Position}
	}
	s.losses = slices.Clone(scarred)
	return scarred, left
}

func TestWritesBehindAHoleAreSetAsideIfTheChainNeedsTheirNode(t *testing.T) {
	for name, acknowledged := range map[string]bool{"within f": false, "beyond f": true} {
		for _, replicas := range []int{2, 3} {
			t.Run(name, func(t *testing.T) {
				play(t, replicas, replicas, func(s script) {
					scarred, left := s.scar(acknowledged)
					s.runFor(10 * time.Second)
					s.write()
					s.require(s.explain().Whole, "the chain is not whole")
					s.service.depose()
					s.service.elect()
					s.runFor(5 * time.Second)
					for _, n := range scarred {
						s.require(slices.Equal(n.disk.aside, []asideEntry{{s.shard, left[0]}, {s.shard, left[1]}}), "the writes are not in a file")
						s.require(slices.Contains(s.explain().KeptBy, n.name), "the file is under no alarm")
					}
				})
			})
		}
	}
}

func TestACopyWithAHoleIsKeptAsItIsUntilTheChainNeedsItsNode(t *testing.T) {
	playUnsettled(t, 4, 3, func(s script) {
		scarred, left := s.scar(false)
		s.runFor(10 * time.Second)
		s.write()
		for _, n := range scarred {
			s.requireKept(n, left[1])
			s.require(len(n.disk.aside) == 0, "writes are set aside beside a spare node")
		}
		s.stop(s.members()[1], false)
		s.runFor(10 * time.Second)
		s.write()
		s.require(s.explain().Whole && len(s.explain().KeptBy) == 2, "the scarred nodes have not joined under their alarms")
	})
}

// The log names a loss by numbers, and the chain may have given one of those to a new entry before it hears.
func TestAnEntryThatTookTheNumberOfALostOneIsSetAsideToo(t *testing.T) {
	play(t, 2, 2, func(s script) {
		scarred, left := s.scar(false)
		n := scarred[0]
		s.await("the restart", func() bool { return !n.latest.dead && s.replicaAt(n) != nil })
		r := s.replicaAt(n)
		r.stored.damaged, r.losses = true, []wal.Loss{{Span: cluster.Span{First: left[0].Seq - 1, Last: left[0].Seq}}}
		r.notify()
		s.runFor(10 * time.Second)
		s.require(slices.Equal(n.disk.aside, []asideEntry{{s.shard, left[0]}, {s.shard, left[1]}}), "the writes are not in a file")
	})
}

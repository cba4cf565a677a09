package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestAMemberThatTakesNoEpochIsReplaced(t *testing.T) {
	// With four nodes there is nobody to take its place.
	for _, nodes := range []int{4, 5} {
		for place := range 3 {
			t.Run(fmt.Sprintf("member %d among %d nodes", place, nodes), func(t *testing.T) {
				play(t, nodes, 3, func(s script) {
					s.write()
					members := s.members()
					victim := members[place]
					s.replicaAt(victim).stick(50 * time.Second)
					s.nemesis.outage(members[(place+1)%3], false, 50*time.Second)
					began := s.now
					s.evicted(victim)
					s.require(s.now-began < 2*time.Second, "the shard waited too long")
					s.await("the chain's repair", func() bool { return len(s.config.FullMembers()) >= 2 && s.leading() })

					epoch := s.config.Epoch
					s.runFor(15 * time.Second)
					s.write()
					s.require(s.config.Epoch <= epoch+1 && s.config.Index(victim.latest.peer) < 0, "the stuck replica was let back in")
				})
			})
		}
	}
}

func TestAStuckReplicaReturnsAsSoonAsItMoves(t *testing.T) {
	play(t, 4, 3, func(s script) {
		s.write()
		members := s.members()
		s.replicaAt(members[1]).stick(3 * time.Second)
		s.nemesis.outage(members[2], false, 20*time.Second)
		s.evicted(members[1])
		s.runFor(2500 * ms)
		s.require(s.config.Index(members[1].latest.peer) >= 0, "it is still kept out")
	})
}

func TestTheOnlyFullMemberIsWaitedFor(t *testing.T) {
	play(t, 4, 2, func(s script) {
		s.write()
		members := s.members()
		s.replicaAt(members[0]).stick(5 * time.Second)
		s.nemesis.outage(members[1], false, 20*time.Second)
		s.runFor(4 * time.Second)
		s.require(s.config.Recovery == nil && s.members()[0] == members[0], "the chain gave up its only full copy")
		s.write()
	})
}

func TestNobodyIsReplacedWhileNoMemberHasTakenTheEpoch(t *testing.T) {
	play(t, 6, 3, func(s script) {
		s.write()
		members, epoch := s.members(), s.config.Epoch
		s.nemesis.outage(members[2], false, 20*time.Second)
		s.await("a stand-in", func() bool { return s.config.Epoch > epoch })
		reports := s.hold(func(e envelope) bool { return e.report != nil })
		s.runFor(5 * time.Second)
		s.require(!s.config.Open, "the reports were not held")
		s.release(reports)
		s.write()
		s.require(s.config.Epoch == epoch+1, "a member was replaced")
	})
}

// A busy node takes its epochs one after another, and the last long after the time-out.
func TestANodeThatWorksOffItsEpochsKeepsItsPlaces(t *testing.T) {
	w := newWorld(calmSettings(4, 3, 40), rand.New(rand.NewPCG(1, 0)), nil)
	s := script{w, w.shards[0]}
	if err := w.attempt(func() {
		s.await("whole chains", func() bool { return w.unsettled() == nil })
		busy, dead := w.nodes[0].latest, w.nodes[1]
		var backlog time.Duration
		epochs := map[*shard]cluster.Epoch{}
		for _, r := range busy.replicas {
			if r.shard.config.Index(dead.latest.peer) >= 0 {
				backlog += 400 * ms
				r.stick(backlog)
				epochs[r.shard] = r.shard.config.Epoch
			}
		}
		s.require(backlog > 4*time.Second, "the backlog is too short to tell")
		w.stop(dead, false)
		w.runFor(backlog + time.Second)
		for shard, epoch := range epochs {
			script{w, shard}.require(shard.config.Open && shard.config.Epoch == epoch+1, "the busy node was replaced")
		}
	}); err != nil {
		t.Fatal(err)
	}
}

func TestAReplicaThatGetsStuckInAnOpenEpochIsReplaced(t *testing.T) {
	for place := range 3 {
		play(t, 4, 3, func(s script) {
			s.write()
			victim, began := s.members()[place], s.now
			s.replicaAt(victim).hang(10 * time.Second)
			s.evicted(victim)
			s.write()
			s.require(s.now-began < 3*time.Second, "the shard waited too long")
			epoch := s.config.Epoch
			s.runFor(5 * time.Second)
			s.require(s.config.Epoch == epoch, "the stuck replica was let back in")
			s.runFor(6 * time.Second)
			s.require(s.config.Index(victim.latest.peer) >= 0, "it is still kept out")
		})
	}
}

package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
	"example.com/catena/internal/replication/chain"
)

// Hibari lost a message across a reconnect, and left a silent hole.
func TestLinkResetInMidStream(t *testing.T) {
	for from := range 2 {
		for _, told := range []bool{true, false} {
			t.Run(fmt.Sprintf("after member %d, told %v", from, told), func(t *testing.T) {
				play(t, 3, 3, func(s script) {
					members, epoch := s.members(), s.config.Epoch
					broken := link{members[from], members[from+1]}
					lost := s.hold(func(e envelope) bool { return e.link == broken })
					s.propose(members[0])
					s.runFor(10 * ms)
					s.require(len(lost.deliveries) > 0, "nothing was lost")
					s.network.tap = nil
					if told {
						s.network.resetLink(broken)
					}
					last := s.propose(members[0])
					s.await("both writes", func() bool { return s.lastWrite == last })
					s.require(s.counter(s.committed()) == 2 && s.config.Epoch == epoch, "the gap was not filled in place")
				})
			})
		}
	}
}

// etcd acknowledged a write that a power cut then took back.
func TestPowerCutJustAfterAnAnswer(t *testing.T) {
	for replicas := 1; replicas <= 5; replicas++ {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			play(t, replicas, replicas, func(s script) {
				for round := range uint32(5) {
					s.write()
					for _, n := range s.nodes {
						n.latest.unsynced = nil
						s.nemesis.outage(n, true, tick)
					}
					s.await("a whole chain", func() bool { return s.unsettled() == nil })
					s.require(s.counter(s.replicaAt(s.members()[0]).applied.Seq) == round+1, "the write is gone")
				}
			})
		})
	}
}

// Kafka's replicas kept different entries at one offset after quick changes of leader.
func TestThreeHeadsLeaveUnforwardedEntries(t *testing.T) {
	play(t, 5, 5, func(s script) {
		s.write()
		var orphans []requestID
		for range 3 {
			head := s.members()[0]
			s.hold(func(e envelope) bool { return e.from == head && e.message != nil })
			for range 4 {
				orphans = append(orphans, s.propose(head))
			}
			s.runFor(10 * ms)
			s.stop(head, false)
			s.evicted(head)
		}
		s.write()
		s.network.tap = nil
		s.settle()
		s.require(s.counts[DroppedEntries] == 12, "the old heads did not drop exactly their unforwarded entries")
		s.require(!slices.ContainsFunc(orphans, func(id requestID) bool { return s.seqOf[id-1] != 0 }), "an orphan committed")
		for _, n := range s.nodes {
			for _, e := range n.disk.copyOf(s.shard).log[1:] {
				s.require(e.Position == s.position(e.Seq), "the logs differ")
			}
		}
	})
}

var orders = [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}}

// failOneByOne stops the members in turn, with a write in between, and returns them in that order.
func (s script) failOneByOne() []*node {
	s.writeAbsorbed(3)
	s.write()
	members := s.members()
	s.stop(members[0], true)
	s.evicted(members[0])
	s.write()
	s.stop(members[1], true)
	s.runFor(time.Second)
	s.stop(members[2], true)
	return members
}

// Kafka made its last replica standing the leader, although that had lost data.
func TestLastMemberStandingLosesItsDisk(t *testing.T) {
	harms := map[string]func(script, *node, disk){
		"empty": func(s script, n *node, _ disk) { s.wipe(n) },
		"old": func(s script, n *node, image disk) {
			s.require(s.nemesis.swapDisk(n, image, forever), "beyond the contract")
		},
		"damaged": func(s script, n *node, _ disk) { s.nemesis.damage(n, 0) },
	}
	for name, harm := range harms {
		for _, order := range orders {
			t.Run(fmt.Sprint(name, order), func(t *testing.T) {
				play(t, 3, 3, func(s script) {
					image := s.members()[2].disk.clone()
					members := s.failOneByOne()
					harm(s, members[2], image)
					for _, i := range order {
						s.start(members[i])
						s.runFor(3 * time.Second)
						if members[1].latest.dead {
							why := s.service.leader.planner.Status.Explain(s.id)
							s.require(!why.Available && slices.Contains(why.WaitsFor, members[1].name), "it does not wait for the only good disk")
						}
					}
					s.write()
					s.require(s.counter(s.committed()) == 6, "a write is gone")
				})
			})
		}
	}
}

func TestLossBeyondTheContractNeedsAnOperator(t *testing.T) {
	playUnsettled(t, 4, 2, func(s script) {
		s.writeAbsorbed(2)
		members, kept := s.members(), s.committed()
		old := members[0].disk.clone()
		s.writeAbsorbed(2)
		for _, n := range members {
			s.stop(n, true)
		}
		members[0].disk = old
		s.start(members[0])
		s.runFor(5 * time.Second)
		s.require(!s.service.leader.planner.Status.Explain(s.id).Available, "it goes on from an old disk by itself")

		s.history, s.missing = s.history[:kept], 1
		s.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.AcceptLoss(s.id) })
		s.write()
		s.require(s.counter(s.committed()) == 3, "it does not go on from what was left")
	})
}

// The head and the middle return from older copies. The tail has lost the first of the later writes, and so cannot vouch for the rest.
func TestALogWithAHoleAmongCommittedWritesNeedsAnOperator(t *testing.T) {
	playUnsettled(t, 3, 3, func(s script) {
		s.write()
		s.runFor(tick)
		members, hole := s.members(), s.committed()+1
		old, tail := []disk{members[0].disk.clone(), members[1].disk.clone()}, members[2]
		s.write()
		s.write()
		for _, n := range members {
			s.stop(n, true)
		}
		members[0].disk, members[1].disk = old[0], old[1]
		tail.disk.runs, tail.disk.copyOf(s.shard).log[hole] = nil, cluster.Entry{}
		for _, n := range members {
			s.start(n)
		}
		s.runFor(5 * time.Second)
		e := s.service.leader.planner.Status.Explain(s.id)
		s.require(!e.Available && strings.Contains(e.Problem, "accept-loss"), "it does not wait for an operator: "+e.Problem)
	})
}

// Kafka let a replica back in on the strength of a message from before it was wiped.
func TestLateClaimOfAWipedJoiner(t *testing.T) {
	play(t, 3, 3, func(s script) {
		s.writeAbsorbed(3)
		joiner := s.members()[2]
		claim := s.hold(func(e envelope) bool { return e.report != nil && e.report.CaughtUp })
		s.nemesis.outage(joiner, false, tick)
		s.await("the claim", func() bool { return len(claim.deliveries) > 0 })
		s.wipe(joiner)
		s.copy = forever
		s.start(joiner)
		s.await("the new run to join", func() bool { return s.config.Open && s.config.Index(joiner.latest.peer) >= 0 })
		s.release(claim)
		s.runFor(time.Second)
		s.require(len(s.config.FullMembers()) == 2, "the wiped joiner is promoted")
		s.copy = ms
		s.stop(joiner, false)
	})
}

// BookKeeper lost acknowledged entries when a fencing message went missing.
func TestEachMessageOfAReconfigurationIsLost(t *testing.T) {
	for victim, reached := 0, true; reached; victim++ {
		play(t, 4, 3, func(s script) {
			old, epoch, seen := s.members()[0], s.config.Epoch, 0
			s.network.tap = func(e envelope) bool {
				if s.config.Epoch == epoch || e.message != nil && e.message.Epoch == epoch {
					return false
				}
				if seen++; seen-1 != victim {
					return false
				}
				if end := cmp.Or(e.from, e.to); e.message == nil {
					// A stream to the service loses nothing without breaking.
					s.after(2*tick, end.latest.disconnect)
				}
				return true
			}
			// The old head stays up and goes on writing, but never hears that it has been replaced.
			old.deaf = old.deaf.extended(s.now, 3*time.Second)
			old.latest.leaving = true
			for s.config.Epoch == epoch || !s.leading() {
				s.require(s.now < 3*time.Second, "the chain does not go on without its old head")
				s.propose(old)
				s.runFor(2 * ms)
			}
			reached = seen > victim
			s.require(reached || victim > 10, "too few messages were tried")
			s.require(s.counts[WritesAnswered] > 0, "the old head answered nothing")
			s.propose(old)
			s.write()
			old.latest.leaving = false
		})
	}
}

// etcd and TiKV answered reads from a leader that had been replaced.
func TestFrozenTailAnswersNothingStale(t *testing.T) {
	// Each step says whether a message still gets through before the tail freezes.
	steps := map[string]func(e envelope, acks int) bool{
		"before the read":        nil,
		"before it asks":         func(e envelope, _ int) bool { return !isKind(e, chain.KindQuery) },
		"before any answer":      func(e envelope, _ int) bool { return !isKind(e, chain.KindAck) },
		"before the last answer": func(e envelope, acks int) bool { return !isKind(e, chain.KindAck) || acks == 1 },
	}
	for name, passes := range steps {
		t.Run(name, func(t *testing.T) {
			play(t, 4, 3, func(s script) {
				s.write()
				tail, acks := s.members()[2], 0
				late := s.hold(func(e envelope) bool {
					if isKind(e, chain.KindAck) {
						acks++
					}
					return passes != nil && e.message != nil && (e.from == tail || e.to == tail) && !passes(e, acks)
				})
				if passes != nil {
					s.application.sendRead(s.shard, tail)
					s.runFor(10 * ms)
				}
				tail.latest.pause, tail.deaf = period{s.now, forever}, period{s.now, s.now + 4*time.Second}
				s.evicted(tail)
				s.write()

				// A read that was confirmed in time may be answered. One that arrives now must not be.
				s.thaw(tail)
				read := s.replicaAt(tail).submit(0)
				s.release(late)
				s.runFor(time.Second)
				s.require(!read.executed && read.answer == 0, "the old tail does not hold the new read back")
			})
		})
	}
}

// thaw ends an endless pause.
func (s script) thaw(n *node) {
	p, queued := n.latest, s.events.heap
	p.pause, s.events.heap = period{}, nil
	slices.SortFunc(queued, func(a, b event) int { return int(a.order) - int(b.order) })
	for _, e := range queued {
		if e.owner == p && e.at == forever {
			e.at = s.now
		}
		s.events.push(e)
	}
}

func TestFailoverTakesNoTick(t *testing.T) {
	for victim := range 3 {
		for slow := range 4 {
			t.Run(fmt.Sprintf("member %d dies, node %d hears last", victim, slow), func(t *testing.T) {
				play(t, 4, 3, func(s script) {
					s.writeAbsorbed(3)
					epoch := s.config.Epoch
					news := s.hold(func(e envelope) bool { return e.delta != nil && e.to == s.nodes[slow] && s.config.Epoch > epoch })
					s.stop(s.members()[victim], false)
					s.await("a new epoch", func() bool { return s.config.Epoch > epoch })
					s.runFor(5 * ms)
					s.release(news)
					published := s.now
					s.write()
					s.require(s.now-published < tick/2, fmt.Sprint("the first write took ", s.now-published))
				})
			})
		}
	}
}

func TestReturningNodeNeedsOnlyTheLog(t *testing.T) {
	play(t, 4, 3, func(s script) {
		s.writeAbsorbed(3)
		away := s.members()[1]
		for range 5 {
			s.stop(away, true)
			s.evicted(away)
			s.write()
			s.require(s.config.Members[2].Role == cluster.StandIn, "there is no stand-in")
			s.start(away)
			s.runFor(10 * time.Second)
			s.require(s.whole(s.shard), "the chain is not whole")
		}
		s.require(s.counts[Snapshots] == 0, "a snapshot was copied")
	})
}

func TestSnapshotCopyOutlivesEpochsAndSources(t *testing.T) {
	for dies, victim := range map[string]int{"head": 0, "source": 2} {
		t.Run(dies, func(t *testing.T) {
			play(t, 4, 3, func(s script) {
				s.writeAbsorbed(3)
				members := s.members()
				s.copy = 3 * time.Second
				s.wipe(members[1])
				s.start(members[1])
				s.await("a copy", func() bool { return s.replicaAt(members[1]) != nil && s.replicaAt(members[1]).snapshotJob != 0 })
				joiner := s.replicaAt(members[1])
				job, epoch := joiner.snapshotJob, s.config.Epoch
				s.stop(members[victim], false)
				s.await("the install", func() bool { return joiner.installing })
				s.require(s.config.Epoch > epoch && (joiner.snapshotJob == job) == (dies == "head"), "the wrong copy is installed")
			})
		})
	}
}

func TestStrayCopyReportedDuringASilenceIsDropped(t *testing.T) {
	play(t, 4, 3, func(s script) {
		spare := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return !s.involves(n) })]
		report := s.hold(func(e envelope) bool { return e.report != nil })
		s.nemesis.outage(spare, false, tick)
		spare.disk.copies = []*shardCopy{{shard: s.shard}}
		s.runFor(4 * tick)
		spare.mute = spare.mute.extended(s.now, 2*time.Second)
		s.runFor(time.Second)
		s.release(report)
		s.await("the erasure", func() bool { return s.counts[Erasures] == 1 })
	})
}

// Nodes take their interval from the service. One worked out from more nodes than it knows would make every heartbeat late.
func TestNodesThatNeverRegisterCauseNoOverload(t *testing.T) {
	chosen := calmSettings(3, 3, 1)
	chosen.planner.HeartbeatRate = 3
	playWith(t, chosen, func(s script) {
		n := s.addNode()
		n.mute = period{s.now, forever}
		s.start(n)
		s.runFor(10 * time.Second)
		silence, _ := s.service.leader.planner.Limits()
		s.require(silence <= s.planner.WithDefaults().Silence, "a calm cluster has raised its time-outs")
	})
}

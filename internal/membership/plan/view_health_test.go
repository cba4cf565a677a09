package plan

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testsize"
	"example.com/catena/internal/membership/detect"
)

// The waits below are in the model's time, which is the planner's share of a client's wait.
func TestFaultyMemberIsReplacedByAStandIn(t *testing.T) {
	faults := []struct {
		name  string
		limit time.Duration
		cause func(*world, *machine)
	}{
		{"killed", 170 * ms, func(w *world, m *machine) { w.kill(m) }},
		{"silent", 400 * ms, func(w *world, m *machine) { w.isolate(m) }},
		{"stalled", 400 * ms, func(w *world, m *machine) { m.stalledAt = w.now }},
		{"leaving", 30 * ms, func(_ *world, m *machine) { m.leaving = true }},
	}
	for _, fault := range faults {
		t.Run(fault.name, func(t *testing.T) {
			var longest time.Duration
			for trial := range 15 {
				w := newWorld(t, 5, 5, 16, Options{})
				w.run(time.Duration(trial/3) * tick)
				m := w.chain(0)[trial%3]
				fault.cause(w, m)
				w.run(3 * time.Second)
				members := w.config(0).Members
				w.want(w.places(m) == 0 && len(members) == 3 && members[2].Role == cluster.StandIn, "chain is %v", members)
				w.want(w.longest <= fault.limit && w.snapshots == 0, "waited %v, copied %d snapshots", w.longest, w.snapshots)
				longest = max(longest, w.longest)
			}
			t.Logf("longest wait %v", longest)
		})
	}
}

func TestHealthyChainsAreLeftAlone(t *testing.T) {
	everyone := func(w *world, offline bool) {
		for _, m := range w.machines {
			if m.offline, m.registered = offline, false; offline {
				w.planner.Disconnected(w.now, m.Peer)
			}
		}
	}
	cases := map[string]func(*world){
		"leader paused": func(w *world) { w.now += time.Minute; w.commit(w.planner.Plan(w.now), nil) },
		"new leader found slowly": func(w *world) {
			w.elect()
			everyone(w, true)
			for _, m := range w.machines {
				w.run(700 * ms)
				m.offline = false
			}
		},
		"leader lost its connections": func(w *world) {
			everyone(w, true)
			w.run(time.Minute)
			w.machines[0].offline = false
			w.run(time.Minute)
			everyone(w, false)
		},
		"one node cut from the leader": func(w *world) { w.machines[0].offline = true },
		"overloaded nodes": func(w *world) {
			random := rand.New(rand.NewPCG(1, 1))
			for range 300 {
				m, other := w.machines[random.IntN(5)], w.machines[random.IntN(5)]
				m.offline, other.cannotSee = true, []*machine{m}
				w.run(time.Duration(random.IntN(10)) * tick)
				m.offline, other.cannotSee = false, nil
				w.run(60 * ms)
			}
		},
	}
	for name, disturb := range cases {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 5, 5, 16, Options{})
			disturb(w)
			w.run(5 * time.Second)
			w.want(w.epochs() == 0, "%d new epochs", w.epochs())
		})
	}
}

func TestPausedLeaderDoesNotCountItsPauseAsSilence(t *testing.T) {
	w := newWorld(t, 5, 5, 16, Options{})
	chain := w.chain(0)
	w.now += 10 * time.Second
	w.commit(nil, w.planner.Heartbeat(w.now, chain[0].Peer, cluster.Health{Cut: []cluster.Peer{chain[1].Peer}}))
	w.commit(w.planner.Plan(w.now), nil)
	w.run(time.Second)
	w.want(len(w.changes) == 0, "%d changes", len(w.changes))
}

func TestMemberThatCannotHearOfAnEpochIsReplaced(t *testing.T) {
	w := newWorld(t, 6, 6, 1, Options{})
	chain := w.chain(0)
	w.kill(chain[0])
	w.await(time.Second, "a new epoch", func() bool { return !w.config(0).Open })
	chain[1].offline = true
	w.await(2*time.Second, "writes resume", func() bool { return w.commitAt[0] == w.now })
	w.want(w.places(chain[1]) == 0, "chain is %v", w.config(0).Members)
}

func TestNewLeaderFinishesARepair(t *testing.T) {
	w := newWorld(t, 5, 5, 16, Options{})
	w.kill(w.machines[0])
	w.elect()
	w.run(time.Second)
	w.want(w.places(w.machines[0]) == 0 && w.longest < 450*ms, "waited %v", w.longest)
}

func TestCutBetweenLiveNodes(t *testing.T) {
	t.Parallel()
	for a := range 3 {
		w := newWorld(t, 6, 6, 12, Options{})
		chain := w.chain(0)
		chain[a].cannotSee = []*machine{chain[(a+1)%3]}
		w.run(2 * time.Minute)
		chain0 := w.chain(0)
		w.want(w.longest <= 500*ms && len(chain0) >= 3, "waited %v; chain is %v", w.longest, w.config(0).Members)
		before := w.epochs()
		w.run(time.Minute)
		w.want(w.epochs()-before <= 4*len(w.committed), "%d epochs in a minute", w.epochs()-before)
		chain[a].cannotSee = nil
		w.awaitWhole(40 * time.Second)
	}
}

func TestNodeThatAccusesEveryoneIsTheOneToGo(t *testing.T) {
	w := newWorld(t, 8, 4, 16, Options{})
	liar := w.machines[3]
	liar.cannotSee = slices.Concat(w.machines[:3], w.machines[4:])
	w.run(900 * ms)
	w.want(w.places(liar) == 0, "it is still in %d chains", w.places(liar))
	for id := range w.committed {
		w.want(len(w.config(cluster.ShardID(id)).FullMembers()) >= 2, "shard %d lost an innocent member", id)
	}
}

func TestSlownessNeverShortensAChain(t *testing.T) {
	w := newWorld(t, 3, 3, 4, Options{})
	w.machines[0].stalledAt = w.now
	w.run(time.Minute)
	w.want(w.epochs() == 0, "%d new epochs", w.epochs())
	e := w.planner.Status.Explain(0)
	w.want(!e.Available && slices.Equal(e.WaitsFor, []cluster.NodeName{"n0000"}), "explained as %+v", e)
	w.add("rack3")
	w.await(time.Second, "the spare takes over", func() bool { return w.places(w.machines[0]) == 0 })
}

func TestOnlyFullMemberIsNotReplacedForAStall(t *testing.T) {
	w := newWorld(t, 7, 7, 1, Options{})
	w.copyTime = time.Hour
	chain := w.chain(0)
	w.kill(chain[1:]...)
	w.run(time.Second)
	w.want(w.snapshots == 2, "a chain with one full member gets no grace, yet %d copies began", w.snapshots)
	chain[0].stalledAt = w.now
	w.run(10 * time.Second)
	w.want(isFull(w.config(0).Members, chain[0].Node), "chain is %v", w.config(0).Members)
}

func TestChainShortensToMinCopiesAndGrowsBack(t *testing.T) {
	w := newWorld(t, 3, 3, 4, Options{})
	w.kill(w.machines[0])
	w.run(time.Second)
	w.want(len(w.chain(0)) == 2 && w.commitAt[0] == w.now, "chain is %v", w.config(0).Members)
	w.kill(w.machines[1])
	w.run(5 * time.Second)
	w.want(len(w.chain(0)) == 2 && !w.planner.Status.Explain(0).Available, "chain is %v", w.config(0).Members)
	w.start(w.machines[0])
	w.start(w.machines[1])
	w.awaitWhole(time.Second)
	w.want(w.snapshots == 0, "%d snapshots", w.snapshots)
}

func TestFlappingNodeIsHeldBackAndDoesNotRestartTheGrace(t *testing.T) {
	w := newWorld(t, 5, 5, 1, Options{StandInGrace: 20 * time.Second})
	m, start := w.chain(0)[1], w.now
	var waits []time.Duration
	for range 5 {
		w.kill(m)
		w.run(500 * ms)
		w.start(m)
		waits = append(waits, w.await(10*time.Second, "it rejoins", func() bool { return w.places(m) == 1 }))
	}
	w.want(waits[0] < 100*ms && waits[4] > 3*time.Second && slices.IsSorted(waits), "it waited %v", waits)
	w.kill(m)
	w.await(20*time.Second, "the rebuild starts", func() bool { return w.snapshots > 0 })
	w.want(w.now-start >= 20*time.Second && w.now-start < 21*time.Second, "the rebuild started after %v", w.now-start)
}

func TestFlickeringDiskIsNotHeldBackForLong(t *testing.T) {
	w := newWorld(t, 5, 5, 1, Options{})
	m := w.chain(0)[1]
	for range 10 {
		m.stalledAt = w.now
		w.run(400 * ms)
		m.stalledAt = 0
		w.run(100 * ms)
	}
	w.want(w.places(m) == 0, "it is back in its chain while it flickers")
	w.await(2*time.Second, "it rejoins", func() bool { return w.places(m) == 1 })
}

func TestStallOfMostDisksEvictsOnlyOneThatLasts(t *testing.T) {
	w := newWorld(t, 12, 4, 24, Options{})
	stall := func(machines []*machine, d time.Duration) {
		for _, m := range machines {
			m.stalledAt = w.now
		}
		w.run(d)
		for _, m := range machines {
			m.stalledAt = 0
		}
	}
	stall(w.machines[:8], time.Second)
	w.run(time.Second)
	epochs := w.epochs()
	for i := range 12 {
		stall(w.machines[i%3*4:][:4], time.Second)
	}
	w.want(w.epochs() == epochs, "%d epochs while all disks took turns to stall", w.epochs()-epochs)
	dead := w.machines[0]
	dead.stalledAt = w.now
	for range 7 {
		stall(w.machines[4:], time.Second)
	}
	w.want(w.places(dead) == 0, "a dead disk is still in %d chains", w.places(dead))
}

func TestRackFlap(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	w := newWorld(t, 120, 4, 600, Options{StandInGrace: 25 * time.Second})
	rack := w.rack("rack1")
	for i, away := range []int{2, 20, 3, 2, 5} {
		w.changes = nil
		w.isolate(rack...)
		w.run(time.Duration(away) * time.Second)
		w.want(len(w.changes) <= 25, "%d changes for one rack failure", len(w.changes))
		if i == 0 {
			spread := w.spreads()
			t.Logf("%d changes; while the rack is away: %+v", len(w.changes), spread)
			w.want(spread.heads <= 4 && spread.tails <= 4 && spread.members <= 6 && spread.sharedRacks == 0, "while the rack is away: %+v", spread)
		}
		for _, m := range rack {
			if m.isolated = false; i%2 == 1 {
				w.start(m)
			}
		}
		t.Logf("whole %v after return %d", w.awaitWhole(30*time.Second), i+1)
	}
	t.Logf("longest wait %v", w.longest)
	w.want(w.snapshots == 0 && w.longest < 500*ms, "%d snapshots, longest wait %v", w.snapshots, w.longest)

	w.isolate(rack...)
	w.run(time.Second)
	w.await(2*time.Minute, "the rebuild ends", func() bool {
		for _, n := range w.planner.ring {
			w.want(n.load.copying <= 2, "%s takes %d copies at once", n.Node, n.load.copying)
		}
		return !slices.ContainsFunc(w.planner.shards, func(s *shard) bool { return !s.record.Config.Whole(3) })
	})
	w.rest(time.Minute)
	t.Logf("rebuilt with %d snapshots: %+v", w.snapshots, w.spreads())
	w.wantEven()
}

func TestTwoProcessesWithOneName(t *testing.T) {
	for _, copied := range []bool{false, true} {
		w := newWorld(t, 5, 5, 4, Options{})
		original := w.machines[0]
		twin := original.Registration
		if twin.Run, twin.Runs = 1000, []cluster.RunID{1000}; copied {
			twin.Runs, twin.Address = append(twin.Runs, original.Run), "elsewhere:1"
		}
		holder, swaps := original.Run, 0
		for i := range 500 {
			if i == 250 {
				w.elect()
			}
			if w.planner.Heartbeat(w.now, twin.Peer, cluster.Health{}) != nil {
				_ = w.planner.Register(w.now, twin) // A refused twin just tries again.
			}
			if w.step(); w.planner.nodes[twin.Node].Run != holder {
				holder, swaps = w.planner.nodes[twin.Node].Run, swaps+1
			}
		}
		w.want(swaps == 0, "copied folder %v: the name changed hands %d times", copied, swaps)
	}
}

func TestARepairWaitsOnlyUntilAllHaveAnswered(t *testing.T) {
	w := newWorld(t, 5, 5, 16, Options{})
	victim, epoch := w.chain(0)[1], w.config(0).Epoch
	w.kill(victim)
	w.await(time.Second, "the failure is declared", func() bool { return w.planner.nodes[victim.Node].is(detect.Failed) })
	w.now += ms
	for _, m := range w.machines {
		if m != victim {
			w.want(w.planner.Heartbeat(w.now, m.Peer, w.health(m)) == nil, "%s was refused", m.Node)
		}
	}
	w.step()
	w.want(w.config(0).Epoch > epoch, "the chain is still %v", w.config(0).Members)
}

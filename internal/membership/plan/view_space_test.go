package plan

import (
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// shardSize is what every copy takes in these tests, and diskMargin the room below which a disk is low.
const shardSize, diskMargin = 100, 150

// disks gives each machine room for so many bytes of copies. One that is not listed has plenty.
type disks map[*machine]int64

func (d disks) report(w *world) {
	for _, m := range w.machines {
		capacity, listed := d[m]
		if !listed {
			capacity = 1000 * shardSize
		}
		disk := cluster.Disk{Size: 1 << 20, Room: capacity, Margin: diskMargin, Shards: map[cluster.ShardID]int64{}}
		for id, r := range m.copies {
			if r.prefix > 0 {
				disk.Shards[id], disk.Room = shardSize, disk.Room-shardSize
			}
		}
		disk.Claimable = max(disk.Room, 0)
		disk.Balance(disk.Room, cluster.DiskOK)
		if m.informed() {
			w.planner.ReportDisk(w.now, m.Peer, disk)
		}
	}
}

// run also checks that the planner has come to rest by the end.
func (d disks) run(w *world, length time.Duration, each func()) {
	w.t.Helper()
	var version cluster.MapVersion
	for end := w.now + length; w.now < end; w.step() {
		if d.report(w); end-w.now > length/4 {
			version = w.state.Version()
		}
		each()
	}
	if w.state.Version() != version {
		w.t.Fatal("the planner is still making changes")
	}
}

func (w *world) chainsOf(m *machine) int { return w.planner.nodes[m.Node].load.members }

func (w *world) expectWhole() {
	w.t.Helper()
	for id := range w.committed {
		if e := w.planner.Status.Explain(cluster.ShardID(id)); !e.Whole {
			w.t.Fatalf("shard %d: %s", id, e.Problem)
		}
	}
}

func TestAFullMemberIsReplacedAtOnceWhenASpareHasRoom(t *testing.T) {
	w := newWorld(t, 4, 4, 8, Options{})
	victim, start := w.machines[0], w.now
	disks{victim: 0}.run(w, 20*time.Second, func() {
		if w.now-start > 200*ms && w.chainsOf(victim) > 0 {
			t.Fatalf("after %v the full node is still in %d chains", w.now-start, w.chainsOf(victim))
		}
	})
	if w.expectWhole(); len(victim.copies) > 0 {
		t.Errorf("the full node keeps %d copies", len(victim.copies))
	}
	disks{}.run(w, 20*time.Second, func() {})
	if w.expectWhole(); w.chainsOf(victim) != 6 {
		t.Errorf("with room again, the node is in %d chains", w.chainsOf(victim))
	}
}

func TestAFullClusterKeepsItsCopiesAndMovesToANewNode(t *testing.T) {
	w := newWorld(t, 3, 3, 12, Options{})
	full := disks{w.machines[0]: 12 * shardSize, w.machines[1]: 12*shardSize + 10, w.machines[2]: 12*shardSize + 10}
	allCopies := func() {
		for id := range w.committed {
			if c := w.config(cluster.ShardID(id)); len(c.FullMembers()) < 3 {
				t.Fatalf("shard %d has only %v", id, c.Members)
			}
		}
	}
	full.run(w, 5*time.Second, allCopies)
	if len(w.changes) > 0 {
		t.Fatalf("%d changes were made with nowhere to go", len(w.changes))
	}
	full[w.add("rack3")] = 12 * shardSize
	full.run(w, 20*time.Second, allCopies)
	w.expectWhole()
	for _, m := range w.machines {
		if w.chainsOf(m) != 9 {
			t.Errorf("%s is in %d chains", m.Node, w.chainsOf(m))
		}
	}
}

func TestASmallNodeGetsOnlyWhatLeavesItRoom(t *testing.T) {
	w := newWorld(t, 3, 3, 12, Options{})
	small := w.add("rack3")
	d := disks{small: 4*shardSize + diskMargin}
	// A real node describes its disk in the message with which it registers.
	if w.planner.Register(w.now, small.Registration) == nil {
		small.registered = true
	}
	d.run(w, 20*time.Second, func() {})
	if w.expectWhole(); w.chainsOf(small) != 4 {
		t.Errorf("a node with room for 4 copies is in %d chains", w.chainsOf(small))
	}
}

func TestAShardIsNotMovedToANodeThatCouldNotMergeIt(t *testing.T) {
	w := newWorld(t, 3, 3, 12, Options{})
	small := w.add("rack3")
	if w.planner.Register(w.now, small.Registration) == nil {
		small.registered = true
	}
	disks{small: shardSize + diskMargin}.run(w, 20*time.Second, func() {
		disk := w.planner.nodes[small.Node].disk
		disk.MergeLimit = 10 * shardSize
		w.planner.ReportDisk(w.now, small.Peer, disk)
		if w.chainsOf(small) > 0 {
			t.Fatal("a node was given a copy whose merge would leave it low on room")
		}
	})
	w.expectWhole()
}

func TestRepairsAvoidAFullNode(t *testing.T) {
	w := newWorld(t, 5, 5, 10, Options{StandInGrace: time.Second})
	d := disks{w.machines[0]: 0}
	d.run(w, 20*time.Second, func() {})
	w.kill(w.machines[1])
	d.run(w, 20*time.Second, func() {
		if w.chainsOf(w.machines[0]) > 0 {
			t.Fatal("the full node was given a place")
		}
	})
	w.expectWhole()
}

func TestNobodyIsToldToGiveUpTheDataOfAFullDisk(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	keeper, others := w.machines[0], w.machines[1:]
	disks{keeper: 0}.run(w, time.Second, func() {})
	w.kill(w.machines...)
	for _, m := range others {
		m.wipe()
		w.start(m)
	}
	expect := func(when string) {
		t.Helper()
		if e := w.planner.Status.Explain(0); !strings.Contains(e.Problem, "the disk of n0000 is full") || strings.Contains(e.Problem, "loss") {
			t.Errorf("%s, the explanation is %q", when, e.Problem)
		}
	}
	w.run(5 * time.Second)
	expect("while the node is down")
	w.start(keeper)
	keeper.stalledAt = w.now - time.Second
	w.run(5 * time.Second)
	expect("while its log waits for space")
}

// The copy would fit, but its claim would fill the disk. The node would then leave the chain, get its room back, and join again.
func TestADrainWaitsForANodeWithRoomForTheCopyAndItsMerge(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	small := w.add("rack3")
	if w.planner.Register(w.now, small.Registration) == nil {
		small.registered = true
	}
	run := func(room int64, each func()) {
		disks{small: room}.run(w, 20*time.Second, func() {
			disk := w.planner.nodes[small.Node].disk
			disk.MergeLimit = 10 * shardSize
			w.planner.ReportDisk(w.now, small.Peer, disk)
			each()
		})
	}
	run(shardSize*3/2, func() {})
	w.commit(w.planner.Commands.Drain(w.machines[0].Node))
	run(shardSize*3/2, func() {
		if w.chainsOf(small) > 0 {
			t.Fatal("a drain gave a node a copy that fills its disk")
		}
	})
	run(shardSize*5/2, func() {})
	if w.expectWhole(); w.chainsOf(small) != 1 || w.chainsOf(w.machines[0]) > 0 {
		t.Errorf("with room for both, the chain is %v", w.config(0).Members)
	}
}

func TestOnlyANodeThatNobodyCouldRelieveIsIrreplaceable(t *testing.T) {
	w := newWorld(t, 3, 3, 4, Options{})
	low := w.machines[0]
	d := disks{low: 4*shardSize + diskMargin/2}
	expect := func(want bool, when string) {
		t.Helper()
		if d.report(w); w.planner.Status.Irreplaceable(low.Node) != want {
			t.Errorf("%s, the node is irreplaceable: %v", when, !want)
		}
	}
	expect(true, "with no spare")
	spare := w.add("rack3")
	d[spare] = 0
	if w.planner.Register(w.now, spare.Registration) == nil {
		spare.registered = true
	}
	d.run(w, 4*time.Second, func() {})
	expect(true, "with a spare that is full")
	delete(d, spare)
	expect(false, "with a spare that has room")
}

// reportClaims tells of a disk on which each of m's chains takes so many bytes from the moment that m joins it.
func (w *world) reportClaims(m *machine, diskSize, capacity, size int64) {
	disk := cluster.Disk{Size: diskSize, Margin: diskMargin, Shards: map[cluster.ShardID]int64{}}
	for _, s := range w.planner.shards {
		if s.record.Config.Index(m.Peer) >= 0 {
			disk.Shards[s.id], capacity = size, capacity-size
		}
	}
	disk.Claimable = max(capacity, 0)
	disk.Balance(capacity, cluster.DiskOK)
	w.planner.ReportDisk(w.now, m.Peer, disk)
}

func TestWrongEstimatesEnd(t *testing.T) {
	var diskSize int64
	start := func(t *testing.T) (run func(capacity, size int64) (chains int)) {
		diskSize = 1 << 20
		w := newWorld(t, 3, 3, 2, Options{})
		small := w.add("rack3")
		small.registered = w.planner.Register(w.now, small.Registration) == nil
		return func(capacity, size int64) int {
			disks{}.run(w, 40*time.Second, func() { w.reportClaims(small, diskSize, capacity, size) })
			w.expectWhole()
			return w.chainsOf(small)
		}
	}
	t.Run("a copy that fits is not given up for earlier misses", func(t *testing.T) {
		run := start(t)
		if run(shardSize+diskMargin+10, 3*shardSize) > 0 {
			t.Fatal("a node keeps a copy that fills its disk")
		}
		if run(3*shardSize+20, shardSize*3/2) != 1 {
			t.Error("with room for it, the node does not get its share")
		}
	})
	t.Run("a larger disk is not judged by the misses of the old one", func(t *testing.T) {
		run := start(t)
		if run(10*shardSize, 11*shardSize) > 0 {
			t.Fatal("a node keeps a copy that fills its disk")
		}
		// Another program has filled the old disk, and keeps what it took.
		diskSize += 9 * shardSize
		if run(9*shardSize, shardSize) != 1 {
			t.Error("with room for it, the node does not get its share")
		}
	})
	t.Run("however wrong they are", func(t *testing.T) {
		if start(t)(10*shardSize, 11*shardSize) > 0 {
			t.Error("a node keeps a copy that fills its disk")
		}
	})
}

func TestAJoinerThatWaitsForSpaceDoesNotStopItsChain(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{StandInGrace: time.Second})
	w.copyTime = time.Hour
	w.kill(w.machines[0])
	joiner := w.add("rack3")
	w.run(5 * time.Second)
	w.want(w.chainsOf(joiner) == 1, "the chain is %v", w.config(0).Members)
	joiner.stalledAt = w.now
	w.run(5 * time.Second)
	w.want(w.chainsOf(joiner) == 1, "a mere stall has shortened the chain")
	w.planner.ReportDisk(w.now, joiner.Peer, cluster.Disk{Size: 1 << 20, State: cluster.DiskExhausted})
	w.await(time.Second, "writes resume", func() bool { return w.commitAt[0] == w.now })
}

func TestAJoinerWithAnExhaustedDiskStaysOutUntilItHasSpace(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{StandInGrace: time.Second})
	w.copyTime = time.Hour
	w.kill(w.machines[0])
	joiner := w.add("rack3")
	w.run(5 * time.Second)
	epochs := w.epochs()
	w.planner.ReportDisk(w.now, joiner.Peer, cluster.Disk{Size: 1 << 20, State: cluster.DiskExhausted})
	w.run(time.Minute)
	w.want(w.chainsOf(joiner) == 0 && w.epochs() == epochs+1, "after %d epochs the chain is %v", w.epochs()-epochs, w.config(0).Members)
	w.planner.ReportDisk(w.now, joiner.Peer, cluster.Disk{Size: 1 << 20, Room: 1 << 19, Claimable: 1 << 19})
	w.await(time.Second, "its return", func() bool { return w.chainsOf(joiner) == 1 })
}

func TestAFullJoinerWithNoRoomForItsCopyStaysOutUntilThatFits(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{StandInGrace: time.Second})
	w.copyTime = time.Hour
	w.kill(w.machines[0])
	joiner := w.add("rack3")
	w.run(5 * time.Second)
	shardTakes := func(size int64) {
		for _, m := range w.machines[1:3] {
			w.planner.ReportDisk(w.now, m.Peer, cluster.Disk{Size: 1 << 20, Room: 1 << 19, Claimable: 1 << 19, Shards: map[cluster.ShardID]int64{0: size}})
		}
	}
	shardTakes(2000)
	epochs, disk := w.epochs(), cluster.Disk{Size: 1 << 20, State: cluster.DiskLow, Room: 100, Claimable: 1000, Refused: []cluster.ShardID{0}}
	w.planner.ReportDisk(w.now, joiner.Peer, disk)
	w.run(time.Minute)
	w.want(w.epochs() == epochs, "a joiner that still logs new writes has left")
	disk.State, disk.Room = cluster.DiskFull, 0
	w.planner.ReportDisk(w.now, joiner.Peer, disk)
	w.run(time.Minute)
	w.want(w.chainsOf(joiner) == 0 && w.epochs() == epochs+1, "after %d epochs the chain is %v", w.epochs()-epochs, w.config(0).Members)
	shardTakes(500)
	w.await(5*time.Second, "its return", func() bool { return w.chainsOf(joiner) == 1 })
}

package replica

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
)

const (
	replayedShards = 24
	replayedValue  = 300_000
)

// fullTables is a store that has no room for entries while full is set.
type fullTables struct {
	Store
	full *atomic.Bool
}

func (s fullTables) Apply(e cluster.Entry) bool {
	return (len(e.Payload) < replayedValue || !s.full.Load()) && s.Store.Apply(e)
}

func (n *testNode) leadAlone(shard cluster.ShardID, epoch cluster.Epoch) {
	c := &cluster.Config{Shard: shard, Epoch: epoch, Members: []cluster.Member{n.as(cluster.Full)}, Open: true}
	n.Configure(cluster.Settings{Shards: replayedShards, IDWindow: time.Hour}, release.Highest, []*cluster.Config{c})
}

// restartWithLargeEntries returns a node each of whose shards has a large entry in the log only. None is configured.
func restartWithLargeEntries(r *rig) *testNode {
	n := r.start("a")
	m := &manyChains{testClient: n.connect(), shards: replayedShards}
	for shard := range cluster.ShardID(replayedShards) {
		n.leadAlone(shard, 1)
		r.until("the head leads", func() bool { return n.CheckHead(shard) == nil })
		m.expect(m.put(shard, replayedValue), wire.Applied)
	}
	n.stop()
	r.floor = replayedValue
	return r.start("a")
}

// replayInVain starts a shard's replay, which gets no further than its large entry while full is set.
func (n *testNode) replayInVain(shard cluster.ShardID, full *atomic.Bool) {
	n.insideShard(shard, func(r *replica) { r.store = fullTables{r.store, full} })
	n.leadAlone(shard, 2)
	n.rig.until("the replay has begun", func() (begun bool) {
		n.insideShard(shard, func(r *replica) { begun = r.chain.Replaying() })
		return begun
	})
}

func (n *testNode) awaitReplay(shard cluster.ShardID) {
	n.rig.until("the replay is over", func() bool {
		n.Tick()
		return n.CheckHead(shard) == nil
	})
}

func TestReplicasReadBackNoMoreThanTheNodeHasRoomFor(t *testing.T) {
	var full atomic.Bool
	full.Store(true)
	n := restartWithLargeEntries(newRig(t))
	var reads atomic.Int64
	n.beforeLogRead.Store(new(func() { reads.Add(1) }))
	for shard := range cluster.ShardID(replayedShards) {
		n.replayInVain(shard, &full)
	}
	n.rig.until("the entries count in the ledger", func() bool { return n.Ledger.Replication.Reserved() >= 2*replayedValue })
	if time.Sleep(grace); reads.Load() > placesOnShelf {
		t.Fatalf("%d of %d replicas have read entries that none can apply", reads.Load(), replayedShards)
	}
	full.Store(false)
	for shard := range cluster.ShardID(replayedShards) {
		n.awaitReplay(shard)
	}
	n.awaitEmptyLedger()
}

func TestReplaysThatCannotGoOnHoldUpNoOther(t *testing.T) {
	const last = replayedShards - 1
	var full atomic.Bool
	full.Store(true)
	n := restartWithLargeEntries(newRig(t))
	for shard := range cluster.ShardID(last) {
		n.replayInVain(shard, &full)
	}
	n.leadAlone(last, 2)
	n.awaitReplay(last)
}

func TestAReplicaThatWaitsForItsTurnToReadIsNotStuck(t *testing.T) {
	n := restartWithLargeEntries(newRig(t))
	others := &n.shelves.members
	others.add(placesOnShelf * others.place)
	n.replayInVain(0, new(atomic.Bool))
	for range 2 * stuckAfter {
		n.Tick()
		n.inside(func(*replica) {})
	}
	for _, stuck := range n.Stuck() {
		if stuck.Shard == 0 {
			t.Fatalf("it is reported as stuck for %v", stuck.For)
		}
	}
	others.add(-placesOnShelf * others.place)
	n.awaitReplay(0)
}

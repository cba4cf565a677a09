package replica

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/replication/bulk"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/replication/wal"
)

func TestNoEntryGoesToACrowdedLog(t *testing.T) {
	r := newRig(t)
	a, b := r.start("a"), r.start("b")
	r.open(1, a.as(cluster.Full), b.as(cluster.Full))
	c := a.connect()
	c.expectCount(c.call(increment("first")), 1, false)
	logged := func(n *testNode) (spans []cluster.Span) {
		n.inside(func(r *replica) { _, spans = r.log.Held() })
		return spans
	}
	before := logged(a)

	a.logCrowded.Store(true)
	b.logCrowded.Store(true)
	second := c.call(increment("second"))
	if logged(a); logged(a)[0] != before[0] {
		t.Fatal("the head has logged an entry")
	}
	a.logCrowded.Store(false)
	a.Tick()
	r.until("the head has logged it", func() bool { return logged(a)[0] != before[0] })
	third := c.call(put("third", "key", 1<<20))
	r.until("the tail has turned both away", func() (both bool) {
		b.inside(func(r *replica) { both = r.follower.turnedAway >= 1<<20 })
		return both
	})
	if logged(b)[0] != before[0] || c.reply(second) != nil {
		t.Fatal("the tail has logged an entry")
	}

	b.logCrowded.Store(false)
	b.Tick()
	c.expectCount(second, 2, false)
	c.expect(third, wire.Applied)
}

// crowdingCopier gives a joiner the log of source, and crowds the joiner's own while the first batch is on its way.
type crowdingCopier struct {
	Copier
	source *testNode
	crowd  func()
}

func (c crowdingCopier) Entries(ctx context.Context, from cluster.Peer, shard cluster.ShardID, span cluster.Span) (bulk.Batch, error) {
	if from != c.source.Self {
		return c.Copier.Entries(ctx, from, shard, span)
	}
	defer c.crowd()
	return c.source.Copier.Entries(ctx, from, shard, span)
}

func TestFetchedEntriesWaitForALogThatHasBecomeCrowded(t *testing.T) {
	r := newRig(t)
	a, b := r.start("a"), r.start("b")
	b.Copier = crowdingCopier{b.Copier, a, sync.OnceFunc(func() { b.logCrowded.Store(true) })}
	var refusals atomic.Int64
	b.LogCrowded = func() bool { return b.logCrowded.Load() && refusals.Add(1) > 0 }
	r.open(1, a.as(cluster.Full))
	c := a.connect()
	c.expectCount(c.call(increment("first")), 1, false)
	r.open(2, a.as(cluster.Full), b.as(cluster.Joiner))
	r.until("the batch has waited for a while", func() bool {
		var held []cluster.Span
		if b.inside(func(r *replica) { _, held = r.log.Held() }); len(held) > 0 && held[0].First == 1 {
			t.Fatal("the batch has gone to a crowded log")
		}
		return refusals.Load() > 10
	})
	b.logCrowded.Store(false)
	r.until("the joiner has caught up", func() bool { return b.report.Load().CaughtUp })
}

func TestTheWindowsFitTheLogAtAnyMemory(t *testing.T) {
	for _, replicas := range []int{1, 128, 600, 2000} {
		s := &Set{Options: Options{Ledger: ledger.New(1 << 35), Sizes: UsualSizes}}
		if s.open.Store(int64(replicas)); s.window()*replicas > wal.CrowdedAt {
			t.Errorf("%d replicas have %d bytes each", replicas, s.window())
		}
	}
}

// stalledLog holds up the writes of a node's log while its gate is locked.
func stalledLog(gate *sync.RWMutex) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, ".log") {
			gate.RLock()
			defer gate.RUnlock()
		}
		return nil
	}))
}

func TestAFollowerThatFallsBehindTakesNoMoreThanItHasRoomFor(t *testing.T) {
	const shards, value = 24, 1 << 20
	var gate sync.RWMutex
	r := newRig(t)
	r.floor = 1 << 30
	a := r.start("a")
	r.floor, r.disk = value, stalledLog(&gate)
	b := r.start("b")
	for shard := range cluster.ShardID(shards) {
		c := []*cluster.Config{{Shard: shard, Epoch: 1, Members: []cluster.Member{a.as(cluster.Full), b.as(cluster.Full)}, Open: true}}
		b.Configure(cluster.Settings{Shards: shards, IDWindow: time.Hour}, release.Highest, c)
		a.Configure(cluster.Settings{Shards: shards, IDWindow: time.Hour}, release.Highest, c)
		r.until("the head leads", func() bool { return a.CheckHead(shard) == nil })
	}
	m := &manyChains{testClient: a.connect(), shards: shards}

	gate.Lock()
	release := sync.OnceFunc(gate.Unlock)
	defer release()
	var tags []wire.Tag
	for shard := range cluster.ShardID(shards) {
		tags = append(tags, m.put(shard, value))
		r.until("the follower has dealt with the entry", func() (dealt bool) {
			b.insideShard(shard, func(r *replica) { dealt = r.follower.turnedAway > 0 || r.leases.entries.Held() > 0 })
			return dealt
		})
	}
	if held := b.Ledger.Replication.Reserved(); held > (leastInBacklog+1)*value {
		t.Fatalf("the follower holds %d of the %d entries", held/value, shards)
	}

	release()
	for _, tag := range tags {
		r.until("the write is answered", func() bool {
			a.Tick()
			b.Tick()
			return m.reply(tag) != nil
		})
		m.expect(tag, wire.Applied)
	}
	b.awaitEmptyLedger()
	if left := b.backlog.Load(); left != 0 {
		t.Fatalf("%d bytes are left in the backlog", left)
	}
}

func TestAFullBacklogHoldsUpNoSmallWriteAndNoFailover(t *testing.T) {
	r := newRig(t)
	r.floor = minShare
	a, b := r.start("a"), r.start("b")
	members := []cluster.Member{a.as(cluster.Full), b.as(cluster.Full)}
	r.open(1, members...)
	b.backlog.Add(int64(b.backlogLimit()))
	c := a.connect()
	c.expectCount(c.call(increment("small")), 1, false)
	c.call(put("large", "key", 1<<20))
	r.until("the large write is turned away", func() (turned bool) {
		b.inside(func(r *replica) { turned = r.follower.turnedAway > 0 })
		return turned
	})
	for _, n := range []*testNode{b, a} {
		n.configure(&cluster.Config{Epoch: 2, Members: members})
	}
	r.until("the next epoch can open", func() bool {
		b.Tick()
		return b.report.Load().WantOpen
	})
}

func TestRoomInTheBacklogGoesToTheEntryThatWasTurnedAwayFirst(t *testing.T) {
	const entry = 1 << 20
	s := &Set{Options: Options{Ledger: ledger.New(entry), Sizes: UsualSizes}}
	s.open.Store(100)
	follower := func() *replica {
		r := &replica{set: s}
		r.chain = new(chain.Replica)
		r.config.Store(&cluster.Config{Open: true})
		return r
	}
	takes := func(r *replica, size int) bool {
		m := &chain.Message{Payloads: [][]byte{make([]byte, size)}}
		r.follower.turnedAway = 0
		r.follower.keepToRoom(r, cluster.Peer{}, m)
		return len(m.Payloads) == 1
	}
	first, second, late := follower(), follower(), follower()
	s.backlog.Store(int64(s.backlogLimit()))
	if takes(first, entry) || takes(second, entry) {
		t.Fatal("a full backlog took an entry")
	}

	s.backlog.Add(-1)
	if takes(late, entry) || takes(second, entry) {
		t.Fatal("a later entry took the room")
	}
	if !takes(follower(), 100) || !takes(first, entry) {
		t.Fatal("a small entry, or the first, was turned away")
	}
	// The second never comes again.
	if takes(late, entry) {
		t.Fatal("no room is left for the second entry")
	}
	if late.now += placeLapses + 1; !takes(late, entry) {
		t.Fatal("room is left for good")
	}
}

package replica

import (
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/replication/front"
)

// largeValue can be reserved only by an overdraft, on a node whose floor is minShare.
const largeValue = 2 * minShare

// manyChains is a node that leads several shards. Those that are stalled have a second member that hears nothing.
type manyChains struct {
	*testClient
	shards int
}

func newManyChains(t *testing.T, stalled ...bool) *manyChains {
	r := newRig(t)
	r.floor = minShare
	a, b := r.start("a"), r.start("b")
	settings := cluster.Settings{Shards: len(stalled), IDWindow: time.Hour}
	for shard, stalls := range stalled {
		c := &cluster.Config{Shard: cluster.ShardID(shard), Epoch: 1, Members: []cluster.Member{a.as(cluster.Full)}, Open: true}
		if stalls {
			c.Members = append(c.Members, b.as(cluster.Full))
			b.Configure(settings, release.Highest, []*cluster.Config{c})
		}
		a.Configure(settings, release.Highest, []*cluster.Config{c})
		r.until("the head leads", func() bool { return a.CheckHead(c.Shard) == nil })
	}
	r.cut.Store(true)
	return &manyChains{testClient: a.connect(), shards: len(stalled)}
}

// put sends a frame as a connection of its own would, and returns its call's tag. It returns once the frame is admitted or waits.
func (m *manyChains) put(shard cluster.ShardID, size int) wire.Tag {
	return m.commit(shard, wire.Op{Code: wire.OpPut, Key: []byte("key"), Value: make([]byte, size)})
}

func (m *manyChains) commit(shard cluster.ShardID, op wire.Op) wire.Tag {
	partition := "p"
	for cluster.ShardOf(partition, m.shards) != shard {
		partition += "p"
	}
	m.tag++
	request := wire.Request{Kind: wire.KindCommit, Partition: []byte(partition), Name: fmt.Append(nil, m.tag), Ops: op.Append(nil)}
	body := wire.AppendCall(nil, m.tag, time.Hour, request.Append(nil))
	c := m.node.Front.Connect(m.sender, transport.Caller{}, m.hangUp)
	c.Heard(time.Now())
	wait := c.Admit(len(body), body)
	if wait == nil {
		c.Frame(shard, body, nil)
		return m.tag
	}
	go func() {
		if wait(m.node.rig.Context()) == nil {
			c.Frame(shard, body, nil)
		}
	}()
	return m.tag
}

// outwait has a head with an entry under way run out of patience, so that no test depends on how long it takes.
func (m *manyChains) outwait(shard cluster.ShardID) {
	m.node.rig.until("the head is stuck", func() (stuck bool) {
		m.node.insideShard(shard, func(r *replica) {
			r.leases.watchProgress(r)
			r.leases.movedAt -= front.MaxQueueDelay
			r.leases.watchProgress(r)
			stuck = r.leases.stuck.Load()
		})
		return stuck
	})
}

func (m *manyChains) awaitMoving(shard cluster.ShardID) {
	m.node.rig.until("the head moves again", func() (moved bool) {
		m.node.insideShard(shard, func(r *replica) {
			r.leases.watchProgress(r)
			moved = !r.leases.stuck.Load()
		})
		return moved
	})
}

func (m *manyChains) awaitUnderWay(shard cluster.ShardID) {
	m.node.rig.until("the write is under way", func() bool { return m.node.all()[shard].unapplied.Load() >= largeValue })
}

func (m *manyChains) heal() {
	r := m.node.rig
	r.cut.Store(false)
	m.node.LinkReset(r.node("b").Self)
	r.node("b").LinkReset(m.node.Self)
}

func (n *testNode) awaitEmptyLedger() {
	n.rig.Helper()
	n.rig.until("the ledger is empty", func() bool {
		n.Tick()
		return n.Ledger.Reserved() == 0
	})
}

func TestLargeWritesWaitForMemoryAndSmallOnesPass(t *testing.T) {
	m := newManyChains(t, true, false, false)
	first := m.put(0, largeValue)
	m.awaitUnderWay(0)
	second, third := m.put(1, largeValue), m.put(2, largeValue)
	m.expect(m.put(1, 10), wire.Applied)
	if m.reply(second) != nil || m.reply(third) != nil {
		t.Fatal("a large write was answered while another had the memory")
	}
	m.heal()
	for _, tag := range []wire.Tag{first, second, third} {
		m.expect(tag, wire.Applied)
	}
	m.node.awaitEmptyLedger()
	m.node.rig.node("b").awaitEmptyLedger()
}

func TestAChainThatCannotCommitKeepsNoOtherOut(t *testing.T) {
	m := newManyChains(t, true, false)
	stalled := m.put(0, largeValue)
	healthy := m.put(1, largeValue)
	m.outwait(0)
	m.expect(healthy, wire.Applied)
	m.expect(m.put(0, largeValue), wire.Retryable)
	m.expect(m.put(1, largeValue), wire.Applied)
	if held := m.node.Ledger.LargeWrites.Reserved(); held < front.CopiesOfWrite*largeValue {
		t.Fatalf("the stuck write counts for only %d bytes", held)
	}
	m.heal()
	m.expect(stalled, wire.Applied)
	m.awaitMoving(0)
	m.expect(m.put(0, largeValue), wire.Applied)
	m.node.awaitEmptyLedger()
}

func TestAChainThatIsStuckTakesNoLargeWrite(t *testing.T) {
	m := newManyChains(t, true)
	small := m.put(0, 10)
	m.outwait(0)
	m.expect(m.put(0, largeValue), wire.Retryable)
	m.heal()
	m.expect(small, wire.Applied)
	m.awaitMoving(0)
	m.expect(m.put(0, largeValue), wire.Applied)
}

func TestAReadWaitsForMemoryAndAnEraseGivesAllBack(t *testing.T) {
	r := newRig(t)
	r.floor = minShare
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	c := a.connect()
	c.expect(c.call(put("id", "key", largeValue)), wire.Applied)
	waits := func() (wire.Tag, *ledger.Lease) {
		a.awaitEmptyLedger()
		other, before := a.Ledger.Reads.Lease(), a.Ledger.Reads.Shortages()
		other.Reserve(100 * minShare)
		tag := c.call(get("key"))
		r.until("the read waits", func() bool { return a.Ledger.Reads.Shortages() >= before+2 })
		c.expect(c.call(get("none")), wire.Applied)
		return tag, &other
	}
	tag, other := waits()
	other.Release()
	c.expect(tag, wire.Applied)

	tag, other = waits()
	a.drop(2)
	c.expect(tag, wire.Retryable)
	other.Release()
	a.awaitEmptyLedger()
}

func TestAMoveGivesItsMemoryBackWhileOtherEntriesAreUnderWay(t *testing.T) {
	r := newRig(t)
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	c := a.connect()
	c.expect(c.call(put("value", "from", largeValue)), wire.Applied)
	step, head := a.stepByHand(), a.all()[0]
	move := c.call(commit("move", wire.Op{Code: wire.OpMove, Key: []byte("from"), Value: []byte("to")}))
	stepUntil(r, step, func() bool { return head.leases.moved.Held() > 0 })
	moved := head.leases.moves.At(0).seq
	for n := 0; head.chain.Progress().Applied < moved; n++ {
		// The step that applies the move proposes one of these.
		c.call(put(fmt.Sprint(n), "other", largeValue))
		step(stepBudget)
		time.Sleep(time.Millisecond)
	}
	if c.expect(move, wire.Applied); head.leases.moved.Held() > 0 {
		t.Fatalf("the move still holds %d bytes", head.leases.moved.Held())
	}
}

func TestChainsThatAreOnlySlowGetNoFurtherLargeWrites(t *testing.T) {
	m := newManyChains(t, true, true, false)
	slow := m.put(0, largeValue)
	m.outwait(0)
	m.heal()
	m.expect(slow, wire.Applied)
	m.awaitMoving(0)
	m.node.awaitEmptyLedger()
	if m.node.slowUntil.Load() == 0 {
		t.Fatal("a stuck head has gone on, and the chains do not count as slow")
	}
	m.node.slowUntil.Add(int64(time.Hour))

	m.node.rig.cut.Store(true)
	m.put(1, largeValue)
	// A head that is stuck before it has taken the write rightly refuses it.
	m.awaitUnderWay(1)
	next := m.put(2, largeValue)
	m.node.rig.until("it waits", m.node.Ledger.LargeWrites.Awaited)
	if m.outwait(1); !m.node.Ledger.LargeWrites.Awaited() {
		t.Fatal("another large write was let in")
	}
	// But a chain that has stopped keeps the others out only for so long.
	m.node.insideShard(1, func(r *replica) {
		r.leases.movedAt -= slowPatience
		r.leases.watchProgress(r)
	})
	m.expect(next, wire.Applied)
}

// crowdedTables has no room for a large entry, as while flushes wait for a slow disk.
type crowdedTables struct{ Store }

func (s crowdedTables) Apply(e cluster.Entry) bool {
	return len(e.Payload) < wire.Large && s.Store.Apply(e)
}

func TestASmallWritePassesALargeOneThatWaitsForTheTables(t *testing.T) {
	r := newRig(t)
	r.floor = minShare
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	c := a.connect()
	c.expect(c.call(increment("first")), wire.Applied)
	a.inside(func(r *replica) { r.store = crowdedTables{r.store} })
	c.expect(c.call(put("large", "key", largeValue)), wire.Applied)
	small := c.call(increment("small"))
	r.until("the small write is answered", func() bool {
		a.Tick()
		return c.reply(small) != nil
	})
	var broken error
	if status, _ := wire.Peek(c.reply(small)); status != wire.Applied {
		broken = fmt.Errorf("its status is %v", status)
	}
	r.must(broken)
}

func TestSmallWritesPassOneLargeEntryAtEveryMemberAndLargeOnesDoNot(t *testing.T) {
	r := newRig(t)
	r.floor = minShare
	a, b := r.start("a"), r.start("b")
	r.open(1, a.as(cluster.Full), b.as(cluster.Full))
	c := a.connect()
	c.expect(c.call(increment("first")), wire.Applied)
	for _, n := range []*testNode{a, b} {
		n.Tick()
		n.inside(func(r *replica) { r.store = crowdedTables{r.store} })
	}
	c.expect(c.call(put("large", "key", largeValue)), wire.Applied)
	// Other shards have filled the follower's backlog.
	b.backlog.Add(int64(b.backlogLimit()))
	c.expect(c.call(increment("second")), wire.Applied)
	c.call(put("next", "key", wire.Large))
	c.expect(c.call(increment("third")), wire.Applied)
	a.inside(func(r *replica) {
		if _, bytes := r.chain.Uncommitted(); bytes >= largeValue+wire.Large {
			t.Errorf("the head has %d bytes that are not applied", bytes)
		}
	})
}

// A head with nothing under way cannot tell that its chain has stopped.
func TestChainsThatHaveStoppedTogetherDoNotEachKeepALargeWrite(t *testing.T) {
	m := newManyChains(t, true, true, true, false)
	first := m.put(0, largeValue)
	m.outwait(0)
	m.outwait(1)
	m.outwait(2)
	m.expect(m.put(1, largeValue), wire.Retryable)
	m.expect(m.put(2, largeValue), wire.Retryable)
	m.node.insideShard(3, func(r *replica) { r.leases.watchProgress(r) })
	m.expect(m.put(3, largeValue), wire.Applied)
	m.heal()
	m.expect(first, wire.Applied)
	m.awaitMoving(1)
	m.expect(m.put(1, largeValue), wire.Applied)
	m.node.awaitEmptyLedger()
}

func TestChainsThatHaveStoppedTogetherDoNotEachKeepAMovedValue(t *testing.T) {
	m := newManyChains(t, true, true)
	m.heal()
	for shard := range cluster.ShardID(2) {
		m.expect(m.put(shard, 2*largeValue), wire.Applied)
	}
	m.node.awaitEmptyLedger()
	m.node.slowUntil.Store(0)
	m.node.rig.cut.Store(true)
	move := wire.Op{Code: wire.OpMove, Key: []byte("key"), Value: []byte("other")}
	first := m.commit(0, move)
	m.outwait(0)
	m.outwait(1)
	second := m.commit(1, move)
	m.node.rig.until("the second move is answered", func() bool {
		m.node.Tick()
		return m.reply(second) != nil
	})
	m.expect(second, wire.Retryable)
	m.heal()
	m.expect(first, wire.Applied)
	m.awaitMoving(1)
	m.expect(m.commit(1, move), wire.Applied)
	m.node.awaitEmptyLedger()
}

// An empty entry does not show that a chain has stopped for large ones only, as with databases that take no more.
func TestStuckHeadsPassTheOverdraftOnOnlyWhileTheNodeCanBearIt(t *testing.T) {
	m := newManyChains(t, true, false)
	others := m.node.Ledger.LargeWrites.Lease()
	others.Set(mostStuckFloors * minShare)
	m.put(0, largeValue)
	next := m.put(1, largeValue)
	m.node.rig.until("it waits", m.node.Ledger.LargeWrites.Awaited)
	if m.outwait(0); !m.node.Ledger.LargeWrites.Awaited() {
		t.Fatal("another large write was let in")
	}
	m.expect(m.put(1, 10), wire.Applied)
	others.Set(others.Held() - minShare)
	m.outwait(0)
	m.expect(next, wire.Applied)
}

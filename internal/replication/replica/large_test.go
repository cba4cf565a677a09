package replica

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
)

// largeValue is above the least share, and one of them takes all the turns and the whole line.
const largeValue = 2 * minShare

// manyChains is a node that leads several shards. Those that are stalled have a second member that hears nothing.
type manyChains struct {
	*testClient
	shards int
}

func newManyChains(t *testing.T, stalled ...bool) *manyChains {
	return newManyChainsWith(t, minShare, stalled...)
}

func newManyChainsWith(t *testing.T, queueMemory int, stalled ...bool) *manyChains {
	r := newRig(t)
	r.queueMemory = queueMemory
	a, b := r.start("a"), r.start("b")
	settings := cluster.Settings{Shards: len(stalled), IDWindow: time.Hour}
	for shard, stalls := range stalled {
		c := &cluster.Config{Shard: cluster.ShardID(shard), Epoch: 1, Members: []cluster.Member{a.as(cluster.Full)}, Open: true}
		if stalls {
			c.Members = append(c.Members, b.as(cluster.Full))
			b.Configure(settings, []*cluster.Config{c})
		}
		a.Configure(settings, []*cluster.Config{c})
		r.until("the head leads", func() bool { return a.CheckHead(c.Shard) == nil })
	}
	r.cut.Store(true)
	return &manyChains{testClient: a.connect(), shards: len(stalled)}
}

// put sends one frame with a value of each size, and returns the last call's tag.
func (m *manyChains) put(shard cluster.ShardID, sizes ...int) wire.Tag {
	partition := "p"
	for cluster.ShardOf(partition, m.shards) != shard {
		partition += "p"
	}
	var body []byte
	for _, size := range sizes {
		m.tag++
		op := wire.Op{Code: wire.OpPut, Key: []byte("key"), Value: make([]byte, size)}
		request := wire.Request{Kind: wire.KindCommit, Partition: []byte(partition), Name: fmt.Append(nil, m.tag), Ops: op.Append(nil)}
		body = wire.AppendCall(body, m.tag, time.Hour, request.Append(nil))
	}
	body, in := reused(body)
	defer in.Release()
	m.node.submit(shard, frame{client: m.client, body: body, buffer: in, arrived: m.node.now()})
	return m.tag
}

// inside runs task in a step of a replica, and waits for it.
func (m *manyChains) inside(shard cluster.ShardID, task func(*replica)) {
	r, done := m.node.all()[shard], make(chan struct{})
	r.inbox.do(func() {
		defer close(done)
		task(r)
	})
	<-done
}

// outwait has a head with an entry under way run out of patience, so that no test depends on how long it takes.
func (m *manyChains) outwait(shard cluster.ShardID) {
	m.node.rig.until("the head is stuck", func() (stuck bool) {
		m.inside(shard, func(r *replica) {
			r.watchProgress()
			r.turn.movedAt -= largePatience
			r.watchProgress()
			stuck = r.turn.stuck
		})
		return stuck
	})
}

func (m *manyChains) awaitMoving(shard cluster.ShardID) {
	m.node.rig.until("the head moves again", func() (moved bool) {
		m.inside(shard, func(r *replica) {
			r.watchProgress()
			moved = !r.turn.stuck
		})
		return moved
	})
}

func (m *manyChains) heal() {
	r := m.node.rig
	r.cut.Store(false)
	m.node.LinkReset(r.node("b").Self)
	r.node("b").LinkReset(m.node.Self)
}

func TestLargeWritesTakeTurnsAndSmallOnesPass(t *testing.T) {
	m := newManyChains(t, true, false, false)
	first := m.put(0, largeValue)
	// The small calls on both sides of a large one do not wait with it.
	last := m.put(1, 10, largeValue, 10)
	m.expect(last-2, wire.Applied)
	m.expect(last, wire.Applied)
	m.expect(m.put(1, slices.Repeat([]int{largeValue / 10}, 10)...), wire.Applied)
	m.expect(m.put(2, largeValue), wire.Retryable)
	if m.reply(last-1) != nil {
		t.Fatal("a large write was answered during another chain's turn")
	}
	m.heal()
	m.expect(first, wire.Applied)
	m.expect(last-1, wire.Applied)
	m.expect(m.put(2, largeValue), wire.Applied)
}

func TestAChainThatWasRefusedHasRoomOfItsOwn(t *testing.T) {
	m := newManyChains(t, true, false, false)
	m.put(0, largeValue)
	m.put(1, minShare)
	m.expect(m.put(2, largeValue), wire.Retryable)
	again := m.put(2, largeValue)
	m.heal()
	m.expect(again, wire.Applied)
}

func TestAChainThatCannotCommitKeepsNoOtherOut(t *testing.T) {
	m := newManyChains(t, true, false)
	stalled := m.put(0, largeValue)
	healthy := m.put(1, largeValue)
	m.outwait(0)
	m.expect(healthy, wire.Applied)
	m.expect(m.put(0, largeValue), wire.Retryable)
	m.expect(m.put(1, largeValue), wire.Applied)
	m.heal()
	m.expect(stalled, wire.Applied)
	m.awaitMoving(0)
	m.expect(m.put(0, largeValue), wire.Applied)
}

func TestTheTurnOfAStuckChainStillCounts(t *testing.T) {
	// The turns have room for two values, and the first write takes it all.
	m := newManyChainsWith(t, 3*largeValue, true, true, false, false)
	first := m.put(0, 2*largeValue)
	m.outwait(0)
	second, third := m.put(1, largeValue), m.put(2, largeValue)
	if m.node.all()[2].turn.taken.Load() || m.reply(third) != nil {
		t.Fatal("two turns began beside one that had all the room")
	}
	m.outwait(1)
	m.expect(third, wire.Applied)
	m.heal()
	m.expect(first, wire.Applied)
	m.expect(second, wire.Applied)
}

func TestAChainThatIsStuckGetsNoTurn(t *testing.T) {
	m := newManyChains(t, true)
	small := m.put(0, 10)
	m.outwait(0)
	m.expect(m.put(0, largeValue), wire.Retryable)
	m.heal()
	m.expect(small, wire.Applied)
	m.awaitMoving(0)
	m.expect(m.put(0, largeValue), wire.Applied)
}

func TestAFrameIsSplitByTheSizeOfItsCalls(t *testing.T) {
	const share = 100
	for _, sizes := range [][]int{{1}, {60, 60, 60}, {101}, {1, 101}, {101, 1}, {5, 300, 100, 200, 7, 101}} {
		var body, wantSmall, wantLarge []byte
		for i, size := range sizes {
			call := wire.AppendCall(nil, wire.Tag(i), time.Second, bytes.Repeat([]byte{byte(i)}, size))
			if body = append(body, call...); size > share {
				wantLarge = append(wantLarge, call...)
			} else {
				wantSmall = append(wantSmall, call...)
			}
		}
		// A malformed end must reach the decoder, which ends the connection.
		for _, end := range [][]byte{nil, {0xff}} {
			small, large := frame{body: slices.Concat(body, end)}.split(share)
			if !bytes.Equal(small.body, slices.Concat(wantSmall, end)) || !bytes.Equal(large.body, wantLarge) {
				t.Errorf("calls of %v bytes and the end %v became frames of %d and %d", sizes, end, len(small.body), len(large.body))
			}
		}
	}
}

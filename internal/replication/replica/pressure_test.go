package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/replication/front"
)

func TestExpiredCallsDoNotHoldUpLiveOnes(t *testing.T) {
	r := newRig(t)
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	c := a.connect()
	for _, request := range [][]byte{put("id", "key", 1000), get(string(make([]byte, 1000)))} {
		var expired, live wire.Tag
		a.inside(func(r *replica) {
			// A queue refuses a frame that comes long after its first.
			arrived := r.now - 2*time.Millisecond
			for range 30 {
				expired = c.sendAt(arrived, time.Millisecond, slices.Repeat([][]byte{request}, maxBatch/1000)...)
			}
			live = c.sendAt(arrived, time.Hour, request)
		})
		if o, _ := c.expect(expired, wire.Retryable); o.Reason != wire.ReasonDeadline {
			t.Fatalf("an expired call got %+v", o)
		}
		c.expect(live, wire.Applied)
	}
}

// stalledChain returns a chain with the least share, cut between its members after one write with the ID "id".
func stalledChain(t *testing.T) (r *rig, a, b *testNode, c *testClient) {
	r = newRig(t)
	r.floor = minShare
	a, b = r.start("a"), r.start("b")
	r.open(1, a.as(cluster.Full), b.as(cluster.Full))
	c = a.connect()
	c.expectCount(c.call(increment("id")), 1, false)
	r.cut.Store(true)
	return r, a, b, c
}

// Replays add nothing to an entry, but their answers wait for it.
func TestAStalledHeadHoldsOnlySoManyAnswers(t *testing.T) {
	r, a, b, c := stalledChain(t)
	replays, held := slices.Repeat([][]byte{increment("id")}, 4000), 0
	first := c.call(replays...)
	for range 50 {
		c.call(replays...)
		a.inside(func(r *replica) {
			held = 0
			for _, p := range r.writes.proposed {
				held += p.answers.Bytes()
			}
		})
	}
	if held > 2*minShare {
		t.Fatalf("%d bytes of answers wait, and the share is %d", held, minShare)
	}
	r.cut.Store(false)
	a.LinkReset(b.Self)
	b.LinkReset(a.Self)
	c.expectCount(first, 1, true)
	r.until("the head has drained its queue", func() (idle bool) {
		a.inside(func(r *replica) {
			idle = len(r.writes.proposed) == 0 && r.writes.queue.Bytes()+r.writes.bulk.queue.Bytes() == 0
		})
		return idle
	})
	c.expectCount(c.call(increment("next")), 2, false)
}

// A decoded call takes many times the four bytes that it may have in a frame.
func TestAFrameOfCountlessCallsEndsTheConnection(t *testing.T) {
	r := newRig(t)
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	c, calls := a.connect(), slices.Repeat([][]byte{{0}}, front.MaxFrameCalls+1)
	c.expect(c.call(calls[1:]...), wire.Invalid)
	if c.call(calls...); !c.hungUp.Load() {
		t.Fatal("the frame was accepted")
	}
}

// Small writes take several times their payload in the overlay.
func TestAStalledHeadHoldsOnlySoMuchOverlay(t *testing.T) {
	r, a, b, c := stalledChain(t)
	var first wire.Tag
	size := 0
	for frame := range 50 {
		var calls [][]byte
		for i := range 100 {
			calls = append(calls, increment(fmt.Sprint(frame, "/", i)))
		}
		if tag := c.call(calls...); frame == 0 {
			first = tag
		}
		a.inside(func(r *replica) { size = r.store.OverlaySize() })
	}
	if size == 0 || size > 2*overlayShares*minShare {
		t.Fatalf("the overlay has %d bytes, and the share is %d", size, minShare)
	}
	r.cut.Store(false)
	a.LinkReset(b.Self)
	b.LinkReset(a.Self)
	c.expect(first, wire.Applied)
	r.until("the head has applied all that it took", func() (idle bool) {
		a.inside(func(r *replica) {
			idle = r.store.OverlaySize() == 0 && r.writes.queue.Bytes()+r.writes.bulk.queue.Bytes() == 0
		})
		return idle
	})
}

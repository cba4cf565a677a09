package replica

import (
	"slices"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

func (n *testNode) proposals() (count int) {
	n.inside(func(r *replica) { count = len(r.writes.proposed) })
	return count
}

func (c *testClient) expectCount(tag wire.Tag, count int64, replay bool) {
	c.node.rig.Helper()
	if o, _ := c.expect(tag, wire.Applied); !slices.Equal(o.Counters, []int64{count}) || o.Replay != replay {
		c.node.rig.Fatalf("got %+v, want the count %d and replay %v", o, count, replay)
	}
}

func TestAWriteThatOnlyADeposedHeadLoggedAppliesOnce(t *testing.T) {
	for name, test := range map[string]struct {
		// next is the epoch after the one in which a's entry did not reach b.
		next     func(a, b *testNode) []cluster.Member
		survives bool
	}{
		"its entry is dropped": {func(a, b *testNode) []cluster.Member { return []cluster.Member{b.as(cluster.Full), a.as(cluster.Full)} }, false},
		"its entry commits":    {func(a, b *testNode) []cluster.Member { return nil }, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			a, b := r.start("a"), r.start("b")
			r.open(1, a.as(cluster.Full), b.as(cluster.Full))
			c := a.connect()
			c.expectCount(c.call(increment("first")), 1, false)

			r.cut.Store(true)
			logged := b.LastTicket()
			doubtful := c.call(increment("second"))
			r.until("the write is proposed", func() bool { return a.proposals() == 1 })
			// The cut lasts until a has left the epoch. Any earlier, b could ask for the entry again.
			members := test.next(a, b)
			a.configure(&cluster.Config{Epoch: 2, Members: members, Open: members != nil})
			r.until("a has stepped down", func() bool { return a.report.Load().Epoch == 2 })
			if b.LastTicket() != logged {
				t.Fatal("the entry reached b")
			}
			r.cut.Store(false)
			if members != nil {
				r.open(2, members...)
			}
			c.expect(doubtful, wire.Unknown)
			c.expect(c.call(increment("refused")), wire.Retryable)

			r.open(3, a.as(cluster.Full), b.as(cluster.Full))
			c.expectCount(c.call(increment("second")), 2, test.survives)
			c.expectCount(c.call(increment("third")), 3, false)
		})
	}
}

func TestAnErasedCopyStartsAfresh(t *testing.T) {
	r := newRig(t)
	a, b := r.start("a"), r.start("b")
	r.open(1, a.as(cluster.Full), b.as(cluster.Full))
	c := a.connect()
	c.expectCount(c.call(increment("first")), 1, false)
	r.open(2, a.as(cluster.Full))
	b.drop(2)
	r.until("b has erased its copy", func() bool { return b.report.Load().Erased })
	other := b.connect()
	other.expect(other.call(get("count")), wire.Retryable)
	c.expectCount(c.call(increment("second")), 2, false)

	r.open(3, a.as(cluster.Full), b.as(cluster.Joiner))
	r.until("b has caught up", func() bool { return b.report.Load().CaughtUp })
	r.open(4, b.as(cluster.Full))
	other.expectCount(other.call(increment("first")), 1, true)
	other.expectCount(other.call(increment("third")), 3, false)
}

func TestAReadWaitsForTheOtherMembers(t *testing.T) {
	r := newRig(t)
	a, b := r.start("a"), r.start("b")
	r.open(1, a.as(cluster.Full), b.as(cluster.Full))
	c := a.connect()
	c.expect(c.call(get("count")), wire.Applied)

	r.open(2, b.as(cluster.Full))
	stale := c.call(get("count"))
	r.until("the read is taken", func() (taken bool) {
		a.inside(func(r *replica) { taken = len(r.reads.confirming) == 1 })
		return taken
	})
	a.configure(&cluster.Config{Epoch: 2})
	c.expect(stale, wire.Retryable)
}

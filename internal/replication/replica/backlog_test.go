package replica

import (
	"testing"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/ledger"
	"example.com/catena/internal/base/wire"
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
	r.until("the tail holds both back", func() (both bool) {
		b.inside(func(r *replica) { both = r.heldBack.lease.Held() > 0 })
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

func TestTheWindowsFitTheLogAtAnyMemory(t *testing.T) {
	for _, replicas := range []int{1, 128, 600, 2000} {
		s := &Set{Options: Options{Ledger: ledger.New(1 << 35), Sizes: UsualSizes}}
		if s.open.Store(int64(replicas)); s.window()*replicas > wal.CrowdedAt {
			t.Errorf("%d replicas have %d bytes each", replicas, s.window())
		}
	}
}

package replica

import (
	"fmt"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestAReplicaWhoseStepHangsIsReportedUntilItMoves(t *testing.T) {
	r := newRig(t)
	a, b := r.start("a"), r.start("b")
	r.open(1, a.as(cluster.Full), b.as(cluster.Full))
	c := a.connect()
	c.expectCount(c.call(increment("first")), 1, false)

	hung, release := make(chan struct{}), make(chan struct{})
	go b.inside(func(*replica) {
		close(hung)
		<-release
	})
	<-hung
	for range 2 * stuckAfter {
		a.Tick()
		a.inside(func(*replica) {})
		b.Tick()
	}
	hanging, waiting := b.Stuck(), a.Stuck()
	close(release)
	if len(hanging) != 1 || hanging[0].For < 2*stuckAfter*cluster.Tick || len(waiting) != 0 {
		t.Fatalf("the hanging member reports %v, and the other %v", hanging, waiting)
	}
	r.until("it is no longer reported", func() bool { return len(b.Stuck()) == 0 })
}

func TestAReplicaWhoseTablesStayFullIsReported(t *testing.T) {
	r := newRig(t)
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	s, c := a.stall(anyOperation), a.connect()
	for n := 0; !a.Stores.Starved(); n++ {
		tag := c.call(put(fmt.Sprint(n), fmt.Sprint(n), 1<<20))
		r.until("the write is answered", func() bool { return c.reply(tag) != nil || a.Stores.Starved() })
	}
	tick := func(count int) []cluster.StuckReplica {
		for range count {
			a.Tick()
			a.inside(func(*replica) {})
		}
		return a.Stuck()
	}
	early, late := tick(2*stuckAfter), tick(stuckAfterIfStarved)
	s.end()
	if len(early) != 0 || len(late) != 1 {
		t.Fatalf("it reports %v at first, and %v later", early, late)
	}
	r.until("it is no longer reported", func() bool { return len(tick(1)) == 0 })
}
